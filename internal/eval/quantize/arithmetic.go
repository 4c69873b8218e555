package quantize

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

var errRounds = errors.New("it turns numbers into integers or truth values, and computes with those")

func isReal(elem onnx.DataType) bool {
	return elem == onnx.DataType_FLOAT || elem == onnx.DataType_DOUBLE
}

// then returns the source of a number that the node makes from another, by a monotonic operation.
func (s step) then(from *source, op func(float64) float64) *source {
	if s.elem == onnx.DataType_FLOAT {
		return from.then(func(x float64) float64 { return single(op(x)) })
	}
	return from.then(op)
}

func cast(s step) []element {
	return s.each(func(_ int, e element) element {
		switch {
		case e.kind == class && (s.elem != onnx.DataType_BOOL || len(e.among) <= 2):
		case e.kind == constant && s.elem == onnx.DataType_BOOL:
			e = truthElement(e.form.bias != 0)
		case isReal(s.elem) && s.elem == s.model.TensorType(s.Input[0]):
		case isReal(s.elem):
			e.source = s.then(e.source, func(x float64) float64 { return x })
			if s.model.TensorType(s.Input[0]) != onnx.DataType_FLOAT { // a float64 holds any float32
				e.form = s.noisy(e.form, roundingError(roundoff, e.form.size, 0))
			}
			if e.kind == constant {
				e = constantElement(s.castNumber(e.form.bias))
			}
			if e.kind == optional && e.source == nil {
				s.fail(errMissing)
			}
		case e.kind == optional:
			s.fail(errMissing)
		case s.elem != onnx.DataType_BOOL && e.source != nil && e.form.size.box < math.MaxInt32:
			e.kind, e.source = truncated, e.source.then(math.Trunc)
		default:
			s.fail(errRounds)
		}
		return e
	})
}

func (s step) castNumber(x float64) float64 {
	if s.elem == onnx.DataType_FLOAT {
		return single(x)
	}
	return x
}

func castConstant(s step) (numbers []float64) {
	for _, x := range s.in[0].numbers {
		if !isReal(s.elem) && (s.elem == onnx.DataType_BOOL || x != math.Trunc(x) || math.Abs(x) > math.MaxInt32) {
			s.fail(errRounds)
		}
		numbers = append(numbers, s.castNumber(x))
	}
	return numbers
}

// spread returns an input's element for each of the result's.
func (s step) spread(input int) []element {
	if !s.spend(elementWork * count(s.shape)) {
		return nil
	}
	out := make([]element, count(s.shape))
	for i, place := range broadcast(s.in[input].shape, s.shape) {
		out[i] = s.in[input].at(place)
	}
	return out
}

// pairwise returns the rule of an operator that works on its inputs element by element, from left to right.
func pairwise(op func(s step, a, b element) element) func(step) []element {
	return func(s step) []element {
		if !isReal(s.elem) && s.elem != onnx.DataType_BOOL {
			s.fail(errRounds)
		}
		out := s.spread(0)
		for input := 1; input < len(s.in); input++ {
			for i, b := range s.spread(input) {
				out[i] = op(s, out[i], b)
			}
		}
		return out
	}
}

func add(s step, a, b element) element {
	if a.kind == constant {
		a, b = b, a
	}
	switch c := b.form.bias; {
	case b.kind != constant:
		return element{form: s.plus(s.number(a), s.number(b))}
	case a.kind == erf:
		a.lift += c
		return a
	default:
		return s.derive(a, func(f form) form { return s.line(f, 1, c) }, func(x float64) float64 { return x + c })
	}
}

func subtract(s step, a, b element) element {
	if a.kind == constant && a.form.bias == 1 && b.kind == sigmoid {
		return s.complement(b)
	}
	if b.kind == constant {
		return add(s, a, constantElement(-b.form.bias))
	}
	return add(s, a, multiply(s, b, constantElement(-1)))
}

func multiply(s step, a, b element) element {
	if a.kind == constant || b.kind == erf {
		a, b = b, a
	}
	switch c := b.form.bias; {
	case a.kind == erf && b.kind == constant:
		a.gain, a.lift = a.gain*c, a.lift*c
		return a
	case a.kind == erf:
		return s.geluOfErf(a, s.number(b))
	case b.kind != constant:
		return element{form: s.product(s.number(a), s.number(b))}
	default:
		return s.derive(a, func(f form) form { return s.times(f, c) }, func(x float64) float64 { return float64(x * c) })
	}
}

