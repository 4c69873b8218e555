package metrics

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// Counts are one table of a score, of any kind, indexed first by the truth.
type Counts struct {
	target.Table
	Bins *binning.Bins
	// A class has a matrix, a risk has both, and a time or a number has only a histogram.
	Matrix, Histogram [][]uint64
	// Errors is the one row of a number's table of errors, if it has one.
	Errors []uint64
	// Totals are a region's, if they are exact. Its histogram has only the number of records.
	// A loss over classes has one too, and then spread bounds the standard deviation of a record's.
	Totals []Sum
	spread *float64
	// unfitted means that such a loss rests on bins that were waived.
	unfitted bool
	// Signed is set if the counts have noise. Every figure then comes from it.
	Signed *Noisy
	Method Method
}

// Split divides a score's decrypted counts into its tables: first for all the records, and then for each subgroup.
// The layout must have the submission's bins. A table of errors goes with that of its number.
func Split(l counts.Layout, decrypted []uint64) (all [][]Counts, _ error) {
	parts, err := l.Split(decrypted)
	for _, tables := range parts {
		var own []Counts
		for t, part := range tables {
			table := l.Tables[t]
			switch first := slices.IndexFunc(own, func(c Counts) bool { return c.Of == table.Of }); {
			case table.Kind == target.Error:
				own[first].Errors = part.Histogram[0]
			case table.IsLow:
				own[first].addDigits(tables[t-1].Histogram, part.Histogram)
				own[first].unfitted = lacksBins(l)
			case table.Kind != target.Digit:
				own = append(own, Counts{Table: table, Bins: l.Binning[t], Matrix: part.Matrix, Histogram: part.Histogram, Totals: exactSums(table, part.Totals)})
			}
		}
		all = append(all, own)
	}
	return all, err
}

// SplitNoisy is [Split] for counts that have noise of this width from so many hospitals, over so many records in all.
func SplitNoisy(l counts.Layout, signed []int64, width privacy.Width, hospitals int, records uint64, method Method) (all [][]Counts, _ error) {
	parts, err := l.SplitNoisy(signed)
	if err != nil {
		return nil, err
	}
	for _, tables := range parts {
		var own []Counts
		for t, part := range tables {
			own = append(own, Counts{
				Table: l.Tables[t], Bins: l.Binning[t], unfitted: lacksBins(l), Matrix: atLeastZero(part.Matrix), Histogram: atLeastZero(part.Histogram),
				Signed: &Noisy{
					Matrix: part.Matrix, Histogram: part.Histogram, Sigma: width.Sigma(hospitals), AllowedSigma: method.AllowedSigma(width, hospitals),
					Records: records, Withdrawable: min(l.Withdrawals*uint64(hospitals), records),
				},
				Method: method,
			})
		}
		all, records = append(all, own), 0 // a subgroup's size is not public
	}
	widths := l.SumWidths(width)
	for i, sum := range l.Sums() {
		first := slices.IndexFunc(l.Tables, func(t target.Table) bool { return t.Of == l.Tables[sum.Table].Of })
		if l.Tables[sum.Table].Kind == target.Region {
			first = sum.Table
		}
		own := all[sum.Part][first].Signed
		read := method.sum(sum.Figure, signed[len(signed)-len(widths)+i], widths[i], hospitals)
		if sum.Figure == loss.Remaining {
			own.Remaining = &read
		} else {
			own.Sums = append(own.Sums, read)
		}
	}
	return all, nil
}

func atLeastZero(signed [][]int64) (clipped [][]uint64) {
	for _, row := range signed {
		clipped = append(clipped, lists.Map(row, func(count int64) uint64 { return uint64(max(count, 0)) }))
	}
	return clipped
}

// Records returns how many records the table covers. With noise, that can be an estimate.
func (c Counts) Records() uint64 {
	switch {
	case !c.HasClasses():
		return uint64(max(math.Round(c.values().total), 0))
	case c.Signed != nil:
		return uint64(max(tableOf(c.Signed.Matrix, nil).total, 0))
	}
	return uint64(tableOf(c.Matrix, nil).total)
}

// Metrics returns the figures of the table by itself.
func (c Counts) Metrics() (Metrics, error) {
	tables, err := Score(c)
	if err != nil {
		return Metrics{}, err
	}
	return tables[0].Figures, nil
}

func (c Counts) check() error {
	switch {
	case (c.hasSums() || c.Kind == target.Region) && !c.sumsFit():
		return fmt.Errorf("the sums of %s are not those of its loss", c.Name())
	case c.HasClasses() && c.Signed != nil:
		return checkShapes(c.Signed.Matrix, c.Signed.Histogram, c.Bins)
	case c.HasClasses():
		return checkShapes(c.Matrix, c.Histogram, c.Bins)
	case c.Errors != nil && (c.ErrorScale == nil || len(c.Errors) != len(target.ErrorCuts(c.ErrorScale))+1):
		return fmt.Errorf("the errors of %s do not fit its scale", c.Name())
	case c.Kind == target.Region && (hasShape(c.Histogram, 1, 1) || (c.Signed != nil && hasShape(c.Signed.Histogram, 1, 1))):
		return nil
	case c.Bins.Len() == c.Columns && c.Signed != nil && hasShape(c.Signed.Histogram, c.Rows, c.Columns):
		return nil
	case c.Bins.Len() == c.Columns && c.Signed == nil && hasShape(c.Histogram, c.Rows, c.Columns):
		return nil
	}
	return fmt.Errorf("the table of %s has %d rows and %d bins", c.Name(), c.Rows, c.Columns)
}

