package metrics

import (
	"math"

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

// samples are the counts as seen, and padded with four made-up records of which half are right.
type samples struct{ seen, padded *table }

func samplesOf(counts [][]uint64, bins *binning.Bins, pad func(*table)) samples {
	s := samples{tableOf(counts, bins), tableOf(counts, bins)}
	pad(s.padded)
	return s
}

// interval is the delta method on the padded counts: Agresti and Coull's adjustment, carried over from a
// proportion to any smooth figure. Without padding, a perfect score on ten records would claim certainty.
// It needs no resampling, so it is the same wherever it is computed. journal/metrics.md has its coverage.
func (m Metric) interval(value float64, padded *table) Interval {
	centre, slope := m.formula(padded)
	// No figure changes when every count is doubled, so the slopes have mean 0.
	var variance float64
	for i, row := range padded.cells {
		for j, count := range row {
			if count > 0 {
				s := slope(i, j)
				variance += count * s * s
			}
		}
	}
	reach := z * math.Sqrt(variance+padded.noiseVariance(slope))
	if math.IsNaN(reach) { // noise can take the counts where the slopes have no meaning
		return Interval{m.least, 1}
	}
	return Interval{min(max(centre-reach, m.least), value), max(min(centre+reach, 1), value)}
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
