// Package quantize turns an admitted ONNX model into the integer model that is scored and proved,
// or says why there is none. docs/models.md publishes the rule.
//
// [Convert] has three steps. It traces the graph into a network of real-valued units, in which
// each run of linear operators is multiplied out into one weighted sum. It scales each sum up
// and rounds it. And it bounds how far the result can drift from what the file itself computes
// in floating point, and refuses a model for which that is far.
//
// Members, hospitals and whoever checks a receipt must get the same integers, so this package
// uses only those operations on float64 that IEEE 754 fixes to the last bit, in a fixed order.
// Every product is converted with float64 before it is added to anything. That stops the
// compiler from fusing the two, which only some processors would do.
package quantize

import (
	"errors"
	"math"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Model is an integer model, with what its integers stand for. It is immutable.
type Model struct {
	Integer *intmodel.Model
	Drift   Drift

	shape  []int
	scales []*wire.Scale
	step   float64 // the real number that 1 stands for in a score
	risk   risk
}

// Convert returns the integer model of m, for features with these scales and a histogram with these
// bins, or nil. An error says what about the model is in the way, in words that follow "because".
func Convert(m *model.Model, scales []*wire.Scale, bins *binning.Bins) (*Model, error) {
	return ConvertWithin(MaxWork, m, scales, bins)
}

// ConvertWithin is [Convert] with a lower limit than [MaxWork]. It gives the same result, or [ErrTooLarge].
func ConvertWithin(maxWork int, m *model.Model, scales []*wire.Scale, bins *binning.Bins) (*Model, error) {
	if count(m.TensorShape(m.InputName)) != len(scales) {
		return nil, errors.New("its input does not have a scale for each value")
	}
	n, err := trace(m, scales, maxWork)
	if err != nil {
		return nil, err
	}
	r, err := round(n, scales)
	if err != nil {
		return nil, err
	}
	if len(n.scores) == 1 {
		r.setCuts(bins)
	}
	if err := r.integer.Validate(); err != nil {
		return nil, err
	}
	drift, err := r.checkDrift()
	if err != nil {
		return nil, err
	}
	return &Model{Integer: r.integer, Drift: drift, shape: m.Shape, scales: scales, step: r.scoreStep() / r.multiplier, risk: n.risk}, nil
}

// Risks returns the risk of class 1 that a model of two classes gives each record, before it is put in a bin.
// Machines may differ in the last bits, so it is for choosing bins and for display.
func (m *Model) Risks(features []int32) []float32 {
	risks := make([]float32, len(features)/len(m.scales))
	m.Integer.Evaluator().Values(features, func(record int, values []int64) {
		risks[record] = float32(m.risk.at(float64(values[len(values)-1]) * m.step))
	})
	return risks
}

// A risk is slope·margin + offset, through the logistic function if it is a logit.
// A slope of 0 means that the risk is the class.
type risk struct {
	slope, offset float64
	logit         bool
}

func (r risk) at(margin float64) float64 {
	switch score := r.slope*margin + r.offset; {
	case r.slope == 0 && margin > 0:
		return 1
	case r.logit:
		return 1 / (1 + math.Exp(-score))
	default:
		return min(max(score, 0), 1)
	}
}
