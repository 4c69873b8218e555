package compile

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/intmodeltest"
)

// nearlyConvolutions returns a model whose units often share all or the start of their inputs or weights with an earlier one.
func nearlyConvolutions(rng *rand.Rand) *intmodel.Model {
	features := slices.Repeat([]intmodel.Range{{Min: -4, Max: 5}, {Min: 3, Max: 3}, {Max: 1}}, 1+rng.IntN(14))
	m, values := &intmodel.Model{Features: features, Heads: []intmodel.Head{{Scores: 2}}}, len(features)
	var kernels [][]int64
	for range 3 {
		kernels = append(kernels, make([]int64, 200))
		for i := range 200 {
			kernels[len(kernels)-1][i] = rng.Int64N(5) - 2
		}
	}
	unit := func(inputs []int32) intmodel.Unit {
		kept, from := slices.Clone(inputs[:len(inputs)-rng.IntN(2)*rng.IntN(len(inputs)+1)]), 0
		if len(kept) > 0 {
			from = int(kept[len(kept)-1]) + 1
		}
		for density := rng.IntN(3); from < values; from++ {
			if rng.IntN(2) < density {
				kept = append(kept, int32(from))
			}
		}
		return intmodel.Unit{Inputs: kept, Weights: kernels[rng.IntN(3)][:len(kept)], Bias: rng.Int64N(9) - 4}
	}
	for range 1 + rng.IntN(4) {
		l, last := intmodel.Layer{Kind: []intmodel.Kind{intmodel.Linear, intmodel.ReLU, intmodel.Step, intmodel.Lookup, intmodel.Product}[rng.IntN(5)]}, intmodel.Unit{}
		for range 1 + rng.IntN(20) {
			last = unit(last.Inputs)
			if l.Kind == intmodel.Product {
				last = intmodel.Unit{Inputs: []int32{0, 1 + rng.Int32N(2)}, Weights: []int64{1, 1}}
			}
			if l.Kind != intmodel.Step {
				last.Shift = rng.IntN(4)
			}
			l.Units = append(l.Units, last)
		}
		if l.Kind == intmodel.Lookup {
			l.Table = intmodel.Table{Cuts: []int64{-3, 9}, Slopes: []int64{0, 2, 0}, Intercepts: []int64{-6, 0, 18}}
		}
		m.Layers, values = append(m.Layers, l), values+len(l.Units)
	}
	m.Layers = append(m.Layers, intmodel.Layer{Units: []intmodel.Unit{unit(nil), unit(nil)}})
	return m
}

// coefficients returns each one that is not 0, by its constraint and its operand.
func coefficients(c *circuit.Circuit) map[[2]any]int64 {
	all := map[[2]any]int64{}
	for n, s := range c.Constraints {
		for _, term := range s.Linear {
			all[[2]any{n, circuit.Operand{Number: int32(term.Wire)}}] += term.Coefficient
		}
		for _, p := range s.Products {
			all[[2]any{n, circuit.Operand{Number: int32(p.Gate), IsGate: true}}] += p.Coefficient
		}
	}
	for _, f := range c.Filters {
		for _, window := range f.Windows {
			for j, row := range f.Rows {
				for i, weight := range row {
					all[[2]any{window.First + j*f.Step, c.Operands[window.Operands[i]]}] += weight
				}
			}
		}
	}
	maps.DeleteFunc(all, func(_ [2]any, coefficient int64) bool { return coefficient == 0 })
	return all
}

func requireOneCircuit(t *testing.T, m *intmodel.Model) {
	filtered, errFiltered := Filtered(circuit.MaxBits, m)
	written, errWritten := WrittenOut(circuit.MaxBits, m)
	if (errFiltered == nil) != (errWritten == nil) {
		t.Fatalf("with filters: %v, and without: %v", errFiltered, errWritten)
	}
	if errFiltered != nil {
		return
	}
	a, b := filtered.Circuit, written.Circuit
	if !reflect.DeepEqual([]any{a.Wires, a.Gates, a.Outcomes}, []any{b.Wires, b.Gates, b.Outcomes}) || !maps.Equal(coefficients(a), coefficients(b)) {
		t.Fatalf("the two forms differ for %+v", m)
	}
}

func TestFiltersHoldEveryCoefficientHoweverUnitsShareTheirLists(t *testing.T) {
	for seed := range uint64(300) {
		m := nearlyConvolutions(rand.New(rand.NewPCG(seed, 1)))
		unpacked, err := intmodel.Unpack(m.Pack(), intmodel.MaxSize)
		if err != nil || !bytes.Equal(unpacked.Encode(), m.Encode()) {
			t.Fatalf("seed %d gives another model back: %v", seed, err)
		}
		requireOneCircuit(t, m)
		requireOneCircuit(t, unpacked)
	}
}

// Units share their lists in memory and in the packed form, so a change to only one of them must show too.
func TestTheEncodingOfAFilteredCircuitBindsEveryWeight(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	m, _ := intmodel.Unpack(intmodeltest.Convolutions(rng, slices.Repeat([]intmodel.Range{{Max: 9}}, 6), 2, intmodel.ReLU, intmodel.Lookup).Pack(), intmodel.MaxSize)
	seen := map[string]bool{}
	requireNew := func() {
		p, err := Filtered(circuit.MaxBits, m)
		if err != nil || seen[string(p.Encoding)] {
			t.Fatalf("two models have one encoding, or %v", err)
		}
		seen[string(p.Encoding)] = true
	}
	requireNew()
	for _, l := range m.Layers {
		for j, u := range l.Units {
			for i := range u.Weights {
				l.Units[j].Weights = slices.Concat(u.Weights[:i], []int64{u.Weights[i] + 1}, u.Weights[i+1:])
				requireNew()
			}
			l.Units[j] = intmodel.Unit{Inputs: u.Inputs, Weights: u.Weights, Bias: u.Bias + 1, Shift: u.Shift}
			requireNew()
			l.Units[j] = u
		}
	}
}

func FuzzPackedModels(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(nearlyConvolutions(rand.New(rand.NewPCG(seed, 1))).Pack())
	}
	f.Fuzz(func(t *testing.T, packed []byte) {
		if m, err := intmodel.Unpack(packed, intmodel.MaxSize); err == nil && m.Size() < 1<<16 {
			requireOneCircuit(t, m)
		}
	})
}
