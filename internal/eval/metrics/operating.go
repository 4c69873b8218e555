package metrics

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The figures at the specificity that a target names. Within a bin the ROC curve is a straight line, as it is for any tied records.

func hasSpecificity(t *wire.Target) bool { return t.GetAtSpecificity() > 0 }

// An operatingPoint is where the ROC curve has some rate of false alarms.
type operatingPoint struct {
	bin   int     // that it lies in
	share float64 // of that bin's records which are flagged
	found float64 // positive records that are flagged
}

// pointAt takes the top of a vertical stretch of the curve.
func (t *table) pointAt(rate float64) (p operatingPoint) {
	const slack = 1e-12 // 1 − 0.9 is a little under 0.1
	left := float64(rate * t.rows[0])
	for p.bin = len(t.columns) - 1; p.bin > 0 && t.cells[0][p.bin] <= left+float64(slack*t.rows[0]); p.bin-- {
		left, p.found = left-t.cells[0][p.bin], p.found+t.cells[1][p.bin]
	}
	p.share = 1
	if negatives := t.cells[0][p.bin]; negatives > 0 {
		p.share = clip(left/negatives, 0)
	}
	p.found += float64(p.share * t.cells[1][p.bin])
	return p
}

// sensitivityAtSpecificity is undefined in a linear method if noise hides how steep the curve is there.
func sensitivityAtSpecificity(t *table) (float64, slope) {
	rate := 1 - t.terms.AtSpecificity
	p := t.pointAt(rate)
	value, steepness := p.found/t.inRow(1), t.cells[1][p.bin]/t.divisor(t.cells[0][p.bin], 1)
	if !t.method.IsLinear && t.cells[0][p.bin] > 0 {
		steepness = t.cells[1][p.bin] / t.cells[0][p.bin]
	}
	if math.IsNaN(steepness + t.inRow(0)) {
		value = math.NaN()
	}
	return value, func(label, bin int) float64 {
		flagged := one(bin > p.bin) + float64(one(bin == p.bin)*p.share)
		if label == 1 {
			return (flagged - value) / t.rows[1]
		}
		return steepness * (rate - flagged) / t.rows[1]
	}
}

// partialAUROC has McClish's scale, as scikit-learn's max_fpr does.
func partialAUROC(t *table) (float64, slope) {
	rate := 1 - t.terms.AtSpecificity
	p, pairs := t.pointAt(rate), t.inRow(0)*t.inRow(1)
	// Noise that crowds a class at one end makes the area look sure, so each must stand twice as far out as usual.
	if math.IsNaN(t.divisor(min(t.rows[0], t.rows[1])/2, t.drawsInRow(0))) {
		pairs = math.NaN()
	}
	// One more record adds its own pairs to the area. A negative one also moves the point.
	gains := [2][]float64{make([]float64, len(t.columns)), make([]float64, len(t.columns))}
	area, found, left := 0.0, 0.0, float64(rate*t.rows[0])
	for bin := len(t.columns) - 1; bin >= p.bin; bin-- {
		share := max(one(bin > p.bin), p.share)
		negatives, positives := float64(share*t.cells[0][bin]), float64(share*t.cells[1][bin])
		gains[0][bin], gains[1][bin] = share*(found+positives/2-p.found), share*(left-negatives/2)
		area, found, left = area+float64(negatives*(found+positives/2)), found+positives, left-negatives
	}
	area /= pairs
	span := float64(rate * (2 - rate))
	return 0.5 + (area-square(rate)/2)/span, func(label, bin int) float64 {
		return ((gains[label][bin]+float64(one(label == 0)*rate*p.found))/pairs - area/t.rows[label]) / span
	}
}

// operatingLeeway bounds both figures' change, if up to these shares of the negative and of the positive records change bins.
func (t *table) operatingLeeway(ofNegatives, ofPositives float64) (sensitivity, area float64) {
	rate := 1 - t.terms.AtSpecificity
	at := func(rate float64) float64 { return one(rate > 0) * t.pointAt(clip(rate, 0)).found / t.rows[1] }
	sensitivity = max(at(rate+ofNegatives)-at(rate), at(rate)-at(rate-ofNegatives)) + ofPositives
	if ofNoise := swampedWithin * math.Sqrt(t.noise.variance*t.drawsInRow(0)); !t.method.BoundsTrustCounts && ofNoise > 0 { // the true point may be on any stretch of the curve that noise can reach
		shift := ofNegatives + ofNoise/t.rows[0]
		sensitivity = max(sensitivity, at(rate+shift)-at(rate-shift)+ofPositives+ofNoise/t.rows[1])
	}
	return clip(sensitivity, 0), clip(max(ofNegatives, rate*ofPositives)/(rate*(2-rate)), 0)
}
