package metrics

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// An errorColumn has the least and the greatest error in one column of a table of errors, in the number's unit, and the one that stands for them.
type errorColumn struct{ least, value, most float64 }

// errorColumns lets the harmonic mean of a column's ends stand for it, since that is off by the same share at both.
func errorColumns(s *wire.Scale) (columns []errorColumn) {
	span, step := int64(s.High)-int64(s.Low), scale.Value(s, 1)
	least := -span
	for _, most := range append(target.ErrorCuts(s), span) {
		c := errorColumn{least: float64(least) * step, most: float64(most) * step}
		if most != 0 {
			c.value = float64(2*least*most) / float64(least+most) * step
		}
		columns, least = append(columns, c), most+1
	}
	return columns
}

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
	for i, column := range errorColumns(c.ErrorScale) {
		if c.Errors[i] > 0 {
			counts = append(counts, ErrorCount{shortest(float32(column.least)), shortest(float32(column.most)), c.Errors[i]})
		}
	}
	return counts
}

// errorTable returns the counted errors as a table of one row.
func (c Counts) errorTable() *table {
	t := tableOf([][]uint64{c.Errors}, nil)
	t.errors, t.truths = errorColumns(c.ErrorScale), c.values()
	return t
}

// errorStep returns one step of the scale of a table of errors.
func (t *table) errorStep() float64 { return t.errors[len(t.errors)/2+1].least }

// countedR2Interval is for a table of errors, which does not show how they go with the truths. It takes the mean squared error and the
// truth's variance to be independent. That errs on the wide side, since a record far from the mean mostly adds to both.
func countedR2Interval(value float64, rmse Interval, t *table) Interval {
	spread, slope := variance(t.truths)
	ofSpread := (1 - value) * z * math.Sqrt(t.truths.samplingVariance(slope)) / spread
	reach := func(end float64) float64 { return math.Hypot(1-square(end)/spread-value, ofSpread) }
	return Interval{value - reach(rmse[1]), min(value+reach(rmse[0]), 1)}
}
