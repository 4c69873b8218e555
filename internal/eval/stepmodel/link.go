package stepmodel

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// A Link says what prediction an integer score stands for: Slope·score·Step/Per + Offset, through a curve.
// A slope of 0 means that the model gives only a class. Teams fit bins by it, and no count depends on it.
type Link struct {
	Curve         Curve
	Step, Per     float64 // apart, so that a score of whole tenths or votes meets an edge exactly
	Slope, Offset float64
}

// A Curve is the last step of a [Link].
type Curve uint8

// Held keeps a risk between 0 and 1.
const (
	Held Curve = iota
	Logistic
	Exponential
	Identity
)

func (l Link) isFlawed() bool {
	sum := l.Step + l.Per + l.Slope + math.Abs(l.Offset) + l.Slope*intmodel.MaxValue*l.Step/l.Per
	return l.Curve > Identity || !(l.Step > 0 && l.Per > 0 && l.Slope >= 0 && sum <= math.MaxFloat64)
}

// At returns a score's prediction. Machines may differ in its last bits.
func (l Link) At(score int64) float64 {
	switch x := l.Slope*float64(score)*l.Step/l.Per + l.Offset; {
	case l.Slope == 0 && score > 0:
		return 1
	case l.Curve == Exponential:
		return min(math.Exp(x), math.MaxFloat32)
	case l.Curve == Identity:
		return min(max(x, -math.MaxFloat32), math.MaxFloat32)
	case l.Curve == Logistic:
		return 1 / (1 + math.Exp(-x))
	default:
		return min(max(x, 0), 1)
	}
}

// Before returns what the curve must be given to reach a prediction.
func (l Link) Before(prediction float32) float64 {
	switch {
	case l.Curve == Held || l.Curve == Identity:
		return float64(prediction)
	case prediction <= 0:
		return math.Inf(-1)
	case l.Curve == Exponential:
		return binning.Log(float64(min(prediction, math.MaxFloat32)))
	case prediction >= 1:
		return math.Inf(1)
	}
	return binning.Logit(prediction)
}

// Keys returns the score at which a head that is not in bins reaches each prediction in a table. Where the model's label decides
// the class, the threshold's key is where the label changes, and the others stay on their side of it.
func (m *Model) Keys(head int, t target.Table) func(prediction float32) int64 {
	l, reach, labelCut := m.Links[head], m.reach[head], float64(m.Integer.Heads[head].Cuts[0])
	threshold := binning.Threshold(t.Target)
	labelDecides := len(t.Classes) == 2 && t.Threshold == 0
	return func(prediction float32) int64 {
		cut := labelCut
		if l.Slope != 0 {
			x := l.Before(prediction)
			if l.Curve == Held && !labelDecides && prediction == threshold {
				// A risk is a float32, so 2 votes in 100 are not above a threshold of 0.02, though its float32 is below that.
				x = (x + float64(math.Nextafter32(prediction, 1))) / 2
			}
			cut = math.Floor((x - l.Offset) / l.Slope * l.Per / l.Step)
		}
		if labelDecides && prediction <= threshold {
			cut = min(cut, labelCut)
		}
		if labelDecides && prediction >= threshold {
			cut = max(cut, labelCut)
		}
		// One that no record can reach need be no further out than this.
		return int64(min(max(cut, float64(reach.Min-1), -intmodel.MaxValue), float64(reach.Max)))
	}
}
