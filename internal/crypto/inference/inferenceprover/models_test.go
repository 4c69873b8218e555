package inferenceprover

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit/circuittest"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/intmodeltest"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// If the fast evaluator differed from the circuit on some record, an honest hospital that
// holds it would fail, and a model could use that as a signal.
func TestAnyModelIsProvedOnAnyRecords(t *testing.T) {
	features := []intmodel.Range{{Min: -4, Max: 5}, {Min: 0, Max: 1}, {Min: 3, Max: 3}, {Min: -1 << 31, Max: 1<<31 - 1}}
	rapid.Check(t, func(draw *rapid.T) {
		number := rapid.OneOf(rapid.Int64Range(-3, 3), rapid.Int64Range(-1<<12, 1<<12))
		program, err := compile.Model(intmodeltest.Draw(draw, features, number, 3, 4))
		if err != nil {
			draw.Skip(err)
		}
		f := newFixture(t, scene{records: 20, rows: 1, features: features, program: program})
		outcomes := f.outcomes()
		item := f.report(t, outcomes, [32]byte{})
		if err := inference.Verify(item.Statement, item.Proof); err != nil {
			draw.Fatal("the true outcomes: ", err)
		}
		record := rapid.IntRange(0, len(outcomes)-1).Draw(draw, "record")
		outcomes[record] = (outcomes[record] + 1) % uint16(f.Model.Outcomes(record%len(program.Outcomes)))
		item = f.report(t, outcomes, [32]byte{})
		if inference.Verify(item.Statement, item.Proof) == nil {
			draw.Fatal("a false outcome passed")
		}
	})
}

// anyTree returns a tree of so many leaves, which tests these values. One in three is a chain.
func anyTree(random *rand.Rand, leaves int, values []int32) intmodel.Tree {
	tree, chain := intmodel.Tree{Width: 1}, random.IntN(3) == 0
	var grow func(leaves int)
	grow = func(leaves int) {
		if leaves == 1 {
			tree.Nodes, tree.Leaves = append(tree.Nodes, intmodel.Leaf), append(tree.Leaves, random.Int32N(9)-4)
			return
		}
		left := 1 + random.IntN(leaves-1)
		if chain {
			left = 1
		}
		tree.Nodes = append(tree.Nodes, intmodel.Node{Input: values[random.IntN(len(values))], Threshold: random.Int32N(16) - 8})
		grow(left)
		grow(leaves - left)
	}
	grow(leaves)
	return tree
}

// The prover follows a tree's path, and never works out the gates beside it. These trees have leaves that start at
// every bit of a word and fill less or more than whole words, and they test constants and the sums of other trees.
func TestPathsThroughTreesGiveTheWitnessOfTheWholeCircuit(t *testing.T) {
	random, features := rand.New(rand.NewPCG(1, 2)), []intmodel.Range{{Min: -4, Max: 5}, {Min: 0, Max: 1}, {Min: 3, Max: 3}}
	copyOf := func(value int32) intmodel.Layer {
		return intmodel.Layer{Units: []intmodel.Unit{{Inputs: []int32{value}, Weights: []int64{1}}}}
	}
	forest := func(values []int32, leaves ...int) intmodel.Layer {
		layer := intmodel.Layer{Kind: intmodel.Forest, Units: make([]intmodel.Unit, 1)}
		for _, n := range leaves {
			layer.Trees = append(layer.Trees, anyTree(random, n, values))
		}
		return layer
	}
	for stumps := range 64 {
		first := forest([]int32{0, 1, 2}, append(slices.Repeat([]int{1}, stumps), 64, 2, 129)...)
		m := &intmodel.Model{Features: features, Layers: []intmodel.Layer{first, copyOf(3), forest([]int32{0, 2, 4}, 63, 128, 5), copyOf(5)}}
		m.Heads = []intmodel.Head{{Scores: 1, Cuts: []int64{0}}}
		checkWitness(t, newFixture(t, scene{records: 9, rows: 1, features: features, program: must(compile.Model(m))}))
	}
}

func TestSortedForestsGiveTheWitnessOfTheWholeCircuit(t *testing.T) {
	features := []intmodel.Range{{Min: -1000, Max: 1000}, {Min: 0, Max: 1}, {Min: 3, Max: 3}, {Min: 5, Max: 60_000}}
	p := must(compile.Model(intmodeltest.Forest(rand.New(rand.NewPCG(1, 2)), features, 3, 90, 5)))
	if len(p.Assigned) == 0 {
		t.Fatal("the forest is not sorted")
	}
	f := newFixture(t, scene{records: 40, rows: 1, features: features, program: p})
	checkWitness(t, f)
	if verdicts := inference.VerifyBatch(slices.Repeat([]inference.Item{f.honest(t)}, inference.FewestPlanned)); errors.Join(verdicts...) != nil {
		t.Error(verdicts)
	}
}

// checkWitness compares every chunk with what a verifier's arithmetic makes of the whole circuit, both when the chunk
// was saved and when it is worked out again.
func checkWitness(t *testing.T, f *fixture) {
	t.Helper()
	s, randomness := f.statement(f.count(f.outcomes()), [32]byte{})
	p := must(newProver(s, must(f.set.Commit(t.Context(), f.Subject, 1)), randomness, parallel.New(t.Context(), 1)))
	for steps := p.steps(); p.Weights == nil; steps = steps[1:] {
		must(0, steps[0]())
	}
	for _, p.saved = range [][]savedChunk{p.saved, nil} {
		k, delta := 0, scalars.Random(p.Run)
		must(0, p.eachChunk(delta, func(c *chunk) error {
			for i := range p.Run {
				checkRecord(t, p, c, k, i, &delta[i])
			}
			k++
			return nil
		}))
	}
}

func checkRecord(t *testing.T, p *prover, c *chunk, k, i int, delta *group.Scalar) {
	t.Helper()
	m, features := p.Model, p.set.record(int(p.set.recordAt[p.Place(k, i)]))
	wires, record := make([]int64, len(m.Program.Wires)), m.BorrowRecord()
	wires[circuit.One] = 1
	for f, limits := range m.Schema.Features {
		wires[circuit.Feature(f)] = int64(features[f]) - int64(limits.Min)
	}
	m.Program.Assigner()(features, wires)
	must(0, circuittest.Check(m.Program.Circuit, wires))
	for b := range record.Bits {
		record.Bits[b] = scalars.FromInt(int64(c.bits[b/64*p.Run+i] >> (b % 64) & 1))
	}
	m.SetWires(record)
	for w, want := range wires {
		if record.Wires[w].Equal(new(scalars.FromInt(want))) != 1 {
			t.Fatalf("the bits do not give wire %d its value of %d", w, want)
		}
	}
	left, right := p.Weights.SidesOf(record)
	for n := range left {
		if at := n*p.Run + i; scalars.Product(&c.sides.left[at], scalars.ForLimbs()).Equal(&left[n]) != 1 || c.sides.right[at].Equal(scalars.Product(delta, &right[n])) != 1 {
			t.Fatalf("a side of term %d is wrong", n)
		}
	}
}
