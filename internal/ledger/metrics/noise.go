package metrics

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
)

// swampedWithin is how many standard deviations of noise a number of records must exceed to be divided by.
const swampedWithin = 2

// Noisy is the counts of a score with noise, indexed first by true class. They may be negative.
//
// Figures are computed from them as they are, and only the results are clipped to their ranges:
// clipping the counts at 0 would add records to every empty cell, and so bias every figure.
type Noisy struct {
	Matrix [][]int64 `json:"matrix"`
	// Histogram, if there is one, is what the noise was added to, and the matrix is sums of it.
	Histogram [][]int64 `json:"histogram,omitempty"`
	// Sigma is the standard deviation of the noise in each count that it was added to.
	Sigma float64 `json:"sigma"`
	// Records is their true number where that is public, as it is for a whole score, and otherwise 0.
	Records uint64 `json:"records,omitempty"`
}

// noise describes that in a table's cells. The zero value is for exact counts.
type noise struct {
	variance float64   // of one draw
	draws    []float64 // by column, how many independent draws a cell holds
	centred  bool      // the draws' mean has been taken off each, so they add up to 0
}

// ComputeNoisy is [Compute] for counts with noise. The intervals include it.
func ComputeNoisy(n Noisy, bins *binning.Bins) (Metrics, error) {
	if err := checkShapes(n.Matrix, n.Histogram, bins); err != nil {
		return Metrics{}, err
	}
	// Noise is wider than what padding would add to an interval, so there is none.
	matrix, histogram := n.tables(bins)
	m := compute(samples{matrix, matrix}, samples{histogram, histogram})
	if histogram != nil {
		m.CalibrationFloor = defined(calibrationFloor(histogram))
	}
	return m, nil
}

// Curves is [CurvesOf] for counts with noise.
func (n Noisy) Curves(bins *binning.Bins) *Curves {
	if !isHistogram(n.Histogram, bins) {
		return nil
	}
	_, histogram := n.tables(bins)
	return curvesOf(histogram)
}

// tables returns the best linear estimate of the true counts. Where the number of records is public,
// the amount by which the counts miss it is noise, and an equal part of it comes off each.
func (n Noisy) tables(bins *binning.Bins) (matrix, histogram *table) {
	noised := n.Matrix
	if len(n.Histogram) > 0 {
		noised = n.Histogram
	}
	t := tableOf(noised, bins)
	t.noise = noise{variance: n.Sigma * n.Sigma, draws: make([]float64, len(t.columns)), centred: n.Records > 0}
	excess := (t.total - float64(n.Records)) / float64(len(t.rows)*len(t.columns))
	for j := range t.columns {
		t.noise.draws[j] = 1
		for i := 0; t.noise.centred && i < len(t.rows); i++ {
			t.add(i, j, -excess)
		}
	}
	if len(n.Histogram) == 0 {
		return t, nil
	}
	matrix = tableOf([][]int64{{0, 0}, {0, 0}}, nil)
	matrix.noise = noise{t.noise.variance, make([]float64, 2), t.noise.centred}
	for bin := range t.columns {
		matrix.noise.draws[bins.Class(bin)]++
		for label := range 2 {
			matrix.add(label, bins.Class(bin), t.cells[label][bin])
		}
	}
	return matrix, t
}

// noiseVariance returns what noise adds to the variance of a figure with these slopes.
func (t *table) noiseVariance(slope slope) float64 {
	var draws, sum, squares float64
	for j, n := range t.noise.draws {
		for i := range t.rows {
			s := slope(i, j)
			draws, sum, squares = draws+n, sum+float64(n*s), squares+float64(n*s*s)
		}
	}
	if t.noise.centred {
		squares -= sum * sum / draws
	}
	return float64(t.noise.variance * max(squares, 0))
}

// divisor returns a number of records that is the sum of so many draws of noise, or NaN if it
// cannot be told from 0. A figure that divides by it is then undefined, as it is with no records.
func (t *table) divisor(records, draws float64) float64 {
	if records <= swampedWithin*math.Sqrt(t.noise.variance*draws) {
		return math.NaN()
	}
	return records
}

// These are the divisors for all the records, for a true class, for a predicted one, and for the last two together.
func (t *table) inAll() float64 {
	if t.noise.centred {
		return t.total
	}
	return t.divisor(t.total, t.draws())
}
func (t *table) inRow(i int) float64    { return t.divisor(t.rows[i], t.drawsInRow()) }
func (t *table) inColumn(j int) float64 { return t.divisor(t.columns[j], t.drawsInColumn(j)) }

func (t *table) inRowAndColumn(c int) float64 {
	return t.divisor(t.rows[c]+t.columns[c], t.drawsInRow()+t.drawsInColumn(c))
}

func (t *table) draws() float64 { return t.drawsInRow() * float64(len(t.rows)) }

func (t *table) drawsInRow() (draws float64) {
	for _, n := range t.noise.draws {
		draws += n
	}
	return draws
}

func (t *table) drawsInColumn(j int) float64 {
	if t.noise.draws == nil {
		return 0
	}
	return t.noise.draws[j] * float64(len(t.rows))
}

// calibrationFloor is the calibration error that noise alone gives a perfectly calibrated model, on average.
func calibrationFloor(t *table) float64 {
	var sum float64
	for _, band := range t.bands(1) {
		sum += math.Sqrt(2 / math.Pi * t.noise.variance * band.gapDraws)
	}
	return sum / t.total
}

// NoiseError returns the standard deviation that noise alone gives the named figure, or nil if that is undefined.
// Given the true counts that a challenge expects, it forecasts the error.
func (n Noisy) NoiseError(name string, bins *binning.Bins) *float64 {
	t, histogram := n.tables(bins)
	metric := Find(name)
	if metric.source == riskHistogram {
		t = histogram
	}
	value, slope := metric.formula(t)
	if math.IsNaN(value) || slope == nil {
		return nil
	}
	return defined(math.Sqrt(t.noiseVariance(slope)))
}

func clip(value, least float64) float64 { return min(max(value, least), 1) }
