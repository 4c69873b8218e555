package quantize

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// Two factors of so many bits make a product that a sum can hold.
const factorBits = 26

const leastProductBits, mostProductBits = 16, 42

// product multiplies two forms that both depend on the record.
func (t *tracer) product(a, b form) form {
	if len(a.terms) == 0 {
		a, b = b, a
	}
	if len(b.terms) == 0 {
		return t.times(a, b.bias)
	}
	x, y := t.factor(a), t.factor(b)
	key := [2]int{min(x, y), max(x, y)}
	if _, known := t.multiplied[key]; !known {
		if !(a.size.box*b.size.box < math.MaxFloat32/2) {
			t.fail(errNotFinite)
		}
		factors := slices.Compact([]term{{key[0], 1}, {key[1], 1}})
		t.hidden(unit{kind: intmodel.Product, sum: form{terms: factors}, size: everywhere(a.size.box * b.size.box)})
		t.multiplied[key] = len(t.units) - 1
	}
	return t.formOf(t.multiplied[key])
}

// factor returns the unit that holds a form in [factorBits].
func (t *tracer) factor(f form) int {
	t.spend(elementWork * len(f.terms))
	key := fmt.Sprint(f.terms, f.bias)
	if _, known := t.factors[key]; !known {
		t.add(unit{kind: intmodel.Linear, sum: f, size: f.size, bits: factorBits, copies: len(f.terms) == 1 && f.terms[0].weight > 0 && f.bias == 0})
		t.factors[key] = len(t.units) - 1
	}
	return t.factors[key]
}

func reduceProd(s step) []element {
	if len(s.in[0].elements) == count(s.shape) { // as for the terms of degree 1, which keep their sources
		return s.in[0].elements
	}
	return reduce(func(_ *network, forms []form) form {
		product := forms[0]
		for _, f := range forms[1:] {
			product = s.product(product, f)
		}
		return product
	})(s)
}

// power takes the exponents that are products or a square root.
func power(s step, base, exponent element) element {
	const highest = 4
	switch n := exponent.form.bias; {
	case exponent.kind != constant:
	case n == 0.5:
		return s.function(base, squareRoot)
	case n == math.Trunc(n) && 1 <= n && n <= highest:
		result := base
		for range int(n) - 1 {
			result = element{form: s.product(s.number(result), s.number(base))}
		}
		return result
	}
	s.fail(fmt.Errorf("its exponent is not 0.5 or a whole number from 1 to %d", highest))
	return element{}
}

// Beyond these, the rounding of a product or of its weight would move a logit by about a hundredth.
const coarsestFactor, mostProduct, mostWeighted = 1.0 / (1 << 9), 1 << 34, 1 << 42

// isCoarse is false of a factor that has all of one feature's digits, whatever their unit.
func (r *rounder) isCoarse(factor int) bool {
	features := 0
	for _, t := range r.units[factor].sum.terms {
		if u := &r.units[t.unit]; t.unit >= len(r.integer.Features) && !u.whole {
			features += 2
		} else if r.sizeOf(t.unit) > 1 { // and not the mark of a missing value
			features++
		}
	}
	return features > 1 && r.placed[factor].step > coarsestFactor*r.multiplier
}

// roundProduct chooses a product's shift. The scales may allow the sum that reads it to be millions of times its usual size,
// which is taken to be 1. Half of the bits that are left go to this product's part of that sum, and half to its weight.
func (r *rounder) roundProduct(unit int) intmodel.Unit {
	terms := r.units[unit].sum.terms
	x, y := terms[0].unit, terms[len(terms)-1].unit
	u := intmodel.Unit{Inputs: []int32{int32(r.placed[x].at), int32(r.placed[y].at)}}
	slices.Sort(u.Inputs)
	u.Inputs = slices.Compact(u.Inputs)
	u.Weights = slices.Repeat([]int64{1}, len(u.Inputs))

	p, reach := &r.placed[unit], float64(r.sizeOf(x))*float64(r.sizeOf(y))
	p.sumStep = float64(r.placed[x].step*r.placed[y].step) / r.multiplier
	readers, size := r.units[unit].readers, r.units[unit].size.box
	if part := readers.share * readers.leastSize; r.isCoarse(x) || r.isCoarse(y) || min(part, size) > mostProduct || part > mostWeighted {
		r.fail(errors.New("on the challenge's scales a product in it could be so large that too few digits are left for its usual values; " +
			"multiply at most two features at a time, clip them first, or ask the organiser for narrower scales"))
	}
	kept := (mostSumBits+max(-exponentBelow(readers.leastSize, 0), 0))/2 - exponentBelow(readers.share, 0)
	kept = min(max(kept, leastProductBits), mostProductBits)
	setShift(&u, max(-exponentBelow(reach, kept), 0))
	p.step = math.Ldexp(p.sumStep, u.Shift)
	return u
}
