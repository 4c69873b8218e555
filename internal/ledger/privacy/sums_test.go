package privacy

import (
	"math"
	"testing"
)

// One sum that moves far is further from Gaussian than two counts that move a little. This spends whole budgets on scores of
// one table and one sum, over the smallest cohort, against a hospital that knows its own noise.
func TestABudgetThatIsSpentOnSumsKeepsItsDelta(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	worst := 0.0
	for _, epsilon := range []float64{0.1, 0.3, 1, 2, 4, 8, 16, MaxEpsilon} {
		for _, delta := range []float64{MaxDelta, 1e-6, MinScoreDelta} {
			for _, c := range []struct{ parts, scores int }{{1, FewestScores}, {4, FewestScores}, {19, FewestScores}, {19, 100}} {
				budget, _ := Budget(epsilon, delta)
				w := WidthFor(budget/uint64(c.scores), 1+c.parts, 5)
				// The noise's shape depends only on its width for each step, so few steps stand for many once it is wide.
				steps, scores := max(1000/int(w), 1), budget/w.Cost(1+c.parts, 5)
				ofSums := lossesOf(massOf(w.ForSums(1, uint64(steps), c.parts), 4), steps, scores)
				exact := ofSums.plus(lossesOf(massOf(w, 4), 1, 2*scores)).delta(epsilon)
				// A withdrawal moves that sum by four fifths, the number that remain by three, and one cell.
				fifth := max(steps/5, 1)
				mass := massOf(w.ForSums(1, uint64(5*fifth), c.parts), 4)
				exact = max(exact, lossesOf(mass, 4*fifth, scores).plus(lossesOf(mass, 3*fifth, scores)).plus(lossesOf(massOf(w, 4), 1, scores)).delta(epsilon))
				worst = max(worst, exact/delta)
				if exact > delta {
					t.Errorf("epsilon %g, %+v: delta is %g, and %g was promised", epsilon, c, exact, delta)
				}
			}
		}
	}
	t.Logf("delta is at most %.2f of what is promised", worst)
}

func TestSumsGetTheLeastWidthThatCostsNoMoreThanTheirParts(t *testing.T) {
	for w := MinWidth; w < 3000; w = 3*w + 1 {
		for _, c := range []struct{ moved, steps, parts int }{{1, 100, 19}, {1, 10_000, 9}, {2, 1000, 1}, {6, 100_000, 1}} {
			rho := func(w Width) float64 { return float64(c.moved*c.steps*c.steps) / (2 * math.Pow(w.Sigma(1), 2)) }
			paid, own := float64(c.parts)/math.Pow(w.Sigma(1), 2), w.ForSums(c.moved, uint64(c.steps), c.parts)
			if rho(own) > paid || rho(own-1) <= paid {
				t.Errorf("%+v: the width %d gives sums %d", c, w, own)
			}
		}
	}
	if w := Width(math.MaxUint32).ForSums(6, 100_000, 1); w < math.MaxInt32 {
		t.Errorf("a huge width wraps around to %d", w)
	}
}

// Each score states the epsilon that is spent so far. That must hold from the first one, when a lone sum is furthest from Gaussian.
func TestTheEpsilonOfAFewSumsHolds(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	worst := 0.0
	for _, epsilon := range []float64{0.3, 1, 4, 8, 16, MaxEpsilon} {
		for _, delta := range []float64{MaxDelta, 1e-6, MinScoreDelta} {
			for _, parts := range []int{1, 9, 19} {
				budget, _ := Budget(epsilon, delta)
				w := WidthFor(budget/FewestScores, 1+parts, 5)
				steps := max(400/int(w), 1)
				ofSum, ofCount := massOf(w.ForSums(1, uint64(steps), parts), 4), massOf(w, 4)
				for _, scores := range []uint64{1, 2, 3, 5, 8} {
					stated := EpsilonOfScores(scores*w.Cost(1+parts, 5), budget, delta, true)
					exact := lossesOf(ofSum, steps, scores).plus(lossesOf(ofCount, 1, 2*scores)).delta(stated)
					worst = max(worst, exact/delta)
					if exact > delta {
						t.Errorf("epsilon %g, %d parts, %d scores: at the stated %.3g, delta is %.3g, and %g was promised", epsilon, parts, scores, stated, exact, delta)
					}
				}
			}
		}
	}
	t.Logf("delta is at most %.2f of what is promised", worst)
}

// A pair's sums can spend the budget of a challenge that has no loss, whose scores state the epsilon of tables alone.
func TestTheEpsilonOfPairsHolds(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	for _, epsilon := range []float64{0.3, 1, 8, MaxEpsilon} {
		for _, delta := range []float64{MaxDelta, 1e-6, MinScoreDelta} {
			budget, _ := Budget(epsilon, delta)
			w := WidthFor(budget/FewestScores, 1, 5)
			steps := min(max(400/int(w), 1), 64)
			ofSums, ofCounts := massOf(w.ForSums(4, uint64(steps), 1), 4), massOf(w.AtHalfCost(), 4)
			for _, scores := range []uint64{1, 2, 5, budget / w.Cost(1, 5)} {
				stated := min(EpsilonOfScores(scores*w.Cost(1, 5), budget, delta, false), epsilon)
				if exact := lossesOf(ofSums, steps, 2*scores).plus(lossesOf(ofCounts, 1, 2*scores)).delta(stated); exact > delta {
					t.Errorf("epsilon %g, %d scores: at the stated %.3g, delta is %.3g, and %g was promised", epsilon, scores, stated, exact, delta)
				}
			}
		}
	}
}
