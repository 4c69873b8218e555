package privacy

import (
	"math"
	"testing"
)

// gaussianMass returns the exact distribution of what so many hospitals add together in a study, each cut off at Tail·σ.
func gaussianMass(w Width, hospitals int) []float64 {
	one, total := make([]float64, w.Bound()+1), 0.0
	for z := range one {
		one[z] = math.Exp(-math.Pow((float64(z)-float64(w.Mean()))/float64(w.Stated()), 2) / 2)
		total += one[z]
	}
	mass := []float64{1}
	for range hospitals {
		next := make([]float64, len(mass)+len(one)-1)
		for j, q := range one {
			q /= total
			for i, p := range mass {
				next[i+j] += p * q
			}
		}
		mass = next
	}
	return mass
}

// Each case spends a whole budget, against a hospital that knows its own noise. It has a table that moves two counts, or that and a sum.
func TestAStudyKeepsItsDeltaByExactConvolution(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	}
	worst := 0.0
	for _, c := range []struct {
		epsilon, delta           float64
		hospitals, scores, parts int
	}{
		{8, 1e-6, 5, 1, 0}, {8, MinScoreDelta, 5, 1, 0}, {8, MaxDelta, 5, 1, 0}, {8, 1e-6, 30, 1, 0}, {4, MinScoreDelta, 5, 1, 0},
		{MaxEpsilon, MinScoreDelta, 5, 1, 0}, {MaxEpsilon, MaxDelta, 5, 1, 0}, {MaxEpsilon, 1e-6, 40, 1, 0}, {MaxEpsilon, MinScoreDelta, 5, 15, 0},
		{MaxEpsilon, MinScoreDelta, 5, 1, 19}, {MaxEpsilon, MaxDelta, 5, 1, 9}, {16, 1e-6, 5, 2, 1},
	} {
		const steps = 1000
		budget, _ := Budget(c.epsilon, c.delta)
		w := StudyWidthFor(budget/uint64(c.scores), 1+c.parts, c.hospitals)
		spent := uint64(c.scores) * w.Cost(1+c.parts, c.hospitals)
		all := lossesDownTo(1e-35, gaussianMass(w, c.hospitals-1), StudyUnit, 2*uint64(c.scores))
		if c.parts > 0 {
			all = all.plus(lossesDownTo(1e-35, gaussianMass(w.ForSums(1, steps, c.parts), c.hospitals-1), steps, uint64(c.scores)))
		}
		exact := all.delta(Epsilon(spent, c.delta))
		worst = max(worst, exact/c.delta)
		if exact > c.delta || exact < c.delta/20 || spent > budget || spent < budget*96/100 {
			t.Errorf("%+v: it spends %d of %d, and delta is %g", c, spent, budget, exact)
		}
	}
	t.Logf("delta is at most %.2f of what is promised", worst)
}

// A study can have the same records as a challenge, whose noise is charged as Gaussian without being so.
func TestAStudyAndAChallengeKeepTheDeltaThatTheyShare(t *testing.T) {
	for _, epsilon := range []float64{0.3, 1, 8, MaxEpsilon} {
		for _, delta := range []float64{MaxDelta, MinScoreDelta} {
			for _, percent := range []uint64{5, 50, 95} {
				budget, _ := Budget(epsilon, delta)
				own := budget * percent / 100
				w := WidthFor(own/FewestScores, 1, 5)
				// Gaussian noise loses the same for the same cost, so one count with the study's whole part stands for any.
				sigma := math.Sqrt(costUnit / 2 / float64(budget-own))
				shift := math.Ceil(200 / sigma)
				study := lossesDownTo(1e-35, gaussianMass(Width(sigma*shift)|gaussian, 1), int(shift), 1)
				if exact := study.plus(lossesOf(massOf(w, 4), 1, 2*(own/w.Cost(1, 5)))).delta(epsilon); exact > delta {
					t.Errorf("epsilon %g, with %d%% for the challenge: delta is %g, and %g was promised", epsilon, percent, exact, delta)
				}
			}
		}
	}
}

func TestAStudysWidthsAreTheLeastThatItsChargeCovers(t *testing.T) {
	for cost := uint64(1000); cost < MaxCost; cost = 3*cost + 1 {
		w := StudyWidthFor(cost, 7, 5)
		if rho := func(w Width) float64 { return 7e9 * 1024 * 1024 / 4 / math.Pow(float64(w.Stated()), 2) }; rho(w) > float64(cost) || rho(w-1) <= float64(cost) {
			t.Errorf("a cost of %d gives a sigma of %d", cost, w.Stated())
		}
		for _, c := range []struct{ moved, steps, parts int }{{1, 1000, 19}, {1, 10_000, 9}, {6, 100_000, 1}} {
			rho := func(w Width) float64 { return float64(c.moved*c.steps*c.steps) / 2 / math.Pow(w.Sigma(1), 2) }
			paid, own := float64(c.parts)*math.Pow(1024/float64(w.Stated()), 2), w.ForSums(c.moved, uint64(c.steps), c.parts)
			if own.Stated() < maxStudySigma && (own.Unit() != 1 || rho(own) > paid || (rho(own-1) <= paid && own.Stated() > MinStudySigma)) {
				t.Errorf("%+v: a sigma of %d gives sums %d", c, w.Stated(), own.Stated())
			}
		}
	}
}

// The widest is the most that a report can prove.
func TestAStudysNoiseIsAsWideAsItsScoreSays(t *testing.T) {
	const n = 100_000
	for _, sigma := range []uint32{500, 1023, 40_000, 1 << 32 / (2 * Tail)} {
		w := StudyWidth(sigma)
		var sum, squares, beyond float64
		for _, z := range w.Draw([32]byte{1}, n) {
			x := float64(w.Signed(3*StudyUnit+z, 1)-3) / w.Sigma(1)
			sum, squares = sum+x, squares+x*x
			if math.Abs(float64(z)-float64(w.Mean())) > 3*float64(sigma) {
				beyond++
			}
		}
		if math.Abs(sum/n) > 0.015 || math.Abs(squares/n-1) > 0.04 || math.Abs(beyond/n-0.0027) > 0.0007 {
			t.Errorf("sigma %d: the mean is %g, the variance %g, and %g lie beyond three sigma", sigma, sum/n, squares/n, beyond/n)
		}
	}
}
