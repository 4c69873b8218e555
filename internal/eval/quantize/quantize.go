// Package quantize turns an admitted ONNX model into the integer model that is scored and proved,
// or says why there is none. docs/reference/models.md publishes the rule.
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
	heads  []head // without their forms
}

// Convert returns the integer model of m, for features with these scales. It takes the bins of each
// table, or nil for one that has none. An error says what about the model is in the way, in words that follow "because".
func Convert(m *model.Model, scales []*wire.Scale, bins ...*binning.Bins) (*Model, error) {
	return ConvertWithin(MaxWork, m, scales, bins...)
}

// ConvertWithin is [Convert] with a lower limit than [MaxWork]. It gives the same result, or [ErrTooLarge].
func ConvertWithin(maxWork int, m *model.Model, scales []*wire.Scale, bins ...*binning.Bins) (*Model, error) {
	if count(m.TensorShape(m.InputName)) != len(scales) {
		return nil, errors.New("its input does not have a scale for each value")
	}
	converted, depth, err := convertAssuming(1, maxWork, m, scales, bins)
	if err != nil && depth >= deepNetwork && !errors.Is(err, ErrTooLarge) {
		converted, _, err = convertAssuming(0.5, maxWork, m, scales, bins)
	}
	return converted, err
}

// From this depth, a network whose drift is too large gets a second try. The first leaves room for all of a layer's
// units to be open at once, which a plain network needs. Behind batch normalisation only half are, and that room costs half a bit in each layer.
const deepNetwork = 8

// convertAssuming takes a share of each deep layer's units to be open. With an error of drift, it gives the depth of the last head.
func convertAssuming(openShare float64, maxWork int, m *model.Model, scales []*wire.Scale, bins []*binning.Bins) (_ *Model, depth int, _ error) {
	n, err := trace(m, scales, maxWork, openShare)
	if err != nil {
		return nil, 0, err
	}
	r, err := round(n, scales)
	if err != nil {
		return nil, 0, err
	}
	for table := range n.heads {
		r.integer.Heads = append(r.integer.Heads, r.integerHead(&n.heads[table], bins[table]))
	}
	if err := r.integer.Validate(); err != nil {
		return nil, 0, err
	}
	drift, err := r.checkDrift()
	if err != nil {
		return nil, n.depthOf(&n.heads[len(n.heads)-1]), err
	}
	for i := range n.heads {
		n.heads[i].scores = nil
	}
	return &Model{Integer: r.integer, Drift: drift, shape: m.Shape, scales: scales, heads: n.heads}, 0, nil
}

// Risks returns, one record after another, the risk or number that each head with one score gives, before it is put in a bin.
// Machines may differ in the last bits, so it is for choosing bins and for display.
func (m *Model) Risks(features []int32) []float32 { return m.risks(features, false) }

// Outputs is [Model.Risks] without holding a risk between 0 and 1.
func (m *Model) Outputs(features []int32) []float32 { return m.risks(features, true) }

func (m *Model) risks(features []int32, unheld bool) (risks []float32) {
	m.Integer.Evaluator().Values(features, func(_ int, values []int64) {
		scores := values[len(values)-len(m.Integer.Scores()):]
		for i, h := range m.Integer.Heads {
			if h.Scores == 1 {
				r := m.heads[i].risk
				r.unbounded = r.unbounded || (unheld && !r.logit)
				risks = append(risks, float32(r.at(float64(scores[0])*m.heads[i].step)))
			}
			scores = scores[h.Scores:]
		}
	})
	return risks
}

// A risk is slope·margin + offset, through the logistic function if it is a logit.
// A slope of 0 means that the risk is the class.
type risk struct {
	slope, offset float64
	logit         bool
	log           bool // it is a number, and the exponential of that sum
	unbounded     bool // it is a number, which is not held between 0 and 1
}

// scoreOf returns the score above which the risk is above an edge.
func (r risk) scoreOf(edge float32) float64 {
	switch {
	case !r.logit && !r.log:
		return float64(edge)
	case edge < 0 || (edge == 0 && r.log):
		return math.Inf(-1)
	case r.log:
		return binning.Log(float64(edge))
	case edge >= 1:
		return math.Inf(1)
	}
	return binning.Logit(edge)
}

func (r risk) at(margin float64) float64 {
	switch score := r.slope*margin + r.offset; {
	case r.slope == 0 && margin > 0:
		return 1
	case r.log:
		return min(math.Exp(score), math.MaxFloat32)
	case r.unbounded:
		return score
	case r.logit:
		return 1 / (1 + math.Exp(-score))
	default:
		return min(max(score, 0), 1)
	}
}
