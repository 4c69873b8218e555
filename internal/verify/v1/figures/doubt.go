package figures

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
)

const (
	// MostNoise is the greatest standard deviation that noise may give a figure which is shown.
	// mostNoiseShare is the same for an error, whose scale depends on the records, as a share of that scale.
	MostNoise, mostNoiseShare = 0.04, 0.1
	// With noise, the figures of a histogram are left out if it has over fewBins, and they leave more than mostUnordered of AUROC open.
	// With fewer, the organiser chose coarse figures.
	fewBins, mostUnordered = 8, 0.15
	// beyondLuck is the lead, in standard deviations of noise, that the best of a board's 180,000 tries has about one time in twenty.
	beyondLuck = 5
)

// These are the reasons for which a figure is left out. Each follows "because".
const (
	tooNoisy    = "noise could put it far off"
	noBins      = "the submission brought no bins"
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

// FewEvents is the one such reason that more records would take away.
const FewEvents = "there are so few events that their unknown order within the challenge's intervals of time could move it"

// A doubt is the standard deviation that noise gives a figure, and the greatest at which the figure is shown.
// pooled is the part of it that only ever lowers the figure.
type doubt struct{ deviation, tolerated, pooled float64 }

// doubtOf takes a formula's value and slope on a table with noise.
func (m Metric) doubtOf(t *table, value float64, slope slope) doubt {
	if slope == nil {
		return doubt{deviation: calibrationFloor(t), tolerated: MostNoise}
	}
	d := doubt{deviation: m.deviation(t, value, slope), tolerated: MostNoise}
	switch m.plain() {
	case "mcc": // its slopes mean little while few records can be seen to be flagged
		d.tolerated = min(d.tolerated, d.deviation*secondClearest(t.columns, t.noiseInColumn)/swampedWithin)
	case "average_precision":
		d.pooled = hiddenByPooling(t, 0)
		d.deviation = math.Hypot(d.deviation, d.pooled)
	case "brier", "mae", "rmse":
		d.tolerated = mostNoiseShare * max(m.finish(value), t.baselines()[m.plain()])
	case "mean_error":
		d.tolerated = mostNoiseShare * max(math.Abs(value), t.baselines()["rmse"])
	case "r2":
		d.tolerated = max(d.tolerated, mostNoiseShare*(1-value))
	}
	return d
}

// secondClearest returns by how many standard deviations of noise the second clearest of these sums is above 0.
func secondClearest(sums []float64, noiseIn func(int) float64) float64 {
	clarity := make([]float64, len(sums))
	for i, sum := range sums {
		clarity[i] = sum / noiseIn(i)
	}
	return secondLargest(clarity)
}

// withhold leaves a figure out if it is in too much doubt. A figure near that limit is shown only when noise happened to make
// it look surer, and such noise tends to have moved it too. So from half of the limit on, its interval widens by up to four fifths.
func (all *Metrics) withhold(m *Metric, d doubt) {
	if d.deviation == 0 && d.tolerated >= 0 {
		return
	}
	if !(d.deviation <= d.tolerated) {
		all.leaveOut(m, tooNoisy)
		return
	}
	if ends, found := all.Intervals[m.Name]; found {
		more := z * d.deviation * (nearLimit(d.deviation, d.tolerated) - 1)
		all.Intervals[m.Name] = Interval{m.clip(ends[0] - more), m.clip(ends[1] + more)}
	}
}

// nearLimit is the factor by which such an interval's allowance for noise grows.
func nearLimit(deviation, tolerated float64) float64 {
	return 1 + 0.8*max(2*deviation/tolerated-1, 0)
}

func (all *Metrics) leaveOut(m *Metric, reason string) {
	if all.LeftOut == nil {
		all.LeftOut = map[string]string{}
	}
	all.LeftOut[m.Name], *m.field(all) = reason, nil
	delete(all.Intervals, m.Name)
	delete(all.BinsCouldHide, m.Name)
	delete(all.Unranked, m.Name)
	all.Blurred = slices.DeleteFunc(all.Blurred, func(name string) bool { return name == m.Name })
	if m.Name == "calibration_error" {
		all.CalibrationFloor = nil
	}
}

// misfit says why no figure may rest on a table's bins, or is empty.
func (t *table) misfit() string {
	switch {
	case t.bins == nil:
	case t.bins.Unfitted:
		return noBins
	case t.target == nil && t.noise.variance > 0 && len(t.columns) > fewBins && unordered(t) > mostUnordered+swampedWithin*unorderedNoise(t):
		return badBins
	case t.target.GetEvent() == "":
	case len(t.columns) >= FewestForConcordance && len(t.target.Grid) >= fewestExtrapolated && sharingIntervals(t) > mostSharing+unorderedInTimeNoise(t):
		return badGrid
	case t.noise.variance > 0 && len(t.columns) > fewBins && unorderedInTime(t) > mostUnordered+swampedWithin*unorderedInTimeNoise(t):
		return badBins
	}
	return ""
}

// outdoes says why a model is finer than its table can show in a figure, or is empty.
func (m Metric) outdoes(t *table) string {
	switch {
	case m.source == survivalTable && len(t.columns) >= FewestForConcordance:
		return outdoesSurvival(t)
	case m.source >= numberTable && m.isTooRounded(t, 0):
		return tooRound
	case m.source == numberTable && m.isTooRounded(t, overstatedByOneBin(t)):
		return longTail
	}
	return ""
}

// markTooFine notes a figure that [Metrics.withheld] is to leave out for this reason, unless that is empty.
func (all *Metrics) markTooFine(name, reason string) {
	if reason == "" {
		return
	}
	if all.tooFine == nil {
		all.tooFine = map[string]string{}
	}
	all.tooFine[name] = reason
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
	if all.Unranked == nil {
		all.Unranked = map[string]string{}
	}
	all.Unranked[name] = reason
}

// Merit returns the figure by which a board lists a score, or nil if it comes last. That is the named one, or else, if the model is finer than
// its table, the table's own. It mostly understates such a model, which must still not be listed below those that it beats even so.
// Wide bins earn no place, since they can make a poor model look perfect.
func (all *Metrics) Merit(name string) *float64 {
	if all.Unranked[name] == wideBins {
		return nil
	}
	return cmp.Or(all.Named(name), lookUp(all.understated, name))
}

// Standing returns that of the named figure of the whole, which has this value.
func (tables Tables) Standing(name string, value *float64) metrics.Standing {
	m := Find(name)
	if m == nil || value == nil {
		return metrics.Unclear
	}
	shares := tables.shares(m)
	if shares[0].Signed == nil {
		return m.exactStanding(*value, shares)
	}
	lead, variance := *value, 0.0
	for _, s := range shares {
		blind, deviation := s.bestBlind(name)
		lead -= s.weight * blind
		variance += square(s.weight * (s.doubts[name].deviation + deviation)) // the two share their noise, in any way
	}
	switch {
	case !(math.Abs(lead) > beyondLuck*math.Sqrt(variance)):
		return metrics.Unclear
	case (lead < 0) == m.LowerIsBetter:
		return metrics.Clear
	}
	return metrics.Behind
}

// exactStanding is for exact counts. Only the error of a number can then be left out for a good model whatever its team does, as when a long tail
// runs past its bins. A model that ignores the patient must not be ranked above that one, even if the records happened to favour it.
func (m Metric) exactStanding(value float64, shares []share) metrics.Standing {
	if m.source < numberTable {
		return metrics.Clear
	}
	lead, luck := value, 0.0
	for _, s := range shares {
		t := s.values()
		blind := t.baselines()[m.plain()]
		lead -= s.weight * blind
		luck += s.weight * m.blindLuck(t, blind)
	}
	if math.Abs(lead) > luck && (lead < 0) == m.LowerIsBetter {
		return metrics.Clear
	}
	return metrics.Behind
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

// bestBlind returns the best figure that a model can get by ignoring the patient, and the standard deviation of its noise.
func (c Counts) bestBlind(name string) (figure, deviation float64) {
	t := c.truths()
	blind := func() float64 {
		switch name { // by flagging everyone, and by guessing each class as often as it occurs
		case "f1":
			return 2 * t.rows[1] / (t.total + t.rows[1])
		case "macro_f1":
			return 1 / float64(len(t.rows))
		}
		return t.baselines()[strings.TrimPrefix(name, clippedPrefix)]
	}
	figure = blind()
	slopes := make([]float64, len(t.rows))
	for row := range slopes {
		t.add(row, 0, 1)
		slopes[row] = blind() - figure
		t.add(row, 0, -1)
	}
	return figure, math.Sqrt(t.noiseVariance(func(row, _ int) float64 { return slopes[row] }))
}
