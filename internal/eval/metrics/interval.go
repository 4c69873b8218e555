package metrics

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
)

// z is the normal quantile for 95%.
const z = 1.959963984540054

// Interval is the low and the high end of a 95% confidence interval.
//
// It treats the records as independent draws from these hospitals' patients, and includes any noise. It says nothing of other
// hospitals, and does not allow for a team having picked the best of many tries on the same records.
type Interval [2]float64

// Deviation returns the standard deviation that an interval of this width stands for.
func (i Interval) Deviation() float64 { return (i[1] - i[0]) / (2 * z) }

// holding returns the least interval that holds both.
func (i Interval) holding(other Interval) Interval {
	return Interval{min(i[0], other[0]), max(i[1], other[1])}
}

// samples are the counts as seen, and padded with four made-up records of which half are right.
type samples struct{ seen, padded *table }

func samplesOf(counts [][]uint64, bins *binning.Bins, pad func(*table)) samples {
	s := samples{tableOf(counts, bins), tableOf(counts, bins)}
	pad(s.padded)
	return s
}

// interval is the delta method on the padded counts: Agresti and Coull's adjustment, carried over from a
// proportion to any smooth figure. Without padding, a perfect score on ten records would claim certainty.
// It needs no resampling, so it is the same wherever it is computed. journal/2027-01-04-metrics.md has its coverage.
// A concordance with noise has Fieller's interval, since its denominator has noise too.
func (m Metric) interval(value float64, s samples) Interval {
	if m.pair != nil && s.seen.noise.variance > 0 {
		p, _ := m.pair(s.seen)
		r := p.concordance(s.seen, halfRight)
		r.value = value // noise can take it out of its range, and its interval would then shrink to the range's end
		return r.fieller(s.seen, s.seen.samplingVariance(r.slope))
	}
	if m.unbounded { // a made-up record at a far end would pull a slope well away
		s.padded = s.seen
	}
	centre, reach, lean := m.spread(s.padded)
	low, high := centre-reach, centre+reach
	if s.seen.noise.variance > 0 && !m.HasUnit {
		// Noise can take a figure far out of its range, and its interval would then shrink to the range's end.
		low, high = min(low, value-reach), max(high, value+reach)
	}
	if m.Name == "mcc" && s.seen.noise.variance == 0 {
		// It is defined only if chance brought a record of each kind, and one such record can take it anywhere.
		more := max(0.6/min(secondLargest(s.seen.rows), secondLargest(s.seen.columns))-0.06, 0)
		low, high = low-more, high+more
	}
	// A few long stays make most of a squared error, and a test set that lacks them understates both it and its variance. So the
	// interval of a number leans towards the long tail (Johnson, 1978), and keeps the plain interval's end on the other side.
	if m.source >= numberTable {
		seen, seenReach, _ := m.spread(s.seen)
		low, high = min(low+lean, seen-seenReach), max(high+lean, seen+seenReach)
	}
	if math.IsNaN(high - low) { // noise can take the counts where the slopes have no meaning
		return Interval{m.least, m.clip(math.Inf(1))}
	}
	return Interval{min(m.finish(low), value), max(m.finish(high), value)}
}

func secondLargest(sums []float64) float64 { return slices.Sorted(slices.Values(sums))[len(sums)-2] }

// spread returns what the formula gives on a table, half the width of its normal interval, and the shift that allows for its skew.
func (m Metric) spread(t *table) (centre, reach, lean float64) {
	centre, slope := m.formula(t)
	variance, skew := t.moments(slope)
	variance += t.noiseVariance(slope)
	if variance > 0 {
		lean = skew / variance * (2*z*z + 1) / 6
	}
	return centre, z * math.Sqrt(variance), lean
}

// moments returns the sums of the squares and of the cubes of the records' slopes.
func (t *table) moments(slope slope) (squares, cubes float64) {
	if t.method.inOldOrder {
		return t.momentsFromLeft(slope)
	}
	return t.samplingVariance(slope), t.overRecords(slope, func(s float64) float64 { return s * s * s })
}

// samplingVariance is that of a figure with these slopes. No figure changes when every count is doubled, so they have mean 0.
func (t *table) samplingVariance(slope slope) float64 { return t.overRecords(slope, square) }

// overRecords adds up a function of each record's slope.
func (t *table) overRecords(slope slope, of func(float64) float64) (sum float64) {
	for i, row := range t.cells {
		for j, count := range row {
			if count > 0 {
				sum += float64(count * of(slope(i, j)))
			}
		}
	}
	return sum
}

// padMatrix deals the records evenly over the classes that occur, and over two at least.
func padMatrix(t *table) {
	var actual, occurring []int
	for c := range t.rows {
		if t.rows[c] > 0 {
			actual = append(actual, c)
		}
		if t.rows[c]+t.columns[c] > 0 {
			occurring = append(occurring, c)
		}
	}
	if len(occurring) == 1 {
		occurring = append(occurring, (occurring[0]+1)%len(t.rows))
	}
	if len(actual) == 1 {
		actual = occurring
	}
	for _, i := range actual {
		for _, j := range occurring {
			share := 2 / float64(len(actual))
			if i != j {
				share /= float64(len(occurring) - 1)
			}
			t.add(i, j, share)
		}
	}
}

// padHistogram gives each class a record at either end.
func padHistogram(t *table) {
	for label := range t.rows {
		t.add(label, 0, 1)
		t.add(label, len(t.columns)-1, 1)
	}
}

// wilson is the interval of a plain proportion.
func wilson(part, whole float64) Interval {
	centre := (part + z*z/2) / (whole + z*z)
	reach := z * math.Sqrt(part*(whole-part)/whole+z*z/4) / (whole + z*z)
	return Interval{max(centre-reach, 0), min(centre+reach, 1)}
}
