package web

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
)

// A verdict says which of two models is better by one figure.
type verdict struct {
	Title string
	// Better is "first" or "second", or is empty if the interval allows either to be. By and Interval are then of the first's lead, and otherwise of the better one's.
	Better   string
	By       float64
	Interval metrics.Interval
}

// verdictOn goes by the figure that ranks the challenge, or else by the first that is compared. It is nil if none is.
func verdictOn(differences []metrics.Difference, rankBy string) *verdict {
	if len(differences) == 0 {
		return nil
	}
	d := differences[max(slices.IndexFunc(differences, func(d metrics.Difference) bool { return d.Metric == rankBy }), 0)]
	v := &verdict{Title: d.Title(), By: d.Difference, Interval: d.Interval}
	if metrics.Find(d.Metric).LowerIsBetter {
		v.reverse()
	}
	switch {
	case v.Interval[0] > 0:
		v.Better = "first"
	case v.Interval[1] < 0:
		v.Better = "second"
		v.reverse()
	}
	return v
}

func (v *verdict) reverse() {
	v.By, v.Interval = -v.By, metrics.Interval{-v.Interval[1], -v.Interval[0]}
}

// Behind returns by how much the first model could be worse, if neither is clearly better.
func (v *verdict) Behind() float64 { return math.Abs(v.Interval[0]) }

// titleOf returns the title of a figure. An erratum can also be of the noise's sigma, which has none.
func titleOf(name string) string {
	if m := metrics.Find(name); m != nil {
		return m.Title
	}
	return name
}
