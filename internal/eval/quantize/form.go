package quantize

import (
	"errors"
	"slices"
)

// Every product in this package is converted with float64 before it is added to anything.
// That stops the compiler from fusing the two, which only some processors would do.

// A layer says what a form's weights multiply.
type layer int

const (
	noLayer layer = iota // the form is a constant
	featureLayer
	hiddenLayer
	treeLayer // an ensemble's sums over its leaves
)

var errShortcut = errors.New("it has a path around its hidden layer or its trees")

// A form is a weighted sum of one layer's values, plus a bias. It is never changed once made.
type form struct {
	layer layer
	// Weights before first, and after these, are zero. A feature by itself then takes one number.
	first   int
	weights []float64
	bias    float64
}

// unit returns the form of one value of a layer.
func unit(l layer, index int) form { return form{layer: l, first: index, weights: []float64{1}} }

// combine returns the sum of factors[i]·forms[i], taken in that order.
func combine(forms []form, factors []float64) (form, error) {
	var sum form
	end := 0
	for _, f := range forms {
		switch {
		case f.layer == noLayer:
		case sum.layer == noLayer:
			sum.layer, sum.first, end = f.layer, f.first, f.first+len(f.weights)
		case sum.layer != f.layer:
			return form{}, errShortcut
		default:
			sum.first, end = min(sum.first, f.first), max(end, f.first+len(f.weights))
		}
	}
	sum.weights = make([]float64, end-sum.first)
	for i, f := range forms {
		for j, weight := range f.weights {
			sum.weights[f.first-sum.first+j] += float64(factors[i] * weight)
		}
		sum.bias += float64(factors[i] * f.bias)
	}
	return sum, nil
}

func (f form) minus(g form) (form, error) { return combine([]form{f, g}, []float64{1, -1}) }

func (f form) times(factor float64) form {
	product, _ := combine([]form{f}, []float64{factor}) // one form has one layer
	return product
}

func (f form) plus(bias float64) form {
	f.bias += bias
	return f
}

// dense returns a weight for each of a layer's values.
func (f form) dense(width int) []float64 {
	weights := make([]float64, width)
	copy(weights[f.first:], f.weights)
	return weights
}

// parallel reports whether f and g differ at most in their biases.
func (f form) parallel(g form) bool {
	width := max(f.first+len(f.weights), g.first+len(g.weights))
	return f.layer == g.layer && slices.Equal(f.dense(width), g.dense(width))
}

func (f form) opposite(g form) bool { return f.bias == -g.bias && f.parallel(g.times(-1)) }
