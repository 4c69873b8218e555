package inferenceprover

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/intmodeltest"
)

// checkBothForms has a prover with each form of a model's circuit convince a verifier with the other, and fail to with a false outcome.
func checkBothForms(t *testing.T, m *intmodel.Model, records int) *circuit.Program {
	t.Helper()
	m = must(intmodel.Unpack(m.Pack(), intmodel.MaxSize))
	filtered, written := must(compile.Filtered(inference.MaxBits, m)), must(compile.WrittenOut(inference.MaxBits, m))
	written.Encoding = filtered.Encoding
	var forms []*fixture
	for _, p := range []*circuit.Program{filtered, written} {
		forms = append(forms, newFixture(t, scene{records: records, rows: 1, features: m.Features, program: p}))
	}
	checkWitness(t, forms[0])
	for i, f := range forms {
		outcomes := f.outcomes()
		for _, isTrue := range []bool{true, false} {
			item := f.report(t, outcomes, [32]byte{})
			item.Statement.Model = forms[1-i].Model
			if err := inference.Verify(item.Statement, item.Proof); (err == nil) != isTrue {
				t.Fatalf("form %d, with outcomes that are %v: %v", i, isTrue, err)
			}
			outcomes[0] = (outcomes[0] + 1) % uint16(f.Model.Outcomes(0))
		}
	}
	return filtered
}

func TestFiltersMakeTheSameCircuit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	features := slices.Repeat([]intmodel.Range{{Min: -4, Max: 5}, {Min: 3, Max: 3}, {Min: 0, Max: 255}}, 3)
	for _, channels := range []int{1, 2, 17, 70} {
		kinds := []intmodel.Kind{intmodel.ReLU, intmodel.Lookup, intmodel.Linear, intmodel.Step}
		random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
		p := checkBothForms(t, intmodeltest.Convolutions(random, features, channels, kinds...), 3)
		if len(p.Filters) != len(kinds) || slices.ContainsFunc(p.Filters, func(f circuit.Filter) bool { return len(f.Rows) != channels || len(f.Windows) != 3 }) {
			t.Errorf("%d channels have %d filters, and not one for each layer with a row for each channel", channels, len(p.Filters))
		}
	}
}

func TestAnyModelHasTheSameCircuitWithFilters(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes 400 proofs")
	}
	features := []intmodel.Range{{Min: -4, Max: 5}, {Min: 0, Max: 1}, {Min: 3, Max: 3}, {Min: -1 << 31, Max: 1<<31 - 1}}
	rapid.Check(t, func(draw *rapid.T) {
		m := intmodeltest.Draw(draw, features, rapid.Int64Range(-3, 3), 3, 4)
		if err := m.Validate(); err != nil {
			draw.Skip(err)
		}
		checkBothForms(t, m, 9)
	})
}