// divide multiplies the form by the reciprocal.
func divide(s step, a, b element) element {
	if b.kind != constant {
		s.fail(errNotLinear)
	}
	c := b.form.bias
	quotient := multiply(s, a, constantElement(1/c))
	quotient.source = s.then(a.source, func(x float64) float64 { return x / c })
	return quotient
}

func negate(s step) []element {
	if !isReal(s.elem) {
		s.fail(errRounds)
	}
	return s.each(func(_ int, e element) element { return multiply(s, e, constantElement(-1)) })
}

func scaler(s step) []element {
	offsets, scales := s.floats("offset"), s.floats("scale")
	centring := s // it subtracts in the input's type
	centring.elem = s.model.TensorType(s.Input[0])
	return s.each(func(i int, e element) element {
		return multiply(s, add(centring, e, constantElement(-offsets[i%len(offsets)])), constantElement(scales[i%len(scales)]))
	})
}

func (s step) haveConstants(first int) bool {
	if s.in[0].elements == nil || slices.ContainsFunc(s.in[first:], func(in tensor) bool { return in.elements != nil }) {
		s.fail(errNotLinear)
	}
	return s.err == nil
}

func batchNorm(s step) []element {
	if !s.haveConstants(1) {
		return nil
	}
	scales, biases, means, variances := s.in[1].numbers, s.in[2].numbers, s.in[3].numbers, s.in[4].numbers
	epsilon, inner := s.float("epsilon", 1e-5), count(s.shape[2:])
	return s.each(func(i int, e element) element {
		c := i / inner
		gain := scales[c] / math.Sqrt(variances[c]+epsilon)
		if !(variances[c]+epsilon > (math.Abs(variances[c])+math.Abs(epsilon))/2) { // else the file's gain could be far off
			s.fail(errNotFinite)
		}
		return element{form: s.combine([]form{s.number(e), constantForm(means[c]), constantForm(biases[c])}, []float64{gain, -gain, 1})}
	})
}

// gemm multiplies each row of the first input by a constant matrix.
func gemm(s step) []element {
	matrix := s.in[1]
	if s.in[0].elements == nil || matrix.numbers == nil {
		s.fail(errNotLinear)
	}
	if s.err != nil || len(matrix.shape) > 2 || s.attribute("transA").GetI() != 0 {
		return nil
	}
	inputs, weights := s.in[0].shape[len(s.in[0].shape)-1], matrix.numbers
	if s.attribute("transB").GetI() == 0 && s.spend(termWork*len(weights)) {
		results := len(weights) / inputs
		weights = lists.Pick(weights, places(0, []int{results, inputs}, []int{1, results}))
	}
	// Taking a number can apply a sigmoid, which the file did in float32 whatever the type of this sum.
	numbers, biases := s.numbers(s.in[0]), make([]form, count(s.shape))
	if len(s.in) > 2 {
		for i, bias := range s.spread(2) {
			biases[i] = s.number(bias)
		}
	}
	// The models that hospitals train together add up in float64, and cast each sum back. That cast is charged for the sum's constants,
	// which a steep function would otherwise use to tell a feature from its float32 with no drift at the origin.
	if s.OpType == "Gemm" && s.elem == onnx.DataType_DOUBLE && !s.readUncast[s.Output[0]] {
		s.roundoff = wideRoundoff
		defer func() { s.roundoff = 0 }()
	}
	products := s.products(numbers, weights, inputs)
	if s.OpType == "Gemm" && s.err == nil {
		factors := []float64{s.float("alpha", 1), s.float("beta", 1)}
		for i := range products {
			products[i] = s.combine([]form{products[i], biases[i]}, factors)
		}
	}
	return elementsOf(linear, nil, products)
}

// products multiplies each row of some numbers by a matrix that has a row of weights for each result.
func (s step) products(numbers []form, weights []float64, inputs int) (products []form) {
	for row := range slices.Chunk(numbers, inputs) {
		for factors := range slices.Chunk(weights, inputs) {
			products = append(products, s.combine(row, factors))
			if s.err != nil {
				return nil
			}
		}
	}
	return products
}

func linearScores(s step) []form {
	scores, biases := s.products(s.numbers(s.in[0]), s.floats("coefficients"), len(s.in[0].elements)), s.floats("intercepts")
	for i := range min(len(scores), len(biases)) {
		scores[i] = s.line(scores[i], 1, biases[i])
	}
	return scores
}

func linearRegressor(s step) []element { return elementsOf(linear, nil, linearScores(s)) }
