// Package quantize turns an admitted ONNX model into an integer model for its team to submit,
// or says why there is none. docs/reference/models.md describes it.
//
// [Convert] has two steps. It traces the graph into a network of real-valued units, in which
// each run of linear operators is multiplied out into one weighted sum. Then it scales each sum up and rounds it.
//
// Only a team runs that, and nobody relies on it: a score is that of whatever integer model was submitted.
// But under version 1 the members converted each file, so its receipts rely on [OfVersion1], whose results may never change.
// The tests of eval/v1 and eval/export pin them. To change what a model of that version would give, add the difference to [edition].
//
// The same file should give the same integers on any machine, so this package
// uses only those operations on float64 that IEEE 754 fixes to the last bit, in a fixed order.
// Every product is converted with float64 before it is added to anything. That stops the
// compiler from fusing the two, which only some processors would do.
package quantize

import (
	"errors"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A deep network loses some precision in each layer. Room for all of a layer's units to be open at once costs half a bit
// there, and behind batch normalisation only half are. So from this depth it gets the lesser room, if it stays clear of the caps.
const deepNetwork = 8

// An edition holds all that differs between today's tracing and rounding and version 1's.
type edition struct {
	maxWork       int
	lacks         []string // operators
	tanh          *curve
	leastRampBits int
	makesFilters  bool // a convolution is laid out as [intmodel.Layer.Filters], and may then take more work and fewer bits
	tracksNoise   bool
}

var today = edition{maxWork: MaxWork, tanh: saturated(*tanhCurve), leastRampBits: 4, makesFilters: true}

// Convert returns the integer model of m, without bins, for features with these scales. If any target has an error scale, it takes that of each.
// An error says what about the model is in the way, in words that follow "because".
func Convert(m *model.Model, scales []*wire.Scale, errorScales ...*wire.Scale) (*stepmodel.Model, error) {
	r, err := today.convertAssuming(1, m, scales, errorScales)
	if err != nil {
		return nil, err
	}
	if r.depth() >= deepNetwork {
		if finer, err := today.convertAssuming(0.5, m, scales, errorScales); err == nil && finer.clearsCaps() {
			r = finer
		}
	}
	return stepmodel.New(r.withHeads())
}

// withHeads completes the integer model, and says what each head's scores stand for.
func (r *rounder) withHeads() (_ *intmodel.Model, links []stepmodel.Link) {
	for _, h := range r.heads {
		if h.link.Step == 0 {
			h.link.Step, h.link.Per = r.placed[h.first].sumStep, r.multiplier
		}
		r.integer.Heads, links = append(r.integer.Heads, h.integer()), append(links, h.link)
	}
	return r.integer, links
}

// convertAssuming takes a share of each deep layer's units to be open.
func (e edition) convertAssuming(openShare float64, m *model.Model, scales, errorScales []*wire.Scale) (*rounder, error) {
	if count(m.TensorShape(m.InputName)) != len(scales) {
		return nil, errors.New("its input does not have a scale for each value")
	}
	n, err := trace(e, m, scales, errorScales, openShare)
	if err != nil {
		return nil, err
	}
	return round(n, scales)
}
