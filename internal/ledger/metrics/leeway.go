package metrics

import (
	"math"
	"slices"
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
