package intmodel

import (
	"math/bits"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"
)

// These are picoseconds for one record, fitted to the AVX2 kernels. They are whole numbers so that every machine adds them up alike.
const (
	perFeature = 700
	perUnit    = 500
	perWeight  = 60
	perPiece   = 120
	perProduct = 600
	perKey     = 4000 // for each feature, in a model with trees
	perTree    = 1000
	perLevel   = 500  // of a tree's deepest path
	perVector  = 60   // for each number in a row of a leaf
	perPadding = 1500 // for reading the clock, in a tree whose walk is padded
	perLine    = 4    // for each 64 bytes of a tree, to bring it into the cache
)

// cachedValues is about how many columns fit a processor's second cache. A weight on more costs three times as much.
const cachedValues = 4096

// Cost bounds the nanoseconds that an [Evaluator] takes for one record. Challenges set limits on it, so it stays as it is when the kernels get faster.
func (m *Model) Cost() int { return m.cost(false) }

// LeanCost is [Model.Cost] with each forest charged only for the features that it can test. That is far less for many small forests.
func (m *Model) LeanCost() int { return m.cost(true) }

func (m *Model) cost(lean bool) int {
	work, values, warmings := perFeature*len(m.Features), len(m.Features), maxBlocks/m.blocksTogether()
	for _, h := range m.Heads {
		work += perPiece * h.Outcomes()
	}
	for i := range m.Layers {
		l, perWeight := &m.Layers[i], perWeight
		if values > cachedValues {
			perWeight *= 3
		}
		columns, keys := l.columns(), len(m.Features)
		if lean {
			keys = min(keys, columns)
		}
		if l.Kind == Forest {
			work, lean = work+perKey*keys, true // only the first is charged for all
		}
		if l.Kind == Product {
			work += perProduct * len(l.Units)
		}
		values += len(l.Units)
		for j := range l.Units {
			work += perUnit + perWeight*len(l.Units[j].Inputs) + perPiece*len(l.Table.Slopes)
		}
		for j := range l.Trees {
			steps, misses := l.Trees[j].walking(len(l.Units), columns)
			work += steps + misses + perLine*l.Trees[j].bytes(len(l.Units))/64*warmings
			if misses > 0 {
				work += perPadding
			}
		}
	}
	return (work + 999) / 1000
}

// cachedBytes is about how much of a tree and its columns a processor's first cache holds.
const cachedBytes = 24 << 10

// walking returns the picoseconds that a record's walk takes in the first cache, and the most that misses of that cache add.
// Those grow with the tree and with its forest's columns, and with how many ways a block's records can go at each level.
func (t *Tree) walking(units, columns int) (steps, misses int) {
	const mostWays, mostDoublings = 16, 6
	steps = perTree + perVector*t.row(units)
	doublings, ways := min(bits.Len(uint((t.bytes(units)+columns*4*walk.Block)/cachedBytes)), mostDoublings), 0
	for _, splits := range t.levels() {
		steps, ways = steps+perLevel, ways+min(splits, mostWays)
	}
	if doublings > 0 {
		misses = (1 + doublings) * (perLevel*ways/mostWays + perVector*t.row(units))
	}
	return steps, misses
}

// row returns how many numbers the evaluator keeps for each leaf, in a layer of so many units.
func (t *Tree) row(units int) int {
	if t.Width > 1 {
		return walk.RowWidth(units)
	}
	return 1
}

func (t *Tree) bytes(units int) int { return len(t.Nodes) * (8 + 2*t.row(units)) }

// columns returns how many different values the layer's trees test.
func (l *Layer) columns() int {
	tested := map[int32]bool{}
	for _, t := range l.Trees {
		for _, node := range t.Nodes {
			if node != Leaf {
				tested[node.Input] = true
			}
		}
	}
	return len(tested)
}

// levels returns how many splits a valid tree has at each depth.
func (t *Tree) levels() (splits []int) {
	depths := append(make([]int, 0, 32), 0) // of the subtrees that are still to come
	for _, node := range t.Nodes {
		depth := depths[len(depths)-1]
		depths = depths[:len(depths)-1]
		if node == Leaf {
			continue
		}
		if depth == len(splits) {
			splits = append(splits, 0)
		}
		splits[depth]++
		depths = append(depths, depth+1, depth+1)
	}
	return splits
}

// Depth returns the most splits on the way to a leaf of a valid tree.
func (t *Tree) Depth() int { return len(t.levels()) }

// SummedTogether counts those of [Model.Operations] that a [Summer] does in whole vectors.
func (m *Model) SummedTogether() (weights int) {
	for i := range len(m.Layers) - 1 {
		filters, _ := m.Layers[i].Filters()
		for _, f := range filters {
			if len(f.Rows) >= fewestRows {
				weights += len(f.Windows) * len(f.Rows) * len(f.Rows[0])
			}
		}
	}
	return weights
}

// Operations counts about the multiplications and additions that one record takes by itself, as it does in a prover.
// A circuit's size does not show them all: a weight of 0, or one on a constant, has no bits.
func (m *Model) Operations() (operations int) {
	const toBegin, perSplit = 8, 4
	for i := range m.Layers {
		for _, u := range m.Layers[i].Units {
			operations += toBegin + len(u.Inputs)
		}
		for _, t := range m.Layers[i].Trees {
			operations += toBegin + t.Width + perSplit*t.Depth()
		}
	}
	return operations
}
