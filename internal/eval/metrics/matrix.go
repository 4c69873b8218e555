package metrics

import "math"

// The formulas on a confusion matrix, whose row i is the true class and column j the predicted one.

func accuracy(t *table) (float64, slope) {
	value := t.right() / t.inAll()
	return value, func(i, j int) float64 { return (one(i == j) - value) / t.total }
}

func recall(c int) formula {
	return func(t *table) (float64, slope) {
		value := t.cells[c][c] / t.inRow(c)
		return value, func(i, j int) float64 { return one(i == c) * (one(j == c) - value) / t.rows[c] }
	}
}

func precision(c int) formula {
	return func(t *table) (float64, slope) {
		value := t.cells[c][c] / t.inColumn(c)
		return value, func(i, j int) float64 { return one(j == c) * (one(i == c) - value) / t.columns[c] }
	}
}

func f1(c int) formula {
	return func(t *table) (float64, slope) {
		both := t.inRowAndColumn(c)
		value := 2 * t.cells[c][c] / both
		return value, func(i, j int) float64 { return (2*one(i == c && j == c) - value*(one(i == c)+one(j == c))) / both }
	}
}

func balancedAccuracy(t *table) (float64, slope) { return meanOverClasses(t, recall) }
func macroF1(t *table) (float64, slope)          { return meanOverClasses(t, f1) }

// meanOverClasses passes over the classes whose figure is undefined. If noise may be the cause, there is no mean:
// on a rare outcome, balanced accuracy would be the specificity.
// A class's figure must depend on its own row and column alone.
func meanOverClasses(t *table, of func(class int) formula) (float64, slope) {
	var sum, n float64
	slopes := make([]slope, len(t.rows))
	for c := range slopes {
		if value, s := of(c)(t); !math.IsNaN(value) {
			sum, n, slopes[c] = sum+value, n+1, s
		}
	}
	if int(n) < len(slopes) && t.noise.variance > 0 {
		sum = math.NaN()
	}
	return sum / n, func(i, j int) (total float64) {
		if slopes[i] != nil {
			total += slopes[i](i, j)
		}
		if slopes[j] != nil && j != i {
			total += slopes[j](i, j)
		}
		return total / n
	}
}

// agreement is the numerator of both MCC and kappa: the records that are right beyond chance, times the total.
// It is undefined unless two classes stand out from any noise.
func agreement(t *table) (float64, slope) {
	right := t.right()
	if len(t.rows)-t.swamped(recall) < 2 {
		right = math.NaN()
	}
	return float64(right*t.total) - dot(t.rows, t.columns),
		func(i, j int) float64 { return one(i == j)*t.total + right - t.columns[i] - t.rows[j] }
}

func mcc(t *table) (float64, slope) {
	above, aboveSlope := agreement(t)
	square := float64(t.total * t.total)
	actual, predicted := square-dot(t.rows, t.rows), square-dot(t.columns, t.columns)
	below := math.Sqrt(actual * predicted)
	value := above / below
	if t.noise.variance > 0 && secondClearest(t.columns, t.noiseInColumn) <= swampedWithin {
		value = math.NaN()
	}
	return value, func(i, j int) float64 {
		return aboveSlope(i, j)/below - value*((t.total-t.rows[i])/actual+(t.total-t.columns[j])/predicted)
	}
}

func kappa(t *table) (float64, slope) {
	above, aboveSlope := agreement(t)
	below := float64(t.total*t.total) - dot(t.rows, t.columns)
	value := above / below
	return value, func(i, j int) float64 {
		return (aboveSlope(i, j) - value*(2*t.total-t.columns[i]-t.rows[j])) / below
	}
}

// quadraticKappa weighs each disagreement by the square of the distance between the two classes.
func quadraticKappa(t *table) (float64, slope) {
	seen, seenSlope := t.mean(squaredDistance)
	byChance, ofRow, ofColumn := t.distanceByChance()
	share := seen / byChance
	if len(t.rows)-t.swamped(recall) < 2 || !(byChance > 0) {
		share = math.NaN()
	}
	return 1 - share, func(i, j int) float64 {
		return (share*(ofRow[i]+ofColumn[j]-float64(2*byChance))/t.total - seenSlope(i, j)) / byChance
	}
}

func squaredDistance(i, j int) float64 { return float64((i - j) * (i - j)) }

// distanceByChance returns the mean squared distance of a truth from another record's prediction: in all, for each truth, and for each prediction.
func (t *table) distanceByChance() (mean float64, ofRow, ofColumn []float64) {
	ofRow, ofColumn = make([]float64, len(t.rows)), make([]float64, len(t.rows))
	for i := range t.rows {
		for j := range t.columns {
			ofRow[i] += t.columns[j] * squaredDistance(i, j) / t.total
			ofColumn[j] += t.rows[i] * squaredDistance(i, j) / t.total
		}
	}
	return dot(t.rows, ofRow) / t.total, ofRow, ofColumn
}

func (t *table) right() (sum float64) {
	for c, row := range t.cells {
		sum += row[c]
	}
	return sum
}

func dot(a, b []float64) (sum float64) {
	for i := range a {
		sum += float64(a[i] * b[i])
	}
	return sum
}
