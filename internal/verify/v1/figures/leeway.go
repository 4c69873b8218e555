package figures

import (
	"cmp"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// Leeway returns, by name, how far each defined figure of m could be from the truth if some records were
// given the wrong prediction or risk. Their true classes are taken to be right.
//
// most[c] is how many could be misreported if all of them were of class c. A liar may mix classes, but then
// the fractions of these allowances that it uses add up to at most 1. Each result is an upper bound.
func (m *Metrics) Leeway(matrix [][]uint64, most []uint64) map[string]float64 {
	var (
		classes           = len(matrix)
		actual, predicted = make([]float64, classes), make([]float64, classes)
		records, right    float64
	)
	for label, row := range matrix {
		for class, count := range row {
			actual[label] += float64(count)
			predicted[class] += float64(count)
			records += float64(count)
		}
		right += float64(row[label])
	}
	moved := float64(slices.Max(most))
	// ofClass is the largest share of any one class that could be misreported, and smallest the rarest class's size.
	present, ofClass, smallest := 0.0, 0.0, records
	for label, size := range actual {
		if size > 0 {
			present, ofClass, smallest = present+1, max(ofClass, float64(most[label])/size), min(smallest, size)
		}
	}
	share := moved / records
	kappa, mcc := agreementLeeway(actual, predicted, right/records, share)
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
		if m.Named(metric.Name) == nil {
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
	if t.HasClasses() {
		return t.rough.Leeway(t.Matrix, most)
	}
	bounds, leeway := numberLeeway, map[string]float64{}
	if t.Kind == target.Survival {
		bounds = survivalLeeway
	}
	for name, bound := range bounds(t.values(), float64(most[0])) {
		for _, name := range []string{name, clippedPrefix + name} {
			if t.rough.Named(name) != nil && defined(bound) != nil {
				leeway[name] = bound
			}
		}
	}
	return leeway
}

// survivalLeeway lets each misreported record be the one that is in the most pairs, and turn every one of them.
// Which pairs can be compared follows from the truth alone.
func survivalLeeway(t *table, moved float64) map[string]float64 {
	turned := func(t *table) float64 {
		comparable, most := pairsOf(t).comparable, 0.0
		for _, row := range comparable {
			most = max(most, row[0])
		}
		return moved * most / (t.sum(comparable) / 2)
	}
	bound := turned(t)
	if joined, weight := t.joinedIntervals(); weight > 0 {
		bound += float64(weight * (bound + turned(joined)))
	}
	return map[string]float64{"c_index": clip(bound, 0)}
}

// numberLeeway moves each misreported record between the bins that are best and worst for its truth.
// For the squared error, that is worth most in the outer rows, so it takes the records of those first.
func numberLeeway(t *table, moved float64) map[string]float64 {
	lowest, highest, share := t.risk(0), t.risk(len(t.columns)-1), min(moved/t.inAll(), 1)
	type row struct{ records, change float64 }
	rows, slack := make([]row, len(t.rows)), swampedWithin*math.Sqrt(t.noise.variance*t.drawsInRow())
	for i, records := range t.rows {
		truth := t.truth(i)
		nearest := min(max(truth, lowest), highest)
		rows[i] = row{max(records+slack, 0), square(max(truth-lowest, highest-truth)) - square(truth-nearest)}
	}
	slices.SortStableFunc(rows, func(a, b row) int { return cmp.Compare(b.change, a.change) })
	var squares float64 // the most by which the mean squared error can change
	for _, r := range rows {
		taken := min(r.records, moved)
		squares, moved = squares+taken*r.change/t.total, moved-taken
	}
	seen, _ := meanLoss(square)(t)
	spread, _ := variance(t)
	return map[string]float64{
		"mae": share * (highest - lowest), "mean_error": share * (highest - lowest), "r2": squares / spread,
		"rmse": max(root(seen+squares)-root(seen), root(seen)-root(seen-squares)),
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