// samples returns the counts from which the table's figures are computed.
func (c Counts) samples() map[source]samples {
	if !c.HasClasses() {
		from, of, pad := numberTable, c.values, padNumber
		switch {
		case c.Kind == target.Survival:
			from, pad = survivalTable, padSurvival
		case c.hasSums():
			return nil
		case c.Clipped:
			from = clippedTable
		}
		if c.Errors != nil {
			of = c.errorTable
		}
		s := samples{of(), of()}
		if c.Signed == nil || (from == survivalTable && !c.Method.IgnoresUnseen) {
			pad(s.padded)
		}
		return map[source]samples{from: s}
	}
	var from map[source]samples
	if c.Signed != nil {
		from = c.Signed.samples(c.Bins, !c.Method.IgnoresUnseen)
	} else {
		from = exactSamples(c.Matrix, c.Histogram, c.Bins)
	}
	for _, s := range from {
		s.seen.terms, s.padded.terms = c.Target, c.Target
		s.seen.method, s.padded.method = c.Method, c.Method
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
	t.target, t.terms, t.method = c.Target, c.Target, c.Method
	return t
}

// Curves returns those of a table of risk, and otherwise nil.
func (c Counts) Curves() *Curves {
	switch {
	case c.Kind != target.Risk:
		return nil
	case c.Signed != nil:
		return c.Signed.curves(c.Bins, c.Method)
	}
	return CurvesOf(c.Histogram, c.Bins)
}

// survivalCurves returns the Kaplan-Meier curves of a time to an event, from the lowest predicted risk to the highest, and otherwise nil.
func (c Counts) survivalCurves() (curves []SurvivalCurve) {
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

// observedPoints returns what was observed of a number, by rising prediction, and otherwise nil.
func (c Counts) observedPoints() (points []ObservedPoint) {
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

// NoiseError returns the standard deviation that noise alone gives the table's named figure, or nil if that is undefined.
func (c Counts) NoiseError(name string) *float64 {
	metric := Find(name)
	return metric.noiseError(c.samples()[metric.source].seen)
}

// Baseline returns the named figure of a model that ignores the patient, or nil if it has no such value. That model always
// predicts the commonest class, with the prevalence as its risk, or else the median or the mean, whichever does better.
func (c Counts) Baseline(name string) *float64 {
	if c.Kind == target.Region { // a mask that suits most patients cannot be told from the counts
		return nil
	}
	t := c.truths()
	if figure, found := t.baselines()[name]; found && t.noise.variance > 0 && t.target == nil {
		if _, deviation := c.bestBlind(name); deviation > min(MostNoise, mostNoiseShare*figure) {
			return nil
		}
	}
	return lookUp(t.baselines(), strings.TrimPrefix(name, target.ClippedPrefix))
}

// truths returns a table whose rows hold the records of each truth.
func (c Counts) truths() (t *table) {
	switch {
	case !c.HasClasses():
		return c.values()
	case c.Signed != nil:
		t, _ = c.Signed.tables(c.Bins)
	default:
		t = tableOf(c.Matrix, nil)
	}
	t.terms = c.Target
	return t
}

// baselines returns each [Counts.Baseline] by name. They follow from the sums of the rows alone.
func (t *table) baselines() map[string]float64 {
	switch {
	case t.target.GetMask() != nil:
		return ofMissed(t.target)
	case t.target.GetEvent() != "":
		return map[string]float64{"c_index": 0.5}
	case t.total <= 0:
		return nil
	case t.seeksBestConstant():
		deviation := math.Inf(1)
		for row := range t.rows {
			deviation = min(deviation, t.lossOfConstant(math.Abs, t.truth(row)))
		}
		return map[string]float64{"mae": max(deviation, 0), "rmse": root(t.lossOfConstant(square, t.centre())), "r2": 0}
	case t.target != nil:
		median := t.truth(quantile(t.rows, 0.5))
		var mean, deviation, spread float64
		for row, records := range t.rows {
			mean += float64(records*t.truth(row)) / t.total
			deviation += float64(records*math.Abs(loss.Clipped(t.terms, t.truth(row)-median))) / t.total
		}
		for row, records := range t.rows {
			spread += float64(records*square(loss.Clipped(t.terms, t.truth(row)-mean))) / t.total
		}
		return map[string]float64{"mae": max(deviation, 0), "rmse": root(spread), "r2": 0}
	}
	var classes float64 // that count in a mean
	for _, records := range t.rows {
		classes += one(records > 0 || t.noise.variance > 0)
	}
	share, prevalence := clip(slices.Max(t.rows)/t.total, 0), clip(t.rows[len(t.rows)-1]/t.total, 0)
	figures := map[string]float64{
		"accuracy": share, "balanced_accuracy": 1 / classes, "macro_f1": 2 * share / (1 + share) / classes, "mcc": 0, "kappa": 0,
		"quadratic_kappa": 0, "partial_auroc": 0.5, "sensitivity_at_specificity": 1 - t.terms.GetAtSpecificity(),
		"auroc": 0.5, "average_precision": prevalence, "brier": prevalence * (1 - prevalence),
	}
	for _, l := range loss.Of(t.terms) {
		if target.HasLossOverClasses(t.terms) {
			figures[l.Figure] = t.blindLossOverClasses()
		} else if _, found := figures[l.Figure]; !found {
			figures[l.Figure] = t.blindLoss(l)
		}
	}
	return figures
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
