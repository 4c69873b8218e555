package metrics

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// ErrorCount is the number of records whose prediction less their truth is from one value to another.
type ErrorCount struct {
	From    float64 `json:"from"`
	To      float64 `json:"to"`
	Records uint64  `json:"records"`
}

// ErrorCounts returns the columns of a number's table of errors that hold records, or nil if it has no such table.
func (c Counts) ErrorCounts() (counts []ErrorCount) {
	if c.Errors == nil {
		return nil
	}
	for i, column := range target.ErrorColumns(c.ErrorScale) {
		if c.Errors[i] > 0 {
			counts = append(counts, ErrorCount{shortest(float32(column.Least)), shortest(float32(column.Most)), c.Errors[i]})
		}
	}
	return counts
}

// errorTable returns the counted errors as a table of one row.
func (c Counts) errorTable() *table {
	t := tableOf([][]uint64{c.Errors}, nil)
	t.errors, t.truths, t.terms, t.method = target.ErrorColumns(c.ErrorScale), c.values(), c.Target, c.Method
	return t
}

// errorStep returns one step of the scale of a table of errors.
func (t *table) errorStep() float64 { return t.errors[len(t.errors)/2+1].Least }

// countedR2Interval is for a table of errors, which does not show how they go with the truths. It takes the mean squared error and the
// truth's variance to be independent. That errs on the wide side, since a record far from the mean mostly adds to both.
func countedR2Interval(value float64, rmse Interval, t *table) Interval {
	spread, slope := variance(t.truths)
	ofSpread := (1 - value) * z * math.Sqrt(t.truths.samplingVariance(slope)) / spread
	reach := func(end float64) float64 { return math.Hypot(1-square(end)/spread-value, ofSpread) }
	return Interval{value - reach(rmse[1]), min(value+reach(rmse[0]), 1)}
}
