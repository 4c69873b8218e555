// Package v1 is version 1's converter from an admitted ONNX model to the integer model that is scored and proved.
// It is frozen. The receipts, pending submissions and finalists of that version name what it gives by its digest,
// and the files of that version's training jobs follow from what it refuses.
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
package v1

import (
	"errors"
	"math"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Model is an integer model, with what each head's scores stand for.
type Model struct {
	Integer *intmodel.Model
	Links   []stepmodel.Link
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
	if _, err := r.checkDrift(); err != nil {
		return nil, n.depthOf(&n.heads[len(n.heads)-1]), err
	}
	converted := &Model{Integer: r.integer}
	for _, h := range n.heads {
		link := stepmodel.Link{Step: r.scoreStep(&h), Per: r.multiplier, Slope: h.risk.slope, Offset: h.risk.offset}
		switch {
		case h.risk.logit:
			link.Curve = stepmodel.Logistic
		case h.risk.log:
			link.Curve = stepmodel.Exponential
		case h.risk.unbounded:
			link.Curve = stepmodel.Identity
		}
		converted.Links = append(converted.Links, link)
	}
	return converted, 0, nil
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
