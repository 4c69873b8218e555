package metrics

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// Leeway returns, by name, how far each defined figure of m but the calibration slope could be from the truth if some records were
// given the wrong prediction or risk. Their true classes are taken to be right.
//
// most[c] is how many could be misreported if all of them were of class c. A liar may mix classes, but then
// the fractions of these allowances that it uses add up to at most 1. Each result is an upper bound.
func (m *Metrics) Leeway(matrix [][]uint64, most []uint64) map[string]float64 {
	t := tableOf(matrix, nil)
	return m.leewayOn(sizesOf(t, t.total), most)
}

func (m *Metrics) leewayOn(sizes classSizes, most []uint64) map[string]float64 {
	t, actual, predicted := sizes.seen, sizes.actual, sizes.predicted
	classes, moved := len(actual), float64(slices.Max(most))
	// ofClass is the largest share of any one class that could be misreported, and smallest the rarest class's size.
	present, ofClass, smallest := 0.0, 0.0, sizes.records
	for label, size := range actual {
		if size > 0 || t.noise.variance > 0 {
			present, ofClass, smallest = present+1, max(ofClass, float64(most[label])/size), min(smallest, size)
		}
	}
	share, ofRows := moved/sizes.records, t.overstated(t.rows, t.drawsInRow)
	kappa, _ := agreementLeeway(t.rows, t.columns, t.right()/t.total, share*ofRows)
	_, mcc := agreementLeeway(t.rows, t.columns, t.right()/t.total, share*max(ofRows, t.overstated(t.columns, t.drawsInColumn)))
	bounds := map[string]float64{
		"accuracy": share, "brier": share, "calibration_error": 2 * share,
		"balanced_accuracy": ofClass / present, "auroc": ofClass,
		// One record changes the F1 of its own class by at most 2 over that class's size, and of others by at most 1 over theirs.
		// A class without records counts as 0 if it is predicted at all, and otherwise not.
		"macro_f1": (2*ofClass+2*moved/smallest)/present + 1 - present/float64(classes),
		"kappa":    kappa, "mcc": mcc,
	}
	if classes == 2 {
		bounds["specificity"], bounds["sensitivity"] = float64(most[0])/actual[0], float64(most[1])/actual[1]
		bounds["npv"], bounds["ppv"] = moved/predicted[0], moved/predicted[1]
		bounds["f1"] = 2 * moved / max(actual[1]+predicted[1]-moved, actual[1])
		// Records moved past the k-th positive change its precision by about moved/(k + moved). The logarithm is the sum of those.
		x := moved / actual[1]
		bounds["average_precision"] = x * (1 + math.Log1p(1/x))
	}

	leeway := map[string]float64{}
	for _, metric := range All {
		if m.Named(metric.Name) == nil || metric.unbounded {
			continue
		}
		leeway[metric.Name] = 1 - metric.least
		if bound, ok := bounds[metric.Name]; ok && bound < leeway[metric.Name] {
			leeway[metric.Name] = bound
		}
	}
	return leeway
}

// Leeway is [Metrics.Leeway] for any kind of table. most is by class, or has one entry that holds for all records.
func (t *Scored) Leeway(most []uint64) map[string]float64 {
	if len(most) == 1 {
		most = slices.Repeat(most, max(len(t.Classes), 1))
	}
	if t.AgainstRest {
		most = []uint64{slices.Max(most), most[t.Positive]}
	}
	bounds, leeway := t.numberLeeway, map[string]float64{}
	switch {
	case t.HasClasses():
		return t.classLeeway(most)
	case t.Kind == target.Survival:
		bounds = survivalLeeway
	case t.Loss != nil || (!t.Method.BoundsTrustCounts && (t.Errors != nil || t.Signed != nil)):
		bounds = t.errorLeeway
	}
	for name, bound := range bounds(t.values(), float64(most[0])) {
		for _, name := range []string{name, target.ClippedPrefix + name} {
			if t.rough.Named(name) != nil && defined(bound) != nil {
				leeway[name] = bound
			}
		}
	}
	return leeway
}

