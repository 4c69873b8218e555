package inferenceprover

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/intmodeltest"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// The forger keeps one record's features, and takes all its other wires and its outcome from a record of the other class.
// Only the product reads the features, so only its constraint is broken.
func TestAFalseProductIsRefused(t *testing.T) {
	const most = intmodel.MaxTreeValue
	features := []intmodel.Range{{Min: -most, Max: most}, {Min: -1 << 22, Max: 1 << 23}, {Min: -9, Max: 5}, {Min: -3, Max: -3}}
	for name, c := range map[string]struct {
		unit intmodel.Unit
		cut  int64
	}{
		"the largest factors":   {intmodel.Unit{Inputs: []int32{0, 1}, Weights: []int64{1, 1}, Bias: -99}, 0},
		"the greatest shift":    {intmodel.Unit{Inputs: []int32{0, 1}, Weights: []int64{1, 1}, Shift: intmodel.MaxShift}, -1},
		"a square":              {intmodel.Unit{Inputs: []int32{2}, Weights: []int64{1}, Shift: 2}, 3},
		"a factor with no bits": {intmodel.Unit{Inputs: []int32{2, 3}, Weights: []int64{1, 1}}, 4},
	} {
		m := &intmodel.Model{Features: features, Heads: []intmodel.Head{{Scores: 1, Cuts: []int64{c.cut}, Negative: 1}}, Layers: []intmodel.Layer{
			{Kind: intmodel.Product, Units: []intmodel.Unit{c.unit}}, {Units: []intmodel.Unit{{Inputs: []int32{4}, Weights: []int64{1}}}},
		}}
		for _, p := range []*circuit.Program{must(compile.WrittenOut(inference.MaxBits, m)), must(compile.Filtered(inference.MaxBits, m))} {
			fixture := newFixture(t, scene{records: 40, rows: 1, features: features, program: p})
			if item := forge(fixture, nil, mistake{}); inference.Verify(item.Statement, item.Proof) != nil {
				t.Errorf("%s: the true product is refused", name)
			}
			item := forge(fixture, cheats{"enrolment": (*forger).borrowWires}, mistake{})
			if err := inference.Verify(item.Statement, item.Proof); !errors.Is(err, refusal(inference.ErrSumcheck)) {
				t.Errorf("%s: a false product gives %v", name, err)
			}
		}
	}
}

func (f *forger) borrowWires() {
	other := 1
	for f.outcomeOf(other) == f.outcomeOf(0) {
		other++
	}
	f.misreport(0, f.step(0))
	f.setBits(0, f.featuresOf(other), func(wires []int64) {
		for n, x := range f.featuresOf(0) {
			wires[circuit.Feature(n)] = int64(x) - int64(f.Schema.Features[n].Min)
		}
	})
}

func TestABatchThatSharesAPlanRefusesOnlyItsLies(t *testing.T) {
	if !scalars.HasMachine() {
		t.Skip("this processor has no AVX-512 IFMA")
	}
	program := must(compile.Model(intmodeltest.Forest(rand.New(rand.NewPCG(1, 2)), benchFeatures, 3, 40, 6)))
	f := newFixture(t, scene{records: 3, features: benchFeatures, program: program})
	if f.Model.Plan() == nil {
		t.Fatal("the forest has no plan")
	}
	// The last wire that has bits is a margin of the winner, and nothing but a constraint holds it.
	breaks := cheats{"enrolment": func(f *forger) {
		f.atPlace(1, func(w []group.Scalar, i int) {
			bit := &w[f.entry(i, program.Bits-1)]
			bit.Subtract(scalar(1), bit)
		})
	}}
	items, lie := slices.Repeat([]inference.Item{f.honest(t), f.honest(t)}, 6), forge(f, breaks, mistake{})
	items[2], items[9], items[4].Proof = lie, lie, nil
	for n, err := range inference.VerifyBatch(items) {
		if want := map[int]error{2: inference.ErrOpening, 9: inference.ErrOpening, 4: inference.ErrLength}[n]; !errors.Is(err, want) {
			t.Errorf("proof %d: got %v, want %v", n, err, want)
		}
	}
}
