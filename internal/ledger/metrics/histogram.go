package metrics

import (
	"math"
	"slices"
)

// The formulas on a histogram, whose rows are the negative and the positive records, and whose
// columns are bins of rising risk.

// auroc is the chance that a positive record is in a higher bin than a negative one, with ties
// counting half. Its slopes give DeLong's variance.
func auroc(t *table) (float64, slope) {
	// For each cell, how many records of the other class one of its own is rightly ordered against.
	ordered := [2][]float64{make([]float64, len(t.columns)), make([]float64, len(t.columns))}
	negativesBelow, positivesAbove := 0.0, t.rows[1]
	for bin := range t.columns {
		n, p := t.cells[0][bin], t.cells[1][bin]
		ordered[0][bin], ordered[1][bin] = positivesAbove-p/2, negativesBelow+n/2
		negativesBelow, positivesAbove = negativesBelow+n, positivesAbove-p
	}
	value := dot(t.cells[1], ordered[1]) / (t.rows[0] * t.rows[1])
	return value, func(label, bin int) float64 { return (ordered[label][bin]/t.rows[1-label] - value) / t.rows[label] }
}

// averagePrecision is the mean, over positive records, of the precision among those in their bin or higher.
func averagePrecision(t *table) (float64, slope) {
	bins, positives := len(t.columns), t.cells[1]
	precisions, flagged := make([]float64, bins), make([]float64, bins)
	var found, all float64
	for bin, count := range slices.Backward(t.columns) {
		if found, all = found+positives[bin], all+count; all > 0 {
			precisions[bin], flagged[bin] = found/all, all
		}
	}
	value := dot(positives, precisions) / t.rows[1]

	// One more record moves the precision of every positive one at or below it.
	slopes := [2][]float64{make([]float64, bins), make([]float64, bins)}
	var lost, gained float64
	for bin, p := range positives {
		if p > 0 {
			lost += p * precisions[bin] / flagged[bin]
			gained += p * (1 - precisions[bin]) / flagged[bin]
		}
		slopes[0][bin], slopes[1][bin] = -lost, precisions[bin]+gained-value
	}
	return value, func(label, bin int) float64 { return slopes[label][bin] / t.rows[1] }
}

func brier(t *table) (float64, slope) {
	loss := func(label, bin int) float64 {
		gap := float64(label) - t.risk(bin)
		return gap * gap
	}
	var sum float64
	for label, row := range t.cells {
		for bin, count := range row {
			sum += float64(count * loss(label, bin))
		}
	}
	value := sum / t.total
	return value, func(label, bin int) float64 { return (loss(label, bin) - value) / t.total }
}

// calibrationError has no slope, and so no interval: near 0 it is all bias.
func calibrationError(t *table) (float64, slope) {
	var sum float64
	for _, band := range t.bands() {
		sum += math.Abs(band.positives - band.expected)
	}
	return sum / t.total, nil
}

// risk is the middle of a bin.
func (t *table) risk(bin int) float64 { return (float64(bin) + 0.5) / float64(len(t.columns)) }

// A band is the bins whose middles lie in one tenth of the range of risk.
// Single bins hold too few records to show calibration.
type band struct{ records, positives, expected float64 }

func (t *table) bands() (bands [10]band) {
	for bin, count := range t.columns {
		b := &bands[len(bands)*(2*bin+1)/(2*len(t.columns))]
		b.records += count
		b.positives += t.cells[1][bin]
		b.expected += float64(count * t.risk(bin))
	}
	return bands
}
