// Package quantize turns an admitted ONNX model into the integer model that is scored and proved,
// or says why there is none. docs/models.md publishes the rule.
//
// [Convert] traces the graph into at most two layers of weighted sums, scales each layer up,
// and rounds. Members, hospitals and whoever checks a receipt must get the same integers,
// so it uses only those operations on float64 that IEEE 754 fixes to the last bit, in a fixed order.
package quantize

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Each sum is scaled to stay below a power of two for any record. A proof pays for every bit of
// every sum; journal/integer-models.md has what fewer would lose.
const (
	// A layer's sums have this many more bits than the largest of its inputs.
	firstLayerBits  = 24
	secondLayerBits = 21
	// A hidden unit passes on at most this many of its sum's bits.
	activationBits = 34
	// A leaf's value is a float32, and this rounds its last bits away, so that votes can tie.
	leafBits = 20
)

var errNotFinite = errors.New("a weight is NaN or infinite, or far too large")

// Convert returns the integer model of m, for a table with these scales and a histogram with these
// bins, or nil. An error says what about the model is in the way, in words that follow "because".
func Convert(m *model.Model, scales []*wire.Scale, bins *binning.Bins) (*intmodel.Model, error) {
	if len(m.Shape) != 1 || m.Shape[0] != len(scales) {
		return nil, errors.New("its records are not rows of a table")
	}
	t, err := newTracer(m, scales)
	if err != nil {
		return nil, err
	}
	n, err := t.network()
	if err != nil {
		return nil, err
	}
	integer := &intmodel.Model{Features: scale.Ranges(scales)}
	var exponent int
	features, multiplier := featureInputs(scales)
	switch {
	case n.trees != nil:
		multiplier = float64(len(n.trees))
		exponent, err = n.roundTrees(integer)
	case n.hidden != nil:
		exponent, err = n.roundNetwork(integer, features, multiplier)
	default:
		integer.Output, exponent, err = features.round(n.scores, multiplier, features.bits()+firstLayerBits)
	}
	if err != nil {
		return nil, err
	}
	if len(n.scores) == 1 {
		integer.Cuts = []int64{0}
	}
	bounds, err := integer.Bounds()
	if err != nil {
		return nil, err
	}
	if len(n.scores) == 1 && bins != nil {
		integer.Cuts = n.risk.cuts(bins, multiplier, exponent, bounds.Scores[0])
		integer.ClassCut = bins.Negative - bins.Len()/2
	}
	return integer, nil
}

// inputs are the integers that a layer reads.
type inputs []input

type input struct {
	step float64 // the real number that 1 stands for, times the multiplier
	most float64 // the integer's greatest size
}

// featureInputs also returns the multiplier, a power of ten that makes every step whole. A points
// score then has exact integer weights, and a record that is exactly on its threshold stays there.
func featureInputs(scales []*wire.Scale) (_ inputs, multiplier float64) {
	var decimals int32
	for _, s := range scales {
		decimals = max(decimals, s.Decimals)
	}
	in := make(inputs, len(scales))
	for i, s := range scales {
		in[i] = input{math.Pow10(int(decimals - s.Decimals)), float64(max(-s.Low, s.High))}
	}
	return in, math.Pow10(int(decimals))
}

// bits returns the length of the largest of the integers.
func (in inputs) bits() (most int) {
	for _, i := range in {
		_, length := math.Frexp(i.most)
		most = max(most, length)
	}
	return most
}

// round returns integer units that are multiplier·2^exponent times the forms, with the greatest exponent
// that keeps each within 2^bits before rounding.
func (in inputs) round(forms []form, multiplier float64, bits int) (units []intmodel.Unit, exponent int, err error) {
	weights, largest := make([][]float64, len(forms)), 0.0
	for j, f := range forms {
		weights[j] = f.dense(len(in))
		bound := math.Abs(float64(f.bias * multiplier))
		for i := range in {
			weights[j][i] = float64(weights[j][i] * in[i].step)
			bound += float64(math.Abs(weights[j][i]) * in[i].most)
		}
		largest = max(largest, bound)
	}
	if exponent, err = exponentFor(largest, bits); err != nil {
		return nil, 0, err
	}
	for j, f := range forms {
		units = append(units, intmodel.Unit{Weights: nearestAll(weights[j], exponent), Bias: nearest(f.bias*multiplier, exponent)})
	}
	return units, exponent, nil
}

// exponentFor returns the greatest e for which bound·2^e is below 2^bits. Any would do for a bound of 0.
func exponentFor(bound float64, bits int) (int, error) {
	if !isFinite(bound) {
		return 0, errNotFinite
	}
	_, size := math.Frexp(bound)
	return bits - size, nil
}

// nearest returns the integer nearest to x·2^exponent, and in a tie the even one.
func nearest(x float64, exponent int) int64 { return int64(math.RoundToEven(math.Ldexp(x, exponent))) }

func nearestAll(xs []float64, exponent int) []int64 {
	integers := make([]int64, len(xs))
	for i, x := range xs {
		integers[i] = nearest(x, exponent)
	}
	return integers
}

// roundNetwork gives each hidden unit an exponent of its own, which passes through its ReLU.
func (n *network) roundNetwork(integer *intmodel.Model, features inputs, multiplier float64) (exponent int, err error) {
	if len(n.hidden) > intmodel.MaxHidden {
		return 0, fmt.Errorf("it has %d hidden units, and the most is %d", len(n.hidden), intmodel.MaxHidden)
	}
	sumBits := features.bits() + firstLayerBits
	kept := min(sumBits, activationBits)
	integer.Shift = sumBits - kept
	activations := make(inputs, len(n.hidden))
	for j := range n.hidden {
		units, exponent, err := features.round(n.hidden[j:j+1], multiplier, sumBits)
		if err != nil {
			return 0, err
		}
		units[0].Bias += 1 << integer.Shift / 2 // so that the shift rounds to the nearest
		integer.Hidden = append(integer.Hidden, units[0])
		activations[j] = input{math.Ldexp(1, integer.Shift-exponent), math.Ldexp(1, kept)}
		if isZero(n.hidden[j]) {
			activations[j].step = 0 // or its idle bits would count against those of the others
		}
	}
	integer.Output, exponent, err = activations.round(n.scores, multiplier, kept+secondLayerBits)
	return exponent, err
}

func isZero(f form) bool {
	return f.bias == 0 && !slices.ContainsFunc(f.weights, func(w float64) bool { return w != 0 })
}

// cuts returns the integer margins at which the risk passes each edge between bins. Where the model's
// label decides the class, the threshold's cut is 0, and the others stay on their side of it.
func (r risk) cuts(bins *binning.Bins, multiplier float64, exponent int, margins intmodel.Interval) []int64 {
	cuts := make([]int64, len(bins.Edges))
	for k, edge := range bins.Edges {
		var cut float64
		if r.slope != 0 {
			score := float64(edge)
			if r.logit {
				score = binning.Logit(edge)
			}
			cut = math.Floor(math.Ldexp((score-r.offset)/r.slope*multiplier, exponent))
		}
		if !bins.Clinical && edge <= bins.Threshold {
			cut = min(cut, 0)
		}
		if !bins.Clinical && edge >= bins.Threshold {
			cut = max(cut, 0)
		}
		// One that no record can reach need be no further out than this.
		cuts[k] = min(max(int64(min(max(cut, -intmodel.MaxValue), intmodel.MaxValue)), margins.Min-1), margins.Max)
	}
	return cuts
}
