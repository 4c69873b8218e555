package quantize

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// expCurve is the exponential up to 0, and 1 beyond. It is within 0.05% down to −8, and reaches 0 at −14.
var expCurve = func() *curve {
	knots := spaced([]knotRun{{8, 1.0 / 16}, {14, 1.0 / 4}})
	return interpolate(math.Exp, knots[:len(knots)/2+1], 14, 19, 1, 1)
}()

// headOnScale returns the head of a number whose error is counted: its prediction, in steps of a scale and held between its ends.
func (t *tracer) headOnScale(e element, s *wire.Scale) head {
	var prediction form
	if e.kind == exponential {
		most := scale.Value(s, max(s.High, 1))
		prediction = t.times(t.curved(expCurve, t.line(e.form, 1, -binning.Log(most))), most)
	} else {
		prediction = t.number(e)
	}
	low, high, link := int64(s.Low), int64(s.High), stepmodel.LinkOn(s)
	held := &curve{table: intmodel.Table{Cuts: []int64{low, high}, Slopes: []int64{0, 1, 0}, Intercepts: []int64{low, 0, high}}, size: float64(max(-low, high))}
	return head{scores: []form{t.curved(held, t.times(prediction, link.Per/link.Step))}, link: link}
}
