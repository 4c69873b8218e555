package compile

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/intmodeltest"
)

// sortedForest has thresholds that repeat, and some beyond each end of their feature's range.
func sortedForest(t *rapid.T, features []intmodel.Range, trees, depth, block int) (*intmodel.Model, *circuit.Program) {
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	forest := intmodel.Layer{Kind: intmodel.Forest, Units: make([]intmodel.Unit, 1)}
	for range 1 + random.IntN(trees) {
		tree := intmodel.Tree{Width: 1}
		var grow func(depth int)
		grow = func(depth int) {
			if depth == 0 || random.IntN(8) == 0 {
				tree.Nodes, tree.Leaves = append(tree.Nodes, intmodel.Leaf), append(tree.Leaves, random.Int32N(3)-1)
				return
			}
			f := random.IntN(len(features))
			least, most := max(int64(features[f].Min)-2, -1<<30), min(int64(features[f].Max)+1, 1<<30-1)
			tree.Nodes = append(tree.Nodes, intmodel.Node{Input: int32(f), Threshold: int32(least + random.Int64N(most-least+1))})
			grow(depth - 1)
			grow(depth - 1)
		}
		grow(depth)
		forest.Trees = append(forest.Trees, tree)
	}
	scores := intmodel.Layer{Units: []intmodel.Unit{{Inputs: []int32{int32(len(features))}, Weights: []int64{1}}, {}}}
	m := &intmodel.Model{Features: features, Layers: []intmodel.Layer{forest, scores}, Heads: []intmodel.Head{{Scores: 2}}}
	p, err := compile(&compiler{maxBits: circuit.MaxBits, forcedBlock: rapid.IntRange(1, block).Draw(t, "block")}, m, m.Encode)
	if err != nil {
		t.Fatal(err)
	}
	return m, p
}

// This tries every leaf of every tree with every rank, and every value of each other number.
func TestOnlyTheTrueLeavesSatisfyASortedForest(t *testing.T) {
	features := []intmodel.Range{{Min: -2, Max: 3}, {Min: 1, Max: 2}}
	rapid.Check(t, func(t *rapid.T) {
		m, p := sortedForest(t, features, 3, 2, 4)
		for x := range int32(12) {
			wires := assigned(t, m, p, p.Assigner(), []int32{x/2 - 2, x%2 + 1})
			if all := solutions(p.Circuit, wires); len(all) != 1 || !slices.Equal(all[0], wires) {
				t.Fatalf("the solutions are %v, and should be only %v", all, wires)
			}
		}
	})
}

func TestSortedForestsAgreeWithTheEvaluatorUpToTheLargestValues(t *testing.T) {
	features := []intmodel.Range{{Min: -intmodel.MaxTreeValue, Max: intmodel.MaxTreeValue}, {Min: 7, Max: 7}, {Min: -40, Max: 90}}
	rapid.Check(t, func(t *rapid.T) {
		m, p := sortedForest(t, features, 40, 6, mostInBlock)
		for assign, tries := p.Assigner(), 0; tries < 3; tries++ {
			assigned(t, m, p, assign, intmodeltest.DrawRecord(t, features))
		}
	})
}

func TestAForestIsSortedOnlyIfThatSavesBits(t *testing.T) {
	features := slices.Repeat([]intmodel.Range{{Min: -32000, Max: 32000}}, 32)
	for trees, mostPercent := range map[int]int{5: 100, 100: 65, 500: 50} {
		m := intmodeltest.Forest(rand.New(rand.NewPCG(1, 2)), features, 10, trees, 6)
		now, _ := Model(m)
		before, _ := Version1(circuit.MaxBits, m)
		if 100*now.Bits > mostPercent*before.Bits {
			t.Errorf("%d trees take %d bits, and %d with a number for each level", trees, now.Bits, before.Bits)
		}
	}
}
