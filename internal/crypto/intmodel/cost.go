package intmodel

import "github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"

// These are picoseconds for one record, fitted to the AVX2 kernels. They are whole numbers so that every machine adds them up alike.
const (
	perFeature = 700
	perUnit    = 500
	perWeight  = 60
	perPiece   = 120
	perKey     = 4000 // for each feature, in a model with trees
	perTree    = 1000
	perLevel   = 500 // of a tree's deepest path
	perVector  = 60  // for each number in a row of a leaf
	perLine    = 4   // for each 64 bytes of a tree, to bring it into the cache
)

// cachedValues is about how many columns fit a processor's second cache. A weight on more costs three times as much.
const cachedValues = 4096

// Cost estimates the nanoseconds that an [Evaluator] takes for one record.
func (m *Model) Cost() int {
	work, values := perFeature*len(m.Features), len(m.Features)
	for _, h := range m.Heads {
		work += perPiece * h.Outcomes()
	}
	for i := range m.Layers {
		l, perWeight := &m.Layers[i], perWeight
		if values > cachedValues {
			perWeight *= 3
		}
		if l.Kind == Forest {
			work += perKey * len(m.Features)
		}
		values += len(l.Units)
		for j := range l.Units {
			work += perUnit + perWeight*len(l.Units[j].Inputs) + perPiece*len(l.Table.Slopes)
		}
		for _, t := range l.Trees {
			row := 1
			if t.Width > 1 {
				row = walk.RowWidth(len(l.Units))
			}
			work += perTree + perLevel*t.Depth() + perVector*row + perLine*len(t.Nodes)*(8+2*row)/64
		}
	}
	return (work + 999) / 1000
}

// Depth returns the most splits on the way to a leaf of a valid tree.
func (t *Tree) Depth() (deepest int) {
	depths := append(make([]int, 0, 32), 0) // of the subtrees that are still to come
	for _, node := range t.Nodes {
		depth := depths[len(depths)-1]
		depths, deepest = depths[:len(depths)-1], max(deepest, depth)
		if node != Leaf {
			depths = append(depths, depth+1, depth+1)
		}
	}
	return deepest
}
