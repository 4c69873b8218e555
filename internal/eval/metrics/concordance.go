package metrics

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// AUROC and the C-index are both a concordance: of the pairs of records in which one should have the higher risk, the share in which it has.

// A pairing says which records of a table can be compared. For each row it has, by bin, the records
// that should have a lower risk than those of that row, and those that should have a higher. Either may be nil.
type pairing struct{ lower, higher [][]float64 }

// byLabel pairs each positive record with each negative one. It returns false if noise hides either class.
func byLabel(t *table) (pairing, bool) {
	return pairing{lower: [][]float64{nil, t.cells[0]}, higher: [][]float64{t.cells[1], nil}}, !math.IsNaN(t.inRow(0) * t.inRow(1))
}

// byTime pairs each event with each record of a later interval. Those are Harrell's pairs once events are rounded up to the grid,
// and censoring down. It returns false if noise hides the events.
func byTime(t *table) (pairing, bool) {
	p := pairing{make([][]float64, len(t.rows)), make([][]float64, len(t.rows))}
	later, earlierEvents := t.columns, make([]float64, len(t.columns))
	for i := range t.intervals() {
		p.higher[2*i], p.higher[2*i+1] = earlierEvents, earlierEvents
		later, earlierEvents = slices.Clone(later), slices.Clone(earlierEvents)
		for bin, events := range t.events(i) {
			later[bin] -= events + t.censored(i)[bin]
			earlierEvents[bin] += events
		}
		p.lower[2*i+1] = later
	}
	return p, !math.IsNaN(t.divisor(lists.Sum(earlierEvents), t.draws()/2))
}

// A ratio is a figure with its slope, and the slope of the logarithm of its denominator.
type ratio struct {
	value             float64
	slope, belowSlope slope
}

// concordance gives a pair within one bin the worth that tie returns for that bin. Its slopes give DeLong's variance.
func (p pairing) concordance(t *table, tie func(bin int) float64) ratio {
	bins := len(t.columns)
	// For one record in each cell, these are the records that it can be compared with, and those against which it is in the right order.
	comparable, right := make([]float64, len(t.rows)), make([]float64, len(t.rows)*bins)
	var allComparable, allRight float64
	for row := range t.rows {
		own, passed := right[row*bins:][:bins], 0.0
		for bin, count := range p.lower[row] {
			own[bin] += passed + float64(tie(bin)*count)
			passed += count
		}
		comparable[row], passed = passed, 0
		for bin, count := range slices.Backward(p.higher[row]) {
			own[bin] += passed + float64(tie(bin)*count)
			passed += count
		}
		comparable[row] += passed
		allComparable += float64(t.rows[row] * comparable[row])
		allRight += dot(t.cells[row], own)
	}
	value, pairs := allRight/allComparable, allComparable/2 // each pair was counted from both ends
	if pairs <= 0 {
		value = math.NaN()
	}
	return ratio{
		value:      value,
		slope:      func(row, bin int) float64 { return (right[row*bins+bin] - float64(value*comparable[row])) / pairs },
		belowSlope: func(row, _ int) float64 { return comparable[row] / pairs },
	}
}

func halfRight(int) float64 { return 0.5 }

// concordanceBy is the formula of the reference libraries, in which equal risks count half.
func concordanceBy(pair func(*table) (pairing, bool)) formula {
	return func(t *table) (float64, slope) {
		p, isSeen := pair(t)
		r := p.concordance(t, halfRight)
		if !isSeen {
			r.value = math.NaN()
		}
		return r.value, r.slope
	}
}

var auroc, cIndex = concordanceBy(byLabel), concordanceBy(byTime)

// encloseConcordance takes every pair within a bin that has room for two risks to be in the wrong order, and then in the right one.
func encloseConcordance(pair func(*table) (pairing, bool)) enclosure {
	return func(t *table) (ends Interval, _ bool) {
		p, _ := pair(t)
		for side := range ends {
			r := p.concordance(t, func(bin int) float64 {
				if t.isSingle(bin) {
					return 0.5
				}
				return float64(side)
			})
			ends[side] = r.fieller(t, 0)[side]
		}
		return ends, true
	}
}

// fieller returns the values θ from 0 to 1 for which the numerator less θ times the denominator is within z standard deviations of 0
// (Fieller, 1954). That is all of them if noise could account for the denominator. sampling is a variance to add to that of the noise.
func (r ratio) fieller(t *table, sampling float64) Interval {
	// With θ = value + d, the condition is a·d² + 2b·d − c ≤ 0.
	a := 1 - float64(z*z*t.noiseVariance(r.belowSlope))
	b := float64(z * z * t.noiseCovariance(r.slope, r.belowSlope))
	c := z * z * (t.noiseVariance(r.slope) + sampling)
	if !(a > 0) {
		return Interval{0, 1}
	}
	reach := root(square(b) + float64(a*c))
	return Interval{clip(r.value+(-b-reach)/a, 0), clip(r.value+(-b+reach)/a, 0)}
}
