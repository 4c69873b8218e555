package privacy

import (
	"math"
	"testing"
)

// massOf returns the exact distribution of the noise that so many hospitals add together.
func massOf(w Width, hospitals int) []float64 {
	mass, values := []float64{1}, 2*int(w)+1
	for range uniforms * hospitals {
		next := make([]float64, len(mass)+values-1)
		for i, p := range mass {
			for j := range values {
				next[i+j] += p / float64(values)
			}
		}
		mass = next
	}
	return mass
}

// losses is a distribution of privacy loss, on a grid. Every simplification of it errs towards more loss.
type losses struct {
	step     float64
	first    int // mass[i] is at (first + i)·step
	mass     []float64
	infinite float64 // the chance of an output that only one of the two sets of records can give
}

// put splits a mass between the two nearest points, so that δ is exact at both and higher between (Doroshenko and others, 2022).
func (l *losses) put(loss, mass float64) {
	below := math.Floor(loss / l.step)
	upper := mass * math.Expm1(below*l.step-loss) / math.Expm1(-l.step)
	i := int(below) - l.first
	l.mass[i], l.mass[i+1] = l.mass[i]+mass-upper, l.mass[i+1]+upper
}

func newLosses(step, low, high, infinite float64) *losses {
	first := int(math.Floor(low/step)) - 1
	return &losses{step, first, make([]float64, int(high/step)-first+3), infinite}
}

func (l *losses) at(i int) float64 { return float64(l.first+i) * l.step }

func (l *losses) coarser() *losses { return l.onGrid(2 * l.step) }

func (l *losses) onGrid(step float64) *losses {
	if step == l.step {
		return l
	}
	c := newLosses(step, l.at(0), l.at(len(l.mass)), l.infinite)
	for i, mass := range l.mass {
		c.put(l.at(i), mass)
	}
	return c
}

const negligible, gridPoints = 1e-22, 1500

func (l *losses) plus(other *losses) *losses {
	step := max(l.step, other.step)
	l, other = l.onGrid(step), other.onGrid(step)
	sum := &losses{l.step, l.first + other.first, make([]float64, len(l.mass)+len(other.mass)), l.infinite + other.infinite}
	for i, p := range l.mass {
		for j, q := range other.mass {
			sum.mass[i+j] += p * q
		}
	}
	for ; sum.mass[0] < negligible; sum.mass, sum.first = sum.mass[1:], sum.first+1 {
		sum.mass[1] += sum.mass[0]
	}
	for last := len(sum.mass) - 1; sum.mass[last] < negligible; last-- {
		sum.mass, sum.infinite = sum.mass[:last], sum.infinite+sum.mass[last]
	}
	for len(sum.mass) > gridPoints {
		sum = sum.coarser()
	}
	return sum
}

// exactDelta returns the δ at which so many counts, each moved by 1 under this noise, are ε-private together.
func exactDelta(noise []float64, counts uint64, epsilon float64) float64 {
	return lossesOf(noise, 1, counts).delta(epsilon)
}

// lossesOf returns the privacy loss of so many counts together, each moved by shift under this noise.
func lossesOf(noise []float64, shift int, counts uint64) *losses {
	return lossesDownTo(negligible, noise, shift, counts)
}

// lossesDownTo counts as infinite the loss of any output whose chance on the other records is below least.
func lossesDownTo(least float64, noise []float64, shift int, counts uint64) *losses {
	lossAt := func(i int) float64 { return math.Log(noise[i] / noise[i-shift]) }
	first, infinite := 0, 0.0
	for ; first < shift || noise[first-shift] < least; first++ {
		infinite += noise[first]
	}
	// The noise is symmetric, so the losses run from -highest to highest.
	highest := lossAt(first)
	power := newLosses(2*highest/gridPoints, -highest, highest, infinite)
	for i := first; i < len(noise); i++ {
		if noise[i] > 0 {
			power.put(min(max(lossAt(i), -highest), highest), noise[i])
		}
	}
	total := &losses{power.step, 0, []float64{1}, 0}
	for ; counts > 0; counts, power = counts/2, power.plus(power) {
		if counts%2 == 1 {
			total = total.plus(power)
		}
	}
	return total
}

func (l *losses) delta(epsilon float64) (delta float64) {
	for i, mass := range l.mass {
		delta += mass * max(-math.Expm1(epsilon-l.at(i)), 0)
	}
	return delta + l.infinite
}

// gaussianDelta is the exact δ of Gaussian noise (Balle and Wang, 2018, theorem 8).
func gaussianDelta(sigma float64, counts uint64, epsilon float64) float64 {
	mu := math.Sqrt(float64(counts)) / sigma
	normal := func(x float64) float64 { return math.Erfc(-x/math.Sqrt2) / 2 }
	return normal(mu/2-epsilon/mu) - math.Exp(epsilon)*normal(-mu/2-epsilon/mu)
}

