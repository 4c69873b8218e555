package loss

import (
	"math"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A loss over more than two classes depends on a record's bin for every class. It is worked out in integers, which a proof of inference can follow.
//
// A team chooses each class's bins apart, and could state a risk of 1 in them all. So a log loss first divides a record's risks by their sum.
// A Brier score needs no such care, since each class's square is least at its true risk.

// MostBrierOverClasses is that of a record whose whole risk is in a wrong class.
const MostBrierOverClasses = 2

// overClasses returns such a loss, which here is only bounded.
func overClasses(terms *wire.Loss) Loss {
	l := Loss{Figure: "brier", At: func(_ int, value float64) float64 { return value }, Most: MostBrierOverClasses, Steps: uint64(terms.Steps)}
	if terms.Rule == wire.Loss_RULE_LOG_LOSS {
		l.Figure, l.Most = "log_loss", slices.Max(terms.Weights)*-binning.Log(terms.Clip)
	}
	return l
}

// The binary places of a loss and of a risk, and those that a loss has once it is weighted.
const (
	lossPlaces     = 20
	RiskPlaces     = 24
	WeightedPlaces = lossPlaces + 12
)

// OverClasses is such a loss for one submission's bins. [OverClasses.Integer] says how its fields are used.
type OverClasses struct {
	// Terms are by class, and then by bin: first for a record of another class, and then for one of this.
	Terms [][]int64
	// Risks are by class and then by bin. They are nil for a Brier score.
	Risks       [][]int64
	Least, Most int64
	Weights     []int64 // by true class
}

func fixed(x float64, places int) int64 { return int64(math.Round(math.Ldexp(x, places))) }

// withoutBins returns what the terms alone say of such a loss.
func withoutBins(t *wire.Target) *OverClasses {
	whole, isLog := overClasses(t.Loss), t.Loss.Rule == wire.Loss_RULE_LOG_LOSS
	o := &OverClasses{Most: MostBrierOverClasses << lossPlaces}
	if isLog {
		o.Least, o.Most = fixed(-binning.Log(1-t.Loss.Clip), lossPlaces), fixed(-binning.Log(t.Loss.Clip), lossPlaces)-1
	}
	for class := range t.Classes {
		weight := 1.0
		if isLog {
			weight = t.Loss.Weights[class]
		}
		// Rounding the weight down keeps every integer within the steps, and takes under a hundredth of one off any.
		o.Weights = append(o.Weights, int64(math.Ldexp(weight/whole.Most*float64(whole.Steps), WeightedPlaces-lossPlaces)))
	}
	return o
}

// MostOverClasses returns, for each true class, the greatest [OverClasses.Integer] that any bins can give.
func MostOverClasses(t *wire.Target) (most []int64) {
	o := withoutBins(t)
	for class := range t.Classes {
		most = append(most, o.inSteps(class, o.Most))
	}
	return most
}

// NewOverClasses takes a list that begins with the bins of each class.
func NewOverClasses(t *wire.Target, bins []*binning.Bins) *OverClasses {
	const beyondAnyClip = 1e-26
	o, isLog := withoutBins(t), t.Loss.Rule == wire.Loss_RULE_LOG_LOSS
	for _, b := range bins[:len(t.Classes)] {
		terms, risks := make([]int64, 2*b.Len()), make([]int64, b.Len())
		for bin, narrow := range b.Risks {
			risk := float64(narrow)
			without, with := square(risk), square(1-risk)
			if isLog {
				without, with = 0, -binning.Log(max(risk, beyondAnyClip))
			}
			terms[bin], terms[b.Len()+bin], risks[bin] = fixed(without, lossPlaces), fixed(with, lossPlaces), fixed(risk, RiskPlaces)
		}
		if isLog {
			o.Risks = append(o.Risks, risks)
		}
		o.Terms = append(o.Terms, terms)
	}
	return o
}

// Integer returns a record's loss in steps, rounded up, given its true class and its bin for each class.
func (o *OverClasses) Integer(truth int, bins []int) int64 {
	x := o.Terms[truth][len(o.Terms[truth])/2+bins[truth]] - o.Terms[truth][bins[truth]]
	for class, bin := range bins {
		x += o.Terms[class][bin]
	}
	if o.Risks != nil {
		var sum int64
		for class, bin := range bins {
			sum += o.Risks[class][bin]
		}
		ln := Logarithm()
		piece := intmodel.Passed(sum, ln.Cuts)
		x += (ln.Intercepts[piece] + ln.Slopes[piece]*sum) >> RiskPlaces
	}
	return o.inSteps(truth, x)
}

// inSteps clips and weighs a record's loss.
func (o *OverClasses) inSteps(truth int, x int64) int64 {
	return (min(max(x, o.Least), o.Most)*o.Weights[truth] + 1<<WeightedPlaces - 1) >> WeightedPlaces
}

// Logarithm returns ln of a sum of risks, with the places of a loss and of a risk together. The caller must not change it.
// Its pieces are tangents, so it errs against the model: by under 0.00004 for a sum from a half to 2, and under 0.0003 from a tenth to 10.
var Logarithm = sync.OnceValue(func() (table intmodel.Table) {
	const reach, pole = 127, 132
	pointAt := func(k float64) float64 { return (pole + k) / (pole - k) }
	for k := -reach; k <= reach; k++ {
		slope := math.Round(math.Ldexp(1/pointAt(float64(k)), lossPlaces))
		intercept := -binning.Log(math.Ldexp(slope, -lossPlaces)) - 1
		table.Slopes, table.Intercepts = append(table.Slopes, int64(slope)), append(table.Intercepts, int64(math.Ldexp(intercept, lossPlaces+RiskPlaces)))
		if k < reach {
			table.Cuts = append(table.Cuts, int64(math.Ldexp(pointAt(float64(k)+0.5), RiskPlaces)))
		}
	}
	return table
})
