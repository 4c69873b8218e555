package quantize

import (
	"errors"
	"math"
)

// pairwise returns the rule of an operator that works on its two inputs element by element.
func pairwise(op func(a, b element) (element, error)) func(step) ([]element, error) {
	return func(s step) ([]element, error) {
		a, errA := s.elements(0, s.width)
		b, errB := s.elements(1, s.width)
		if errA != nil || errB != nil {
			return nil, errShape
		}
		for i := range a {
			var err error
			if a[i], err = op(a[i], b[i]); err != nil {
				return nil, err
			}
			if err := s.spend(len(a[i].form.weights) + size(a[i].among)); err != nil {
				return nil, err
			}
		}
		return a, nil
	}
}

func (e element) isConstant() bool { return e.kind == linear && e.form.layer == noLayer }

func sum(a, b element, sign float64) (element, error) {
	if a.kind != linear || b.kind != linear {
		return element{}, errAfterOutputs
	}
	f, err := combine([]form{a.form, b.form}, []float64{1, sign})
	return element{form: f}, err
}

func add(a, b element) (element, error) { return sum(a, b, 1) }

func subtract(a, b element) (element, error) {
	if a.isConstant() && a.form.bias == 1 && b.kind == sigmoid {
		return element{kind: sigmoid, form: b.form.times(-1)}, nil
	}
	return sum(a, b, -1)
}

var errNotLinear = errors.New("it multiplies or divides by something that depends on the record")

func multiply(a, b element) (element, error) {
	if a.isConstant() {
		a, b = b, a
	}
	switch {
	case !b.isConstant():
		return element{}, errNotLinear
	case a.kind != linear:
		return element{}, errAfterOutputs
	}
	return element{form: a.form.times(b.form.bias)}, nil
}

// divide multiplies by the reciprocal. Integers, which divide otherwise, are never linear.
func divide(a, b element) (element, error) {
	if !b.isConstant() {
		return element{}, errNotLinear
	}
	return multiply(a, element{form: form{bias: 1 / b.form.bias}})
}

// each returns what change makes of every form of the first input.
func (s step) each(change func(i int, f form) element) ([]element, error) {
	forms, err := s.forms(0, s.width)
	row := make([]element, len(forms))
	for i, f := range forms {
		row[i] = change(i, f)
	}
	return row, err
}

func negate(s step) ([]element, error) {
	return s.each(func(_ int, f form) element { return element{form: f.times(-1)} })
}

func scaler(s step) ([]element, error) {
	offsets, scales := s.floats("offset"), s.floats("scale")
	return s.each(func(i int, f form) element {
		return element{form: f.plus(-offsets[i%len(offsets)]).times(scales[i%len(scales)])}
	})
}

func batchNorm(s step) ([]element, error) {
	scales, biases, means, variances := s.in[1].constant, s.in[2].constant, s.in[3].constant, s.in[4].constant
	if len(s.in[0].shape) != 2 {
		return nil, errShape
	}
	epsilon := s.float("epsilon", float64(float32(1e-5)))
	return s.each(func(i int, f form) element {
		return element{form: f.plus(-means[i]).times(scales[i] / math.Sqrt(variances[i]+epsilon)).plus(biases[i])}
	})
}

func gemm(s step) ([]element, error) {
	matrix := s.in[1]
	if s.in[0].row == nil || matrix.constant == nil {
		return nil, errNotLinear
	}
	if len(matrix.shape) > 2 || s.attribute("transA").GetI() != 0 {
		return nil, errShape
	}
	weights := matrix.constant
	if s.attribute("transB").GetI() == 0 {
		weights = transposed(weights, int(matrix.shape[0]))
	}
	products, err := s.products(weights, s.width)
	biases := make([]form, s.width)
	if err == nil && len(s.in) > 2 {
		biases, err = s.forms(2, s.width)
	}
	row, factors := make([]element, s.width), []float64{s.float("alpha", 1), s.float("beta", 1)}
	for i := 0; i < s.width && err == nil; i++ {
		row[i].form, err = combine([]form{products[i], biases[i]}, factors)
	}
	return row, err
}

// products multiplies the first input by a matrix that has a row of weights for each result.
func (s step) products(weights []float64, results int) ([]form, error) {
	inputs := len(s.in[0].row)
	forms, err := s.forms(0, inputs)
	if err != nil {
		return nil, err
	}
	if len(weights) != inputs*results {
		return nil, errShape
	}
	products := make([]form, results)
	for i := range products {
		if products[i], err = combine(forms, weights[i*inputs:][:inputs]); err != nil {
			return nil, err
		}
		if err := s.spend(size(forms) + len(products[i].weights)); err != nil {
			return nil, err
		}
	}
	return products, nil
}

func linearScores(s step) ([]element, error) {
	weights, biases := s.floats("coefficients"), s.floats("intercepts")
	products, err := s.products(weights, len(weights)/len(s.in[0].row))
	row := make([]element, len(products))
	for i, product := range products {
		if row[i].form = product; biases != nil {
			row[i].form = product.plus(biases[i])
		}
	}
	return row, err
}

var errLayers = errors.New("it has more than one hidden layer, where a Clip counts as one")

func relu(s step) ([]element, error) {
	forms, err := s.forms(0, s.width)
	if err != nil {
		return nil, err
	}
	if s.hidden != nil {
		return nil, errLayers
	}
	s.tracer.hidden = forms
	return s.each(func(i int, _ form) element { return element{form: unit(hiddenLayer, i)} })
}

// clip takes two hidden units for each value x, since it gives low + ReLU(x − low) − ReLU(x − high).
// The models that hospitals train together begin with one.
func clip(s step) ([]element, error) {
	if len(s.in) != 3 || len(s.in[1].constant) != 1 || len(s.in[2].constant) != 1 || !(s.in[1].constant[0] <= s.in[2].constant[0]) {
		return nil, errors.New("it needs both of its bounds as inputs, in order")
	}
	if s.hidden != nil {
		return nil, errLayers
	}
	low, high := s.in[1].constant[0], s.in[2].constant[0]
	return s.each(func(i int, f form) element {
		s.tracer.hidden = append(s.hidden, f.plus(-low), f.plus(-high))
		return element{form: form{layer: hiddenLayer, first: 2 * i, weights: []float64{1, -1}, bias: low}}
	})
}
