package compile

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit/circuittest"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/intmodeltest"
)

// solutions finds every way to fill in the numbers after the features, by trying all values of each.
func solutions(c *circuit.Circuit, given []int64) (all [][]int64) {
	due := make([][]circuit.Sum, len(c.Wires)) // the constraints that each wire completes
	for _, s := range c.Constraints {
		last := circuit.Wire(c.Features)
		for _, term := range s.Linear {
			last = max(last, term.Wire)
		}
		for _, p := range s.Products {
			last = max(last, c.Gates[p.Gate].A, c.Gates[p.Gate].B)
		}
		due[last] = append(due[last], s)
	}
	wires := slices.Clone(given)
	var search func(last int)
	search = func(last int) {
		for _, s := range due[last] {
			sum := s.Linear.Value(wires)
			for _, p := range s.Products {
				sum += p.Coefficient * wires[c.Gates[p.Gate].A] * wires[c.Gates[p.Gate].B]
			}
			if sum != 0 {
				return
			}
		}
		if last == len(wires)-1 {
			all = append(all, slices.Clone(wires))
			return
		}
		for v := range c.Wires[last+1].Most + 1 {
			wires[last+1] = v + c.Wires[last+1].Form.Value(wires)
			search(last + 1)
		}
	}
	search(c.Features)
	return all
}

type failer interface{ Fatalf(string, ...any) }

// assigned returns a record's wires. They must satisfy the circuit, with the outcome that both evaluators give.
func assigned(t failer, m *intmodel.Model, p *circuit.Program, assign func([]int32, []int64), record []int32) []int64 {
	wires, fast := make([]int64, len(p.Wires)), make([]uint16, len(m.Heads))
	wires[circuit.One] = 1
	for f, x := range record {
		wires[circuit.Feature(f)] = int64(x) - int64(m.Features[f].Min)
	}
	for _, w := range p.Assigned {
		wires[w] = 12345 // as an earlier record might leave it
	}
	assign(record, wires)
	asAssigned := slices.Clone(wires)
	if err := circuittest.Check(p.Circuit, wires); err != nil {
		t.Fatalf("%v: %v", record, err)
	}
	for _, w := range p.Assigned {
		if asAssigned[w] != wires[w] {
			t.Fatalf("%v: sum %d is %d, and was set to %d", record, w, wires[w], asAssigned[w])
		}
	}
	p.Evaluate(record, fast)
	for h, want := range intmodeltest.Outcomes(m, record) {
		if got := wires[p.Outcomes[h].Wire]; got != int64(want) || fast[h] != want {
			t.Fatalf("%v has the outcome %d, but the circuit gives %d and the evaluator %d", record, want, got, fast[h])
		}
	}
	return wires
}

// A prover can give the numbers any values within their ranges. Only one choice may do.
func TestOnlyTheModelsOutcomeSatisfiesItsCircuit(t *testing.T) {
	features := []intmodel.Range{{Min: -2, Max: 2}, {Min: 1, Max: 3}}
	rapid.Check(t, func(t *rapid.T) {
		for range 5 {
			m := intmodeltest.Draw(t, features, rapid.Int64Range(-2, 2), 2, 2)
			p, err := Model(m)
			if err != nil {
				t.Fatal(err)
			}
			for assign, tries := p.Assigner(), 0; tries < 4; tries++ {
				wires := assigned(t, m, p, assign, intmodeltest.DrawRecord(t, features))
				if all := solutions(p.Circuit, wires); len(all) != 1 || !slices.Equal(all[0], wires) {
					t.Fatalf("the solutions are %v, and should be only %v", all, wires)
				}
			}
		}
	})
}

// The evaluator works in float64, the prover in int64 and the verifier modulo ℓ, so nothing may round or overflow.
func agreesWithTheEvaluator(t *rapid.T) {
	const top = intmodel.MaxValue
	features := rapid.SampledFrom([][]intmodel.Range{
		{{Min: math.MinInt32, Max: math.MaxInt32}, {Min: -1, Max: 1}}, {{Min: -1, Max: 1}},
		{{Min: -intmodel.MaxTreeValue, Max: intmodel.MaxTreeValue}, {Min: 7, Max: 7}}, {{Min: -500, Max: 300}, {Min: 0, Max: 1}, {Min: 3, Max: 90}},
	}).Draw(t, "features")
	number := rapid.SampledFrom([]*rapid.Generator[int64]{
		rapid.Int64Range(-3, 3), rapid.Int64Range(-300, 300), rapid.SampledFrom([]int64{0, 0, 0, 1, -1, 1 << 20, -1 << 21, top / 2, top, -top}),
	}).Draw(t, "numbers")
	for range 30 { // with large numbers, most are not valid
		m := intmodeltest.Draw(t, features, number, 3, 3)
		if p, err := Model(m); err == nil {
			for assign, tries := p.Assigner(), 0; tries < 3; tries++ {
				assigned(t, m, p, assign, intmodeltest.DrawRecord(t, features))
			}
		}
	}
}

func TestCircuitsAgreeWithTheEvaluatorUpToTheLargestValues(t *testing.T) {
	rapid.Check(t, agreesWithTheEvaluator)
}

func FuzzCircuitAgainstEvaluator(f *testing.F) { f.Fuzz(rapid.MakeFuzz(agreesWithTheEvaluator)) }

func BenchmarkModel(b *testing.B) {
	rng, features := rand.New(rand.NewPCG(1, 2)), slices.Repeat([]intmodel.Range{{Min: -32000, Max: 32000}}, 32)
	for name, m := range map[string]*intmodel.Model{
		"32-64-10": intmodeltest.Network(rng, features, 10, 64), "100 trees": intmodeltest.Forest(rng, features, 10, 100, 6),
	} {
		b.Run(name, func(b *testing.B) {
			var p *circuit.Program
			for b.Loop() {
				p, _ = Model(m)
			}
			b.ReportMetric(float64(p.Bits), "bits")
			b.ReportMetric(float64(p.Terms()), "terms")
		})
	}
}

func TestACircuitThatIsTooLargeIsRefusedEarly(t *testing.T) {
	table := intmodel.Table{Slopes: make([]int64, intmodel.MaxPieces), Intercepts: make([]int64, intmodel.MaxPieces)}
	for cut := range int64(intmodel.MaxPieces - 1) {
		table.Cuts = append(table.Cuts, cut)
	}
	m := &intmodel.Model{Features: []intmodel.Range{{Max: 1000}}, Heads: []intmodel.Head{{Scores: 2}}, Layers: []intmodel.Layer{
		{Kind: intmodel.Lookup, Table: table, Units: slices.Repeat([]intmodel.Unit{{Inputs: []int32{0}, Weights: []int64{1}}}, 18_000)},
		{Units: make([]intmodel.Unit, 2)},
	}}
	if _, err := Model(m); err == nil || !strings.Contains(err.Error(), "room") {
		t.Errorf("got %v", err)
	}
}