// Two Gaussians of different widths lose as much together as one whose precision is the sum of theirs.
func TestLossesOnDifferentGridsAddUp(t *testing.T) {
	for _, shift := range []int{40, 70, 90, 130} {
		noise := gaussianMass(100|gaussian, 1)
		exact := lossesOf(noise, shift, 1).plus(lossesOf(noise, 50, 2)).delta(3)
		if want := gaussianDelta(100, uint64(shift*shift+2*50*50), 3); math.Abs(exact/want-1) > 0.01 {
			t.Errorf("a shift of %d gives a delta of %g, and not %g", shift, exact, want)
		}
	}
}

// Bounded noise is charged as if it were Gaussian. This spends whole budgets, from the narrowest noise over
// the smallest cohort up, and works out the δ that they really have, against a hospital that knows its own noise.
func TestAWholeBudgetKeepsItsDeltaByExactConvolution(t *testing.T) {
	for _, c := range []struct {
		width     Width
		hospitals int
	}{{MinWidth, 5}, {3, 5}, {MinWidth, 40}, {20, 5}, {62, 36}} {
		noise := massOf(c.width, c.hospitals-1)
		for _, epsilon := range []float64{1, 8, MaxEpsilon} {
			for _, delta := range []float64{MaxDelta, 1e-6, MinScoreDelta} {
				budget, _ := Budget(epsilon, delta)
				scores := budget / c.width.Cost(1, c.hospitals)
				if scores < FewestScores {
					continue
				}
				exact, gaussian := exactDelta(noise, 2*scores, epsilon), gaussianDelta(c.width.Sigma(c.hospitals-1), 2*scores, epsilon)
				t.Logf("width %d, %d hospitals, epsilon %g, %d scores: delta %.3g where %g is promised; a Gaussian has %.3g", c.width, c.hospitals, epsilon, scores, exact, delta, gaussian)
				if exact > delta {
					t.Errorf("width %d, %d hospitals, epsilon %g: delta is %g, and %g was promised", c.width, c.hospitals, epsilon, exact, delta)
				}
				// A wide cohort's noise is all but Gaussian, which checks this test's own arithmetic too.
				if c.hospitals > 30 && scores > 100 && math.Abs(exact/gaussian-1) > 0.05 {
					t.Errorf("width %d, %d hospitals, epsilon %g: delta is %g, and a Gaussian's is %g", c.width, c.hospitals, epsilon, exact, gaussian)
				}
			}
		}
	}
}

// The worst case is the fewest scores that may share a budget, over the smallest cohort.
func TestTheFewestScoresKeepTheirDeltaAndOneWouldNot(t *testing.T) {
	worst := 0.0
	for epsilon := 0.1; epsilon <= MaxEpsilon; epsilon *= 1.3 {
		for _, delta := range []float64{MaxDelta, 1e-6, MinScoreDelta} {
			budget, _ := Budget(epsilon, delta)
			w := WidthFor(budget/FewestScores, 1, 5)
			exact := exactDelta(massOf(w, 4), 2*(budget/w.Cost(1, 5)), epsilon)
			worst = max(worst, exact/delta)
			if exact > delta {
				t.Errorf("width %d, epsilon %g: delta is %g, and %g was promised", w, epsilon, exact, delta)
			}
		}
	}
	t.Logf("delta is at most %.2f of what is promised", worst)
	budget, _ := Budget(1, MinScoreDelta)
	if exact := exactDelta(massOf(WidthFor(budget, 1, 5), 4), 2, 1); exact <= MinScoreDelta {
		t.Errorf("one score that takes a whole budget has a delta of %g, so FewestScores is needless", exact)
	}
}

func TestWidthForIsTheLeastThatIsAffordable(t *testing.T) {
	for cost := uint64(1); cost < MaxCost; cost = 3*cost + 1 {
		for _, tables := range []int{1, 7} {
			w := WidthFor(cost, tables, 5)
			if w < MinWidth || w.Cost(tables, 5) > cost || w > MinWidth && (w-1).Cost(tables, 5) <= cost {
				t.Errorf("a cost of %d in %d tables gives the width %d", cost, tables, w)
			}
		}
	}
}

func TestDrawHasTheDistributionThatIsChargedFor(t *testing.T) {
	const w, n = Width(3), 200_000
	want, seen := massOf(w, 1), make([]float64, w.Bound()+1)
	for _, noise := range w.Draw([32]byte{1}, n) {
		seen[noise]++
	}
	var chiSquare, variance float64
	for value, p := range want {
		chiSquare += (seen[value] - n*p) * (seen[value] - n*p) / (n * p)
		variance += p * math.Pow(float64(value)-float64(w.Mean()), 2)
	}
	if sigma := w.Sigma(1); chiSquare > 60 || math.Abs(variance-sigma*sigma) > 1e-9 { // 24 degrees of freedom
		t.Errorf("chi square is %g, and the variance %g where sigma is %g", chiSquare, variance, sigma)
	}
}