// classLeeway is for a table of classes. It adds the bounds of the figures that only some targets ask for.
func (t *Scored) classLeeway(most []uint64) (leeway map[string]float64) {
	truths, bounds := t.truths(), map[string]float64{}
	shareOf := func(moved uint64, records float64) float64 { return min(float64(moved)/max(records, 1), 1) }
	sizes, inSums := sizesOf(truths, t.fewestRecords(truths, false)), t.fewestRecords(truths, true)
	if t.Method.BoundsTrustCounts {
		leeway, sizes, inSums = t.rough.Leeway(t.Matrix, most), classSizes{actual: truths.rows, records: truths.total}, truths.total
	} else {
		leeway = t.rough.leewayOn(sizes, most)
	}
	share := shareOf(slices.Max(most), sizes.records)
	for _, l := range loss.Of(t.Target) {
		bounds[l.Figure] = shareOf(slices.Max(most), inSums) * l.Most
	}
	if hasSpecificity(t.Target) {
		bounds["sensitivity_at_specificity"], bounds["partial_auroc"] = t.samples()[riskHistogram].seen.operatingLeeway(shareOf(most[0], sizes.actual[0]), shareOf(most[1], sizes.actual[1]))
	}
	if t.GetOrdered() { // both mean distances can change by the greatest one for each record
		seen, _ := truths.mean(squaredDistance)
		byChance, _, _ := truths.distanceByChance()
		change := share * squaredDistance(0, t.Rows-1)
		if !t.Method.BoundsTrustCounts {
			change *= truths.overstated(truths.rows, truths.drawsInRow)
		}
		bounds["quadratic_kappa"] = min((math.Abs(seen)+change)/max(byChance-change, 0)-math.Abs(seen)/byChance, 2)
	}
	for name, bound := range bounds {
		if t.rough.Named(name) != nil && defined(bound) != nil {
			leeway[name] = bound
		}
	}
	return leeway
}

// Leeway returns [Scored.Leeway] for each table, and for the whole.
func (tables Tables) Leeway(most []uint64) (each []map[string]float64, overall map[string]float64) {
	return tables.eachAndMeans(func(t *Scored) map[string]float64 { return t.Leeway(most) })
}

// eachAndMeans returns what each table has by the names of its figures, and the [Tables.Means] of that.
func (tables Tables) eachAndMeans(of func(*Scored) map[string]float64) (each []map[string]float64, means map[string]float64) {
	byTable := map[*Scored]map[string]float64{}
	for i := range tables {
		each = append(each, of(&tables[i]))
		byTable[&tables[i]] = each[i]
	}
	return each, tables.Means(func(t *Scored) map[string]float64 { return byTable[t] })
}

// survivalLeeway lets each misreported record be the one that is in the most pairs, and turn every one of them.
// Which pairs can be compared follows from the truth alone.
func survivalLeeway(t *table, moved float64) map[string]float64 {
	p, _ := byTime(t)
	r, most := p.concordance(t, halfRight), 0.0
	for row := range t.rows {
		most = max(most, r.belowSlope(row, 0))
	}
	if !t.method.BoundsTrustCounts { // noise can have added to all the pairs, and taken as great a share of that record's
		most /= square(max(1-float64(swampedWithin*math.Sqrt(t.noiseVariance(r.belowSlope))), 0))
	}
	return map[string]float64{"c_index": clip(moved*most, 0)}
}

// errorLeeway moves each misreported record's error across its whole range. A hospital commits to a record's error apart from its
// prediction, so that of a record which is not sampled need not suit its truth.
func (t *Scored) errorLeeway(truths *table, moved float64) map[string]float64 {
	rmse := t.rough.Named(t.Figure("rmse"))
	if rmse == nil {
		return nil
	}
	most, records, seen := t.greatestError(), truths.inAll(), square(*rmse)
	if !t.Method.BoundsTrustCounts {
		records = t.fewestRecords(t.truths(), true)
	}
	change := min(moved/records, 1) * most
	squares := float64(change * most)
	if !t.Method.BoundsTrustCounts && t.Signed != nil { // a root changes most where it is least
		seen = max(seen-float64(2*swampedWithin*t.doubts[t.Figure("rmse")].deviation**rmse), squares)
	}
	r2 := squares / truths.leastVariance()
	if ends := t.rough.Intervals[t.Figure("r2")]; !t.Method.BoundsTrustCounts && t.Errors != nil && ends[0] <= r2 { // near 0, it also rests on the bins: see [Counts.allowInR2]
		r2 += ends[1] - ends[0]
	}
	return map[string]float64{"mae": change, "mean_error": 2 * change, "r2": r2, "rmse": changeOfRoot(seen, squares)}
}

