package metrics

import (
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
)

// The best prediction of a number that ignores the patient. If errors are clipped, it gives up on the far truths, and so is neither their mean nor their median.

func (t *table) seeksBestConstant() bool {
	return t.target != nil && t.terms.GetLoss().GetClip() > 0 && !t.method.IgnoresCaps
}

// centre returns the constant with the least mean squared error. That is the mean of the rows within a clip of it, so it tries each run of rows that can be those.
func (t *table) centre() float64 {
	best, _ := t.mean(func(row, _ int) float64 { return t.truth(row) })
	if !t.seeksBestConstant() {
		return best
	}
	least := t.lossOfConstant(square, best)
	var records, sum float64
	for from, to := 0, 0; from < len(t.rows); {
		if to < len(t.rows) && t.truth(to)-t.truth(from) <= 2*t.terms.Loss.Clip {
			records, sum, to = records+t.rows[to], sum+float64(t.rows[to]*t.truth(to)), to+1
		} else {
			records, sum, from = records-t.rows[from], sum-float64(t.rows[from]*t.truth(from)), from+1
		}
		if own := t.lossOfConstant(square, sum/records); records > 0 && own < least {
			best, least = sum/records, own
		}
	}
	return best
}

// lossOfConstant returns the mean of some function of the clipped error, if every record gets this prediction.
func (t *table) lossOfConstant(of func(miss float64) float64, prediction float64) (mean float64) {
	for row, records := range t.rows {
		mean += float64(records * of(loss.Clipped(t.terms, prediction-t.truth(row))))
	}
	return mean / t.total
}
