package intmodeltest

import (
	"math/rand/v2"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// OddForests returns a model of one or two forests that no training would give, and records that sit on or beside its thresholds.
// Trees are lone leaves, chains or full, add to any run of the units, and have the greatest thresholds and leaves that are allowed.
func OddForests(rng *rand.Rand, mostTrees, records int) (*intmodel.Model, []int32) {
	const top = intmodel.MaxTreeValue
	pick := func(of ...int) int { return of[rng.IntN(len(of))] }
	m := &intmodel.Model{Features: []intmodel.Range{{Min: -top, Max: top}, {Min: 0, Max: 1}, {Min: 7, Max: 7}, {Min: -300, Max: 300}}[:pick(1, 4)]}
	var testable, thresholds []int32
	for f := range m.Features {
		testable = append(testable, int32(f))
	}
	values := len(m.Features)
	for range pick(1, 2) {
		forest := intmodel.Layer{Kind: intmodel.Forest, Units: make([]intmodel.Unit, pick(1, 7, 8, 9, 16, 17))}
		trees, deepest, isFull := min(pick(1, 4, 5, 8, 9, 254, 255, 256, 510, 511), mostTrees), pick(1, 1, 2, 5, 6, 6, 7), pick(0, 1) == 1
		most, ends := top/(trees+1), pick(4, 1000)
		for j := range forest.Units {
			forest.Units[j].Bias = int64(pick(-most, 0, most))
		}
		for range trees {
			tree := intmodel.Tree{First: rng.IntN(len(forest.Units))}
			tree.Width = 1 + rng.IntN(len(forest.Units)-tree.First)
			var grow func(depth int)
			grow = func(depth int) {
				if depth == deepest || (!isFull && rng.IntN(5) < 2) {
					tree.Nodes = append(tree.Nodes, intmodel.Leaf)
					for range tree.Width {
						tree.Leaves = append(tree.Leaves, int32(pick(-most, most, rng.IntN(most))))
					}
					return
				}
				threshold := pick(rng.IntN(2*top)-top, rng.IntN(2*top)-top, len(thresholds)%601-300)
				if rng.IntN(ends) == 0 {
					threshold = pick(-top-1, -top, -1, 0, 7, top-1, top)
				}
				thresholds = append(thresholds, int32(threshold))
				tree.Nodes = append(tree.Nodes, intmodel.Node{Input: testable[rng.IntN(len(testable))], Threshold: int32(threshold)})
				grow(depth + 1)
				grow(depth + 1)
			}
			grow(0)
			forest.Trees = append(forest.Trees, tree)
		}
		var copies intmodel.Layer
		for j := range forest.Units {
			copies.Units = append(copies.Units, intmodel.Unit{Inputs: []int32{int32(values + j)}, Weights: []int64{1}})
			testable = append(testable, int32(values+len(forest.Units)+j))
		}
		m.Layers, values = append(m.Layers, forest, copies), values+2*len(forest.Units)
	}
	m.Heads = []intmodel.Head{{Scores: len(m.Scores())}}
	if len(m.Scores()) == 1 {
		m.Heads[0].Cuts = []int64{0}
	}
	thresholds = append(thresholds, -top, top)
	var features []int32
	for range records {
		for _, r := range m.Features {
			features = append(features, min(max(thresholds[rng.IntN(len(thresholds))]+int32(pick(-1, 0, 1)), r.Min), r.Max))
		}
	}
	return m, features
}
