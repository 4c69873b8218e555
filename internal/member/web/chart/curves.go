package chart

import (
	"fmt"
	"math"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
)

// Curves are the charts of a histogram of risk.
type Curves struct{ ROC, Calibration, Decision *Chart }

// CurvesOf returns nil if there is no histogram, or if it lacks either class.
func CurvesOf(curves *metrics.Curves, bins *binning.Bins) *Curves {
	if curves == nil || len(curves.ROC) == 0 {
		return nil
	}
	return &Curves{roc(curves.ROC, float64(bins.Threshold)), calibration(curves.Calibration, curves.Reach), decision(curves.NetBenefit, curves.Reach)}
}

// roc has a dot at the threshold, unless no record is above it.
func roc(curve []metrics.ROCPoint, threshold float64) *Chart {
	c := newSquare("False alarms (1 − specificity)", "Sensitivity", 1)
	var points []point
	for i, p := range curve {
		points = append(points, point{p.FalsePositiveRate, p.TruePositiveRate})
		// The curve passes over empty bins, so the threshold's point is the last one that is not below it.
		if i > 0 && p.Threshold >= threshold && (i+1 == len(curve) || curve[i+1].Threshold < threshold) {
			y := c.y(p.TruePositiveRate)
			label := fmt.Sprintf("Above a risk of %.3g%%: sensitivity %.1f%%, specificity %.1f%%", 100*threshold, 100*p.TruePositiveRate, 100-100*p.FalsePositiveRate)
			c.Dots = append(c.Dots, Dot{c.x(p.FalsePositiveRate), y, y, y, label, ""})
		}
	}
	c.line("model", "Model", points...)
	c.line("reference", "Chance", point{0, 0}, point{1, 1})
	return c
}

// calibration widens the range of risk until every point is on the chart.
func calibration(curve []metrics.CalibrationPoint, reach float64) *Chart {
	for _, p := range curve {
		if furthest := max(p.Predicted, p.Observed); furthest > reach {
			reach = min(5*stepFor(furthest*6/5), 1)
		}
	}
	c := newSquare("Predicted risk", "Observed rate", reach)
	var points []point
	for _, p := range curve {
		points = append(points, point{p.Predicted, p.Observed})
		label := fmt.Sprintf("Predicted %.3g%%, observed %.3g%%, in %d records", 100*p.Predicted, 100*p.Observed, p.Records)
		c.Dots = append(c.Dots, Dot{c.x(p.Predicted), c.y(p.Observed), c.y(p.Interval[0]), c.y(min(p.Interval[1], reach)), label, ""})
	}
	c.line("model", "Model", points...)
	c.line("reference", "Ideal", point{0, 0}, point{reach, reach})
	return c
}

// decision scales to the prevalence, which no net benefit exceeds.
func decision(curve []metrics.BenefitPoint, reach float64) *Chart {
	prevalence := curve[0].TreatAll
	step := stepFor(prevalence)
	high := step * math.Ceil(prevalence/step)
	c := newChart("Risk at which one would act", "Net benefit per 100 patients", reach, -high/8, high, step)
	var model, all []point
	for _, p := range curve {
		model, all = append(model, point{p.Threshold, p.Model}), append(all, point{p.Threshold, p.TreatAll})
	}
	c.line("model", "Model", model...)
	c.line("reference", "Treat all", all...)
	c.line("none", "Treat none", point{0, 0}, point{reach, 0})
	return c
}

// stepFor returns 1, 2 or 5 times a power of ten, of which at most six reach high.
func stepFor(high float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(high/6)))
	for _, multiple := range []float64{1, 2, 5} {
		if 6*multiple*power >= high {
			return multiple * power
		}
	}
	return 10 * power
}
