package score

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A detail is an interval that a table shows beside its figures: that of a plotted point, or of one class's own figure.
type detail struct {
	// of is the name under which it has any erratum, and which tells it from the others of that name.
	of, which string
	ends      metrics.Interval
}

func detailsOf(t *metrics.Scored) (all []detail) {
	if curves := t.Curves(); curves != nil {
		for _, p := range curves.Calibration {
			all = append(all, detail{"calibration", fmt.Sprintf("the point at a risk of %.4g", p.Predicted), p.Interval})
		}
	}
	for i := 0; i < len(t.Observed) && roundsTruths(t.Target); i++ {
		all = append(all, detail{"observed", fmt.Sprintf("the mean at a prediction of %.6g", t.Observed[i].Predicted), t.Observed[i].Interval})
	}
	for _, curve := range t.Survival {
		for _, p := range curve.Points {
			all = append(all, detail{"survival", fmt.Sprintf("the %s risk at %g", curve.Risk, p.Time), p.Interval})
		}
	}
	for i, class := range t.Figures.Classes {
		for _, m := range metrics.All {
			if ends, found := class.Intervals[m.Name]; found {
				all = append(all, detail{"classes", fmt.Sprintf("the %s of %q", m.Title, t.Classes[i]), ends})
			}
		}
	}
	return all
}

// roundsTruths is false if each value that a number's resolution allows has a row. An older observed mean then had no rounding to allow for.
func roundsTruths(t *wire.Target) bool {
	for i := 1; i < len(t.Grid); i++ {
		if t.Grid[i]-t.Grid[i-1] > 1.5*t.Resolution {
			return true
		}
	}
	return false
}

// addErrataOfDetails names the first of each kind whose interval is too narrow.
func addErrataOfDetails(errata *metrics.Errata, shown, newest *metrics.Scored) {
	now := map[[2]string]metrics.Interval{}
	for _, d := range detailsOf(newest) {
		now[[2]string{d.of, d.which}] = d.ends
	}
	for _, d := range detailsOf(shown) {
		if is := now[[2]string{d.of, d.which}]; (*errata)[d.of] == "" && isTooNarrow(d.ends, is) {
			errata.Add(d.of, fmt.Sprintf("some intervals are too narrow: that of %s would now be %.4f to %.4f", d.which, is[0], is[1]))
		}
	}
}
