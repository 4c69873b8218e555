package figures

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// Counts are one table of a score, of any kind, indexed first by the truth.
type Counts struct {
	target.Table
	Bins *Bins
	// A class has a matrix, a risk has both, and a time or a number has only a histogram.
	Matrix, Histogram [][]uint64
	// Signed is set if the counts have noise. Every figure then comes from it.
	Signed *Noisy
}

// samples returns the counts from which the table's figures are computed.
func (c Counts) samples() map[source]samples {
	if !c.HasClasses() {
		seen := c.values()
		s := samples{seen, seen}
		from, pad := survivalTable, padSurvival
		if c.Kind == target.Number {
			from, pad = numberTable, padNumber
		}
		if c.Signed == nil {
			s.padded = c.values()
			pad(s.padded)
		}
		switch {
		case c.Clipped:
			return map[source]samples{clippedTable: s}
		case from == numberTable && seen.spares() == 0 && seen.mayHoldWild(): // bins that the team supplied still give what they can
			return map[source]samples{numberTable: s, clippedTable: s}
		}
		return map[source]samples{from: s}
	}
	var from map[source]samples
	if c.Signed != nil {
		from = c.Signed.samples(c.Bins)
	} else {
		from = exactSamples(c.Matrix, c.Histogram, c.Bins)
	}
	if c.AgainstRest { // the target's own matrix says which class is predicted
		return map[source]samples{riskHistogram: from[riskHistogram]}
	}
	return from
}

// values returns the table of a time or a number.
func (c Counts) values() (t *table) {
	if c.Signed != nil {
		t = c.Signed.table(c.Signed.Histogram, c.Bins)
	} else {
		t = tableOf(c.Histogram, c.Bins)
	}
	t.target = c.Target
	return t
}

// Survival returns the Kaplan-Meier curves of a time to an event, from the lowest predicted risk to the highest, and otherwise nil.
func (c Counts) Survival() (curves []SurvivalCurve) {
	if c.Kind != target.Survival || c.Bins.Unfitted {
		return nil
	}
	t := c.values()
	groups := t.groups(riskGroups)
	for i, g := range groups {
		if curve := survivalCurve(t, g.from, g.to); len(curve.Points) > 0 {
			curve.Risk = riskWords[len(groups)][i]
			curves = append(curves, curve)
		}
	}
	return curves
}

// Observed returns what was observed of a number, by rising prediction, and otherwise nil.
func (c Counts) Observed() (points []ObservedPoint) {
	if c.Kind != target.Number || c.Bins.Unfitted {
		return nil
	}
	t := c.values()
	for _, g := range t.groups(predictionGroups) {
		if p, ok := observedPoint(t, g.from, g.to); ok {
			points = append(points, p)
		}
	}
	return points
}

// A group is the bins from one up to, but not including, another.
type group struct{ from, to int }

// groups divides the bins into up to n groups with about as many records in each. A bin goes where its middle record would.
func (t *table) groups(n int) (groups []group) {
	var passed float64
	last := -1
	for bin, count := range t.columns {
		if place := int((passed + count/2) * float64(n) / max(t.total, 1)); bin == 0 || (count > 0 && place > last && last < n-1) {
			groups, last = append(groups, group{from: bin}), max(place, 0)
		}
		groups[len(groups)-1].to = bin + 1
		passed += count
	}
	return groups
}

// Baseline returns the named figure of a model that ignores the patient, or nil if it has no such value. That model always
// predicts the commonest class, with the prevalence as its risk, or else the median or the mean, whichever does better.
func (c Counts) Baseline(name string) *float64 {
	t := c.truths()
	if figure, found := t.baselines()[name]; found && t.noise.variance > 0 && t.target == nil {
		if _, deviation := c.bestBlind(name); deviation > min(MostNoise, mostNoiseShare*figure) {
			return nil
		}
	}
	return lookUp(t.baselines(), strings.TrimPrefix(name, clippedPrefix))
}

// truths returns a table whose rows hold the records of each truth.
func (c Counts) truths() *table {
	switch {
	case !c.HasClasses():
		return c.values()
	case c.Signed != nil:
		matrix, _ := c.Signed.tables(c.Bins)
		return matrix
	}
	return tableOf(c.Matrix, nil)
}

// baselines returns each [Counts.Baseline] by name. They follow from the sums of the rows alone.
func (t *table) baselines() map[string]float64 {
	switch {
	case t.target.GetEvent() != "":
		return map[string]float64{"c_index": 0.5}
	case t.total <= 0:
		return nil
	case t.target != nil:
		median := t.truth(quantile(t.rows, 0.5))
		var mean, deviation, spread float64
		for row, records := range t.rows {
			mean += float64(records*t.truth(row)) / t.total
			deviation += float64(records*math.Abs(t.truth(row)-median)) / t.total
		}
		for row, records := range t.rows {
			spread += float64(records*square(t.truth(row)-mean)) / t.total
		}
		return map[string]float64{"mae": max(deviation, 0), "rmse": root(spread), "r2": 0}
	}
	var classes float64 // that count in a mean
	for _, records := range t.rows {
		classes += one(records > 0 || t.noise.variance > 0)
	}
	share, prevalence := clip(slices.Max(t.rows)/t.total, 0), clip(t.rows[len(t.rows)-1]/t.total, 0)
	return map[string]float64{
		"accuracy": share, "balanced_accuracy": 1 / classes, "macro_f1": 2 * share / (1 + share) / classes, "mcc": 0, "kappa": 0,
		"auroc": 0.5, "average_precision": prevalence, "brier": prevalence * (1 - prevalence),
	}
}

func lookUp(figures map[string]float64, name string) *float64 {
	if figure, found := figures[name]; found {
		return defined(figure)
	}
	return nil
}

// shortest widens a value of a grid to the decimal that stands for it, so that 0.1 is not shown as 0.10000000149.
func shortest(value float32) float64 {
	wide, _ := strconv.ParseFloat(strconv.FormatFloat(float64(value), 'g', -1, 32), 64)
	return wide
}