// greatestError returns the most that one of a number counts as.
func (c Counts) greatestError() float64 {
	switch {
	case c.Loss != nil:
		return c.Loss.Clip
	case c.ErrorScale != nil:
		return scale.Value(c.ErrorScale, c.ErrorScale.High) - scale.Value(c.ErrorScale, c.ErrorScale.Low)
	}
	return float64(c.Grid[len(c.Grid)-1]) - float64(c.Grid[0])
}

// changeOfRoot returns the most by which a mean square's root changes, if that changes by up to so much.
func changeOfRoot(seen, change float64) float64 {
	return max(root(seen+change)-root(seen), root(seen)-root(seen-change))
}

// numberLeeway is for exact counts of a number that was enrolled on a grid, and with [Method.BoundsTrustCounts] for any errors without a loss.
// It moves each misreported record between the predictions that are best and worst for its truth.
// For the squared error, that is worth most in the outer rows, so it takes the records of those first.
func (c Counts) numberLeeway(t *table, moved float64) map[string]float64 {
	lowest, highest, share := t.risk(0), t.risk(len(t.columns)-1), min(moved/t.inAll(), 1)
	misses := t
	if c.Errors != nil {
		lowest, highest, misses = scale.Value(c.ErrorScale, c.ErrorScale.Low), scale.Value(c.ErrorScale, c.ErrorScale.High), c.errorTable()
	}
	type row struct{ records, change float64 }
	rows, slack := make([]row, len(t.rows)), swampedWithin*math.Sqrt(t.noise.variance*t.drawsInRow(0))
	for i, records := range t.rows {
		low, high := t.truth(i), t.truth(i)
		if c.Errors != nil {
			low, high = t.truthRange(i)
		}
		rows[i] = row{max(records+slack, 0), square(max(high-lowest, highest-low)) - square(max(lowest-high, low-highest, 0))}
	}
	slices.SortStableFunc(rows, func(a, b row) int { return cmp.Compare(b.change, a.change) })
	var squares float64 // the most by which the mean squared error can change
	for _, r := range rows {
		taken := min(r.records, moved)
		squares, moved = squares+taken*r.change/t.total, moved-taken
	}
	seen, _ := meanLoss(square)(misses)
	spread, _ := variance(t)
	return map[string]float64{
		"mae": share * (highest - lowest), "mean_error": share * (highest - lowest), "r2": squares / spread,
		"rmse": changeOfRoot(seen, squares),
	}
}

// agreementLeeway bounds the change in kappa and MCC when a share of the predictions changes.
// Both are the agreement beyond chance over a denominator, so the extremes lie at the corners.
func agreementLeeway(actual, predicted []float64, agreement, share float64) (kappa, mcc float64) {
	var records, chance, actualSquares, predictedSquares float64
	for _, size := range actual {
		records += size
	}
	for class := range actual {
		a, p := actual[class]/records, predicted[class]/records
		chance, actualSquares, predictedSquares = chance+a*p, actualSquares+a*a, predictedSquares+p*p
	}
	figures := func(agreement, chance, predictedSquares float64) (kappa, mcc float64) {
		return (agreement - chance) / max(1-chance, 0), (agreement - chance) / math.Sqrt(max(1-predictedSquares, 0)*(1-actualSquares))
	}
	seenKappa, seenMCC := figures(agreement, chance, predictedSquares)
	steps := []float64{-share, share}
	for _, a := range steps {
		for _, c := range steps {
			for _, p := range steps {
				k, m := figures(agreement+a, chance+c, predictedSquares+2*p*(1+share))
				kappa, mcc = max(kappa, math.Abs(k-seenKappa)), max(mcc, math.Abs(m-seenMCC))
			}
		}
	}
	return kappa, mcc
}
