package metrics

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// Rounding to the table adds an error of its own to a number's, which is a large share of a very good model's. Nothing is subtracted
// for that, since a team could then gain by claiming wide bins. This file estimates it, so that such a figure can be left out.

// A roundingLimit is the greatest estimate, as a share of the figure, at which an MAE or an RMSE is given.
// That of an MAE is up to twice what ordinary misses lose, since a table cannot show how many are next to nothing.
// The estimate allows for so many standard deviations of chance, on no fewer records than fewest.
type roundingLimit struct{ mae, rmse, deviations, fewest float64 }

// plainLimit keeps an error within 2%, as journal/bugs/W173-an-error-on-few-records.md measures.
// clippedLimit keeps it within about a tenth, which is also what noise may do to it.
var plainLimit, clippedLimit = roundingLimit{0.018, 0.018, 3.25, 1}, roundingLimit{0.25, 0.12, 1.75, 100}

// fewestForErrors is the number of bins from which errors are held to those limits. With fewer, the organiser has chosen coarse ones.
const fewestForErrors = 16

// isTooRounded reports whether rounding could put an error of a number past its limit, if the mean square may also be too high by overstated.
func (m Metric) isTooRounded(t *table, overstated float64) bool {
	limit := plainLimit
	if m.source == clippedTable {
		limit = clippedLimit
	}
	if len(t.columns) < fewestForErrors {
		return false
	}
	byRow, byBin := t.roundings()
	squares, _ := meanLoss(square)(t)
	added, _ := t.mean(func(row, bin int) float64 { return byRow[row] + byBin[bin] })
	// The records' own roundings also fail to cancel, by chance.
	byChance := func(variance float64) float64 { return limit.deviations * root(variance/max(t.total, limit.fewest)) }
	first, last := t.spares(), len(t.columns)-1-t.spares() // the spare bins have a rule of their own
	inSquares, _ := t.mean(func(row, bin int) float64 {
		return one(first <= bin && bin <= last) * 4 * square(t.risk(bin)-t.truth(row)) * (byRow[row] + byBin[bin])
	})
	offsets := t.offsets()
	offCentre := func(lossSlope func(miss float64) float64) float64 {
		shift, _ := t.mean(func(row, bin int) float64 { return float64(lossSlope(t.risk(bin)-t.truth(row)) * offsets[row]) })
		return shift
	}
	// What rounding adds can only make up for a shift that takes some away.
	net := func(added, shift float64) float64 { return max(added+max(shift, 0), -shift-added) }
	toSquares := math.Hypot(net(added+overstated, 2*offCentre(signed)), math.Hypot(byChance(inSquares), 2*t.shiftByHeaps(signed, byRow)))
	switch m.plain() {
	case "mae":
		seen, _ := meanLoss(math.Abs)(t)
		sign := func(miss float64) float64 { return one(miss > 0) - one(miss < 0) }
		return math.Hypot(net(addedToMAE(t), offCentre(sign)), math.Hypot(byChance(added), t.shiftByHeaps(sign, byRow))) > limit.mae*seen
	case "rmse":
		return toSquares > 2*limit.rmse*squares
	case "r2": // which is a share of the truth's variance, however small the error is
		spread, _ := variance(t)
		return toSquares > 2*limit.rmse*max(squares, spread/4)
	}
	return false
}

// shiftByHeaps is the standard deviation of what heaped truths do to a mean loss with this slope. Those on one value are all rounded
// the same way, which no number of records averages out, and a small table has no row for each such value.
func (t *table) shiftByHeaps(lossSlope func(miss float64) float64, byRow []float64) float64 {
	var variance float64
	for row := 0; row < len(t.rows) && t.target.Heaped; row++ {
		var slope float64
		for bin, count := range t.cells[row] {
			slope += float64(count * lossSlope(t.risk(bin)-t.truth(row)))
		}
		variance += float64(square(slope/max(t.total, 1)) * byRow[row])
	}
	return root(variance)
}

// overstatedByOneBin returns the most that any one bin's value could add to the mean squared error, if its predictions in fact lie as near to its mean truth as
// they can. That is for a long tail which the sample hardly showed: a few records then lie in a long bin, or a spare one, whose value is only a guess.
// It is 0 if that is under half of the limit, since chance and an ordinary model's own bias give as much.
func overstatedByOneBin(t *table) (most float64) {
	for bin, records := range t.columns {
		if records <= 0 || t.spares() == 0 {
			continue
		}
		var truth float64
		for row := range t.rows {
			truth += float64(t.cells[row][bin]*t.truth(row)) / records
		}
		low, high := t.predictionRange(bin)
		share := records / max(t.total, 100) // on a handful of records, the allowance for chance covers this
		most = max(most, share*(square(t.risk(bin)-truth)-square(max(low-truth, truth-high, 0))))
	}
	squares, _ := meanLoss(square)(t)
	return one(most > plainLimit.rmse*squares) * most
}

// offsets returns how far the middle of each row's truths lies above its value. One that is half way between two rows always goes to the lower.
func (t *table) offsets() []float64 {
	offsets := make([]float64, len(t.rows))
	for row := range offsets {
		low, high := t.writtenRange(row)
		elsewhere := func(truth float64) float64 {
			if step := t.target.Resolution; step > 0 { // as a record's decimals are read, since the last bit decides where a half goes
				truth = math.Round(truth/float64(step)) * shortest(step)
			}
			nearest, inside := target.Nearest(t.target.Grid, float32(truth))
			return one(inside && nearest != row) * float64(t.target.Resolution)
		}
		offsets[row] = (low+elsewhere(low)+high-elsewhere(high))/2 - t.truth(row)
	}
	return offsets
}

// addedToMAE estimates what rounding adds to the mean absolute error, which it does only where it can change a miss's sign.
//
// If the misses are spread evenly about 0, rounding twice as coarsely adds four times as much. If it adds less, many misses are
// next to nothing, and those gain the most. A bin that is one of the rows adds nothing on average, as package binning explains,
// unless the truths or the predictions are heaped there.
func addedToMAE(t *table) float64 {
	byRow, byBin := t.roundings()
	isRow, heaps := make([]bool, len(t.columns)), 0.0
	for bin := range isRow {
		row, _ := slices.BinarySearch(t.target.Grid, t.bins.Risks[bin])
		isRow[bin] = t.isRow(bin, row)
		if isRow[bin] {
			heap := min(max(standsOut(t.rows, row, t.writtenRange), standsOut(t.columns, bin, t.predictionRange)), t.cells[row][bin])
			heaps += float64(square(heap/t.total) * byRow[row])
		}
	}
	coarser := func(times float64) float64 {
		added, _ := t.mean(func(row, bin int) float64 {
			reach := times * root(3*(byRow[row]+byBin[bin]))
			return one(!isRow[bin]) * square(max(reach-math.Abs(t.risk(bin)-t.truth(row)), 0)) / max(2*reach, math.SmallestNonzeroFloat32)
		})
		return added
	}
	twice := coarser(2)
	return math.Hypot(float64(0.3*twice)+float64(0.45*max(float64(4*twice)-coarser(4), 0)), 2*root(heaps)) // a heap can go either way
}

// standsOut returns how far a count is from what its two neighbours suggest, given the range of each.
func standsOut(counts []float64, i int, span func(int) (low, high float64)) float64 {
	width := func(i int) float64 { low, high := span(i); return high - low }
	return math.Abs(counts[i] - width(i)*(counts[i-1]+counts[i+1])/(width(i-1)+width(i+1)))
}
