package metrics

import (
	"math"
	"slices"
)

// What some records can do to a figure grows as the others become fewer. So from version 3 on, a bound divides by the fewest
// records that the noise could have come from. Version 2 took the counts as they were, and for classes raised each negative one to 0.

// fewest returns the least that a sum of so many draws of noise can really be.
func (t *table) fewest(records, draws float64) float64 {
	return max(records-float64(swampedWithin*math.Sqrt(t.noise.variance*draws)), 0)
}

// fewestRecords returns the least number of records that the table's figures are over, or with summed its sums, given its [Counts.truths].
// It is never more than they were divided by.
func (c Counts) fewestRecords(t *table, summed bool) float64 {
	over := divisor{records: t.total, variance: t.noiseVariance(func(int, int) float64 { return 1 })}
	if c.Signed == nil {
		return over.records
	}
	if summed && c.Signed.Remaining != nil {
		over = c.Signed.divisorOf(t, c.ofRemaining().Steps)
	}
	least := over.records - float64(swampedWithin*math.Sqrt(over.variance))
	return max(min(max(least, float64(c.Signed.Records-c.Signed.Withdrawable)), over.records), 0)
}

// classSizes are the sums of a confusion matrix, as they were seen and at their least.
type classSizes struct {
	seen              *table
	actual, predicted []float64
	records           float64
}

func sizesOf(t *table, records float64) classSizes {
	s := classSizes{seen: t, records: records}
	for class := range t.rows {
		s.actual = append(s.actual, t.fewest(t.rows[class], t.drawsInRow(class)))
		s.predicted = append(s.predicted, t.fewest(t.columns[class], t.drawsInColumn(class)))
	}
	return s
}

// overstated returns by what factor noise can have raised the records outside the largest of some sums, on which an agreement beyond chance rests.
func (t *table) overstated(sums []float64, drawsIn func(int) float64) float64 {
	if t.noise.variance == 0 {
		return 1
	}
	largest := slices.Index(sums, slices.Max(sums))
	others := t.total - sums[largest]
	return math.Abs(others) / t.fewest(others, t.draws()-drawsIn(largest))
}

// leastVariance returns that of a number's truths, less what noise can have added.
func (t *table) leastVariance() float64 {
	spread, slope := variance(t)
	if t.method.BoundsTrustCounts {
		return spread
	}
	return max(spread-float64(swampedWithin*math.Sqrt(t.noiseVariance(slope))), 0)
}
