package metrics

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// Version 1 left out the figures that it guessed to be far off, and gave some others no rank.

// With noise, the figures of a histogram are left out if it has over fewBins, and they leave more than mostUnordered of AUROC open.
// With fewer, the organiser chose coarse figures.
const fewBins, mostUnordered = 8, 0.15

// These are the reasons for which a figure is left out. Each follows "because".
const (
	badBins     = "its bins do not fit the model's risks on these records"
	tooFine     = "the model orders the patients more finely than the challenge's table can show"
	misplaced   = "its bins are too wide where one class has most of its records; a sample like the hospitals' records, with labels, gives bins that fit"
	tooRound    = "its misses are too small beside the steps of the challenge's table, or its bins, for the table to measure them"
	longTail    = "some predictions lie in a bin that is so long that their places in it could move it by over its limit; a larger sample gives bins that fit"
	wideBins    = "some predictions may lie in bins that are so wide that they could hide much of its error"
	ownRound    = "rounding to the bins that the team supplied could move it by over its limit"
	badGrid     = "too many of the events fall in one of the challenge's intervals of time, where their order is unknown"
	heapedTimes = "the times are heaped, as on visits, and the challenge's table is too small to show which are tied"
	earlyExits  = "the times are heaped, and over a tenth of the records are censored in the first interval of time, which can put such a figure off"
	strayed     = "some predictions lie so far beyond those that its bins were fitted to that their errors are unknown"
	unbounded   = "some predictions may lie in its lowest or its highest bin, which have no end, so their errors are unknown"
)

// fewEvents is the one such reason that more records would take away.
const fewEvents = "there are so few events that their unknown order within the challenge's intervals of time could move it"

// misfit says why no figure may rest on a table's bins, or is empty.
func (t *table) misfit() string {
	switch {
	case t.bins == nil:
	case t.bins.Unfitted:
		return noBins
	case t.target == nil && t.noise.variance > 0 && len(t.columns) > fewBins && unordered(t) > mostUnordered+swampedWithin*unorderedNoise(t):
		return badBins
	case t.target.GetEvent() == "":
	case len(t.columns) >= fewestForConcordance && len(t.target.Grid) >= fewestExtrapolated && sharingIntervals(t) > mostSharing+unorderedInTimeNoise(t):
		return badGrid
	case t.noise.variance > 0 && len(t.columns) > fewBins && unorderedInTime(t) > mostUnordered+swampedWithin*unorderedInTimeNoise(t):
		return badBins
	}
	return ""
}

// outdoes says why a model is finer than its table can show in a figure, or is empty.
func (m Metric) outdoes(t *table) string {
	switch {
	case m.source == survivalTable && len(t.columns) >= fewestForConcordance:
		return outdoesSurvival(t)
	case m.source >= numberTable && m.isTooRounded(t, 0):
		return tooRound
	case m.source == numberTable && m.isTooRounded(t, overstatedByOneBin(t)):
		return longTail
	}
	return ""
}

// couldFlatter says why an error of a number that rests on a team's own bins cannot rank, or is empty. With exact counts such a figure is
// still given. A score does not say who chose its bins, but those of package binning have spares, and are not wide.
func (m Metric) couldFlatter(t *table) string {
	switch {
	case m.source < numberTable || t.noise.variance > 0:
	case t.hasWideBins() || m.isDecidedByLongBins(t):
		return wideBins
	case len(t.columns) >= fewestWithSpares && t.spares() == 0 && m.isTooRounded(t, 0):
		return ownRound
	}
	return ""
}

// giveUnranked notes that a figure has no rank, and widens its interval to the worst case of every cell.
func (all *Metrics) giveUnranked(m *Metric, t *table, reason string) {
	all.markUnranked(m.Name, reason)
	value, ends := **m.field(all), all.Intervals[m.Name]
	below, above := m.worstOfNumber(t, value, true)
	all.Intervals[m.Name] = Interval{min(ends[0], m.clip(value-below)), max(ends[1], m.clip(value+above))}
	if !slices.Contains(all.Blurred, m.Name) {
		all.Blurred = append(all.Blurred, m.Name)
	}
}

// markUnranked does nothing if the reason is empty. Of two reasons, it keeps the one that takes the score's place away too.
func (all *Metrics) markUnranked(name, reason string) {
	if reason == "" || all.Unranked[name] == wideBins {
		return
	}
	lists.Put(&all.Unranked, name, reason)
}

// exactStanding is for exact counts. Only the error of a number can then be left out for a good model whatever its team does, as when a long tail
// runs past its bins. A model that ignores the patient must not be ranked above that one, even if the records happened to favour it.
func (m Metric) exactStanding(value float64, shares []share) Standing {
	if m.source < numberTable {
		return Clear
	}
	lead, luck := value, 0.0
	for _, s := range shares {
		t := s.values()
		blind := t.baselines()[m.plain()]
		lead -= s.weight * blind
		luck += s.weight * m.blindLuck(t, blind)
	}
	if math.Abs(lead) > luck && (lead < 0) == m.LowerIsBetter {
		return Clear
	}
	return Behind
}

// blindLuck returns the most by which random guesses could beat the best constant, whose figure is blind. It must be no more than that, since
// any team can bring about a score with no figure, and so take the ranks of those within it. It rests on the truths alone, so it reorders no board.
//
// Guesses that stray from the constant pay for it on average, so on n records they can mostly gain only a share of the order of 1/n.
func (m Metric) blindLuck(t *table, blind float64) (most float64) {
	n := max(t.total, 1)
	// An R² is at most the square of a correlation, which chance gives a deviation of 1/√n. With a long tail, one lucky guess can explain more.
	explained := min(max(beyondLuck*beyondLuck/n, min(t.shareOfFurthest(), 2*beyondLuck/math.Sqrt(n))), 1)
	switch m.plain() {
	case "r2":
		return explained
	case "rmse":
		return blind * (1 - root(1-explained))
	}
	// For an MAE, try guessing each value of the grid in place of the median, for the share of the records that could gain the most.
	median := t.truth(quantile(t.rows, 0.5))
	for guess := range t.rows {
		var cost, squares float64
		for row, records := range t.rows {
			more := math.Abs(t.truth(guess)-t.truth(row)) - math.Abs(median-t.truth(row))
			cost, squares = cost+float64(records*more)/n, squares+float64(records*square(more))/n
		}
		gain := beyondLuck * root((squares-square(cost))/n) // for all of the records; for a share, it goes with the root
		if gain < 2*cost {
			most = max(most, square(gain)/(4*cost))
		} else {
			most = max(most, gain-cost)
		}
	}
	return min(most, beyondLuck*blind/math.Sqrt(n)) // as for tossing a coin between two equal groups
}

// shareOfFurthest returns the greatest share of a number's variance that one record has.
func (t *table) shareOfFurthest() (most float64) {
	spread, slope := variance(t)
	for row, records := range t.rows {
		if records > 0 && spread > 0 {
			most = max(most, slope(row, 0)/spread+1/t.total)
		}
	}
	return most
}
