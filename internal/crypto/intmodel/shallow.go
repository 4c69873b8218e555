package intmodel

import (
	"math/bits"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/ranked"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"
)

// A shallowForest is a layer of trees that package ranked runs.
type shallowForest struct {
	*ranked.Forest
	inputs []int32 // the value that each key holds
	units  int
}

// isShallow reports whether this processor runs a layer so.
func (l *Layer) isShallow() bool {
	return l.Kind == Forest && ranked.Supported && !slices.ContainsFunc(l.Trees, func(t Tree) bool { return t.Depth() > ranked.MaxDepth })
}

func newShallowForest(l *Layer) *shallowForest {
	f, keys := &shallowForest{units: len(l.Units)}, map[int32]int{Leaf.Input: -1}
	trees, biases := make([]ranked.Tree, len(l.Trees)), make([]int32, len(l.Units))
	for j, u := range l.Units {
		biases[j] = int32(u.Bias)
	}
	for i, t := range l.Trees {
		trees[i] = ranked.Tree{Nodes: make([]ranked.Node, len(t.Nodes)), Depth: t.Depth(), First: t.First, Width: t.Width, Leaves: t.Leaves}
		for n, node := range t.Nodes {
			key, known := keys[node.Input]
			if !known {
				key = len(f.inputs)
				keys[node.Input], f.inputs = key, append(f.inputs, node.Input)
			}
			trees[i].Nodes[n] = ranked.Node{Key: key, Threshold: keyOf(node.Threshold)}
		}
	}
	f.Forest = ranked.New(trees, len(f.inputs), biases)
	return f
}

type shallowScratch struct {
	blocks []ranked.Block
	last   []column // for a slab that the units do not fill
}

// run sets the forest's values, from first on, in each block.
func (f *shallowForest) run(s *shallowScratch, blocks [][]column, first int) {
	if len(s.blocks) < len(blocks) {
		s.blocks, s.last = make([]ranked.Block, len(blocks)), make([]column, ranked.SlabUnits)
	}
	var keys walk.Column
	for b, values := range blocks {
		f.Start(&s.blocks[b])
		for key, input := range f.inputs {
			setKeys(&keys, &values[input])
			f.SetKey(&s.blocks[b], key, &keys)
		}
	}
	f.Add(s.blocks[:len(blocks)])
	for b, values := range blocks {
		for slab := range s.blocks[b].Sums {
			if to, sums := values[first+slab*ranked.SlabUnits:first+f.units], s.blocks[b].Sums[slab][:]; len(to) >= ranked.SlabUnits {
				load(to[:ranked.SlabUnits], sums)
			} else {
				load(s.last, sums)
				copy(to, s.last)
			}
		}
	}
}

// shallowTime returns the picoseconds that a record takes in such a layer, if its leaves are brought into the cache once for so many blocks.
func (l *Layer) shallowTime(blocks int) (work int) {
	const perKey, perSlab, perAddend, perLeafWarmed = 500, 4000, 330, 8
	perLevel, perThreshold, perTree, perNode := 130, 3, 150, 6
	if !ranked.Wide {
		perLevel, perThreshold, perTree, perNode = 200, 8, 200, 11
	}
	splits := map[int32]int{}
	for _, t := range l.Trees {
		slabs := (t.First+t.Width-1)/ranked.SlabUnits - t.First/ranked.SlabUnits + 1
		work += perTree + slabs*perAddend + (perNode+slabs*perLeafWarmed/blocks)<<t.Depth()
		for _, node := range t.Nodes {
			if node != Leaf {
				splits[node.Input]++
			}
		}
	}
	for _, n := range splits {
		for work += perKey; n > 0; n -= ranked.MostThresholds {
			levels := bits.Len(uint(min(n, ranked.MostThresholds)))
			work += perLevel*levels + perThreshold<<levels
		}
	}
	return work + perSlab*((len(l.Units)+ranked.SlabUnits-1)/ranked.SlabUnits)
}
