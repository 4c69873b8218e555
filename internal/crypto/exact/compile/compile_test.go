package compile

import (
	"math"
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/exact/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

func value(f circuit.Form, wires []int64) (sum int64) {
	return (&record{wires: wires}).evaluate(circuit.Sum{Linear: f})
}

// solutions finds every way to fill in the numbers, by trying all values of each.
func solutions(c *circuit.Circuit, enrolled []int64) (all [][]int64) {
	due := make([][][]circuit.Product, c.Wires()) // the constraints that each wire completes
	for _, products := range c.Constraints {
		last := circuit.Wire(c.Enrolled)
		for _, p := range products {
			for _, term := range slices.Concat(c.Forms[c.Gates[p.Gate].A], c.Forms[c.Gates[p.Gate].B]) {
				last = max(last, term.Wire)
			}
		}
		due[last] = append(due[last], products)
	}
	wires := make([]int64, c.Wires())
	copy(wires, enrolled[:1+c.Enrolled])
	var search func(last int)
	search = func(last int) {
		for _, products := range due[last] {
			var sum int64
			for _, p := range products {
				sum += p.Coefficient * value(c.Forms[c.Gates[p.Gate].A], wires) * value(c.Forms[c.Gates[p.Gate].B], wires)
			}
			if sum != 0 {
				return
			}
		}
		if last == len(wires)-1 {
			all = append(all, slices.Clone(wires))
			return
		}
		for v := range int64(1) << c.Widths[last-c.Enrolled] {
			wires[last+1] = v
			search(last + 1)
		}
	}
	search(c.Enrolled)
	return all
}

func assigned(p *Program, features []int32, row int) []int64 {
	wires := make([]int64, p.Wires())
	wires[circuit.One] = 1
	p.Assign()(features, row, wires)
	return wires
}

// drawModel draws a model of any kind. Small weights make ties and empty bins common.
func drawModel(t *rapid.T, features []intmodel.Range, weight *rapid.Generator[int64]) *intmodel.Model {
	m, inputs, scores := &intmodel.Model{Features: features}, len(features), rapid.IntRange(1, 3).Draw(t, "scores")
	list := func(n int) []int64 { return rapid.SliceOfN(weight, n, n).Draw(t, "weights") }
	var grow func(depth int) intmodel.Tree
	grow = func(depth int) intmodel.Tree {
		if depth == 0 || rapid.IntRange(0, 3).Draw(t, "leaf") == 3 {
			return intmodel.Tree{{Values: list(scores)}}
		}
		split := intmodel.Node{Feature: rapid.IntRange(0, len(features)-1).Draw(t, "on"), Threshold: int32(2 * list(1)[0])}
		return slices.Concat(intmodel.Tree{split}, grow(depth-1), grow(depth-1))
	}
	switch rapid.IntRange(0, 2).Draw(t, "kind") {
	case 1:
		m.Hidden = []intmodel.Unit{{Weights: list(inputs), Bias: list(1)[0]}, {Weights: list(inputs), Bias: list(1)[0]}}
		m.Shift, inputs = rapid.IntRange(0, 2).Draw(t, "shift"), 2
	case 2:
		m.Trees, inputs = []intmodel.Tree{grow(3), grow(1)}, 0
	}
	for range scores {
		m.Output = append(m.Output, intmodel.Unit{Weights: list(inputs), Bias: list(1)[0]})
	}
	if scores == 1 {
		m.Cuts = slices.Sorted(slices.Values(list(3)))
	}
	return m
}

func drawRecord(t *rapid.T, features []intmodel.Range) (record []int32) {
	for _, r := range features {
		record = append(record, rapid.Int32Range(r.Min, r.Max).Draw(t, "feature"))
	}
	return record
}

// A prover can give the numbers any values within their widths. Only one choice may do.
func TestOnlyTheModelsOutcomeSatisfiesItsCircuit(t *testing.T) {
	features, classes := []intmodel.Range{{Min: -2, Max: 2}, {Min: 1, Max: 3}}, []int{1, 0, 1}
	rapid.Check(t, func(t *rapid.T) {
		m := drawModel(t, features, rapid.Int64Range(-2, 2))
		p, err := Model(m, classes)
		if err != nil {
			t.Fatal(err)
		}
		for range 4 {
			x, row := drawRecord(t, features), rapid.IntRange(0, 2).Draw(t, "row")
			wires, outcome := assigned(p, x, row), m.Evaluator().Outcome(x)
			if all := solutions(p.Circuit, wires); len(all) != 1 || !slices.Equal(all[0], wires) {
				t.Fatalf("the solutions are %v, and should be only %v", all, wires)
			}
			if wires[p.Outcomes[outcome]] != 1 || (wires[p.Correct] == 1) != (m.Class(outcome) == classes[row]) {
				t.Fatalf("outcome %d has the wires %v", outcome, wires)
			}
		}
	})
}

func TestOnlyValidRecordsCanBeEnrolled(t *testing.T) {
	for span := range int64(10) {
		p := Enrolment([]intmodel.Range{{Min: -3, Max: int32(span) - 3}}, 2)
		for u := int64(-2); u < 18; u++ {
			for _, rows := range [][2]int64{{1, 0}, {0, 1}, {0, 0}, {1, 1}, {2, -1}, {2, 0}} {
				valid := u >= 0 && u <= span && rows[0]*rows[1] == 0 && rows[0]+rows[1] == 1
				all := solutions(p.Circuit, []int64{1, u, rows[0], rows[1]})
				if valid != (len(all) > 0) {
					t.Errorf("%d of 0 to %d, with rows %v, has %d solutions", u, span, rows, len(all))
				}
				if valid && !slices.ContainsFunc(all, func(s []int64) bool { return slices.Equal(s, assigned(p, []int32{int32(u) - 3}, int(rows[1]))) }) {
					t.Errorf("%d of 0 to %d is assigned wrongly", u, span)
				}
			}
		}
	}
}

// The prover works in int64 and the verifier modulo ℓ, so nothing may overflow.
func TestCircuitsHoldExactlyAtTheLargestValues(t *testing.T) {
	wide := []intmodel.Range{{Min: math.MinInt32, Max: math.MaxInt32}, {Min: -1, Max: 1}}
	narrow := []intmodel.Range{{Min: -1, Max: 1}}
	weight := rapid.SampledFrom([]int64{0, 0, 1, -1, 1 << 28, -1 << 29, 1 << 59, intmodel.MaxValue, -intmodel.MaxValue})
	rapid.Check(t, func(t *rapid.T) {
		for range 50 { // most are not valid
			features := rapid.SampledFrom([][]intmodel.Range{wide, narrow}).Draw(t, "features")
			if p, err := Model(drawModel(t, features, weight), []int{0}); err == nil {
				holdExactly(t, p, assigned(p, drawRecord(t, features), 0))
			}
		}
		p := Enrolment(wide, 1)
		holdExactly(t, p, assigned(p, drawRecord(t, wide), 0))
	})
}

func holdExactly(t *rapid.T, p *Program, wires []int64) {
	for n, width := range p.Widths {
		if v := wires[1+p.Enrolled+n]; width > 62 || v>>width != 0 {
			t.Fatalf("%d in a number of %d bits", v, width)
		}
	}
	forms := make([]big.Int, len(p.Forms))
	for n, form := range p.Forms {
		for _, term := range form {
			forms[n].Add(&forms[n], new(big.Int).Mul(big.NewInt(term.Coefficient), big.NewInt(wires[term.Wire])))
		}
		if !forms[n].IsInt64() {
			t.Fatalf("form %d overflows", n)
		}
	}
	for n, products := range p.Constraints {
		var sum, product big.Int
		for _, term := range products {
			gate := p.Gates[term.Gate]
			sum.Add(&sum, product.Mul(product.Mul(&forms[gate.A], &forms[gate.B]), big.NewInt(term.Coefficient)))
		}
		if sum.Sign() != 0 {
			t.Fatalf("constraint %d is %v", n, &sum)
		}
	}
}
