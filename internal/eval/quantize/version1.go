package quantize

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// OfVersion1 is [Convert] as version 1 did it, which also refused a model whose drift could be large.
// It cuts each head at the edges of its table's bins, if it is given any.
// With a lower limit than [MaxWork] it gives the same result, or [ErrTooLarge].
//
// It follows a few more ways to fill a gap, and to compute with constants, than that version did. No stored model has those.
func OfVersion1(maxWork int, m *model.Model, scales []*wire.Scale, bins ...*binning.Bins) (*stepmodel.Model, error) {
	version1 := edition{
		maxWork: maxWork, tanh: tanhCurve, leastRampBits: rampBits, tracksNoise: true,
		lacks: []string{"ConstantOfShape", "Expand", "Tile", "Pad", "Pow", "ReduceMax", "ReduceProd", "PRelu", "Abs", "Log", "Sqrt", "IsInf", "Not", "Or", "And"},
	}
	// A deep network gets the lesser room only if its drift is too large with the greater.
	for openShare := 1.0; ; openShare /= 2 {
		r, err := version1.convertAssuming(openShare, m, scales, nil)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(r.units, func(u unit) bool { return u.kind == intmodel.Product }) {
			return nil, errors.New("it multiplies by something that depends on the record")
		}
		converted, err := stepmodel.New(r.withHeads())
		if err != nil {
			return nil, err
		}
		for i, h := range r.integer.Heads {
			if h.Scores == 1 && i < len(bins) && bins[i] != nil {
				r.integer.Heads[i] = intmodel.Head{Scores: 1, Negative: bins[i].Negative, Cuts: cutsAt(converted, i, bins[i])}
			}
		}
		if err := r.integer.Validate(); err != nil {
			return nil, err
		}
		err = r.checkDrift()
		if err == nil {
			return converted, nil
		}
		if openShare < 1 || r.depthOf(&r.heads[len(r.heads)-1]) < deepNetwork || errors.Is(err, ErrTooLarge) {
			return nil, err
		}
	}
}

// cutsAt finds the integer margins at which a head's risk passes each edge between bins. Where the model's
// label decides the class, the threshold's cut is where the label changes, and the others stay on their side of it.
func cutsAt(m *stepmodel.Model, head int, bins *binning.Bins) (cuts []int64) {
	l, reach, labelCut := m.Links[head], m.Reach(head), float64(m.Integer.Heads[head].Cuts[0])
	for _, edge := range bins.Edges {
		cut := labelCut
		if l.Slope != 0 {
			score := l.Before(edge)
			if bins.Clinical && edge == bins.Threshold && l.Curve != stepmodel.Logistic {
				// A risk is a float32, so 2 votes in 100 are not above a threshold of 0.02, though its float32 is below that.
				score = (score + float64(math.Nextafter32(edge, 1))) / 2
			}
			cut = math.Floor((score - l.Offset) / l.Slope * l.Per / l.Step)
		}
		if !bins.Clinical && edge <= bins.Threshold {
			cut = min(cut, labelCut)
		}
		if !bins.Clinical && edge >= bins.Threshold {
			cut = max(cut, labelCut)
		}
		// One that no record can reach need be no further out than this.
		cuts = append(cuts, int64(min(max(cut, float64(reach.Min-1)), float64(reach.Max))))
	}
	return cuts
}
