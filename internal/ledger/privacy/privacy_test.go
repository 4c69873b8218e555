package privacy_test

import (
	"math"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
)

// The figures are from Google's dp-accounting 0.6.0, for a Gaussian with σ = 1/√(2ρ): its
// RdpAccountant on a fine grid of orders, and get_epsilon_gaussian, which is exact.
func TestEpsilonAgreesWithAnotherAccountant(t *testing.T) {
	for _, c := range []struct {
		cost                uint64
		delta, renyi, exact float64
	}{
		{1_000_000, 1e-06, 0.18290, 0.16794},
		{30_000_000, 1e-06, 1.11817, 1.03760},
		{500_000_000, 1e-05, 4.72839, 4.37718},
		{500_000_000, 1e-12, 7.51514, 7.23849},
		{2_000_000_000, 1e-09, 14.15015, 13.53477},
		{8_000_000_000, 0.01, 18.53144, 16.52279},
	} {
		epsilon := privacy.Epsilon(c.cost, c.delta)
		if epsilon < c.renyi || epsilon > 1.001*c.renyi || epsilon < c.exact {
			t.Errorf("%+v: epsilon is %v", c, epsilon)
		}
		budget, err := privacy.Budget(c.renyi, c.delta)
		if err != nil || budget > c.cost || budget < c.cost-c.cost/500 || privacy.Epsilon(budget, c.delta) > c.renyi {
			t.Errorf("%+v: the budget is %d, %v", c, budget, err)
		}
	}
}

func TestBudgetsOutOfRangeAreRefused(t *testing.T) {
	nan := math.NaN()
	for _, c := range [][2]float64{{0, 1e-6}, {-1, 1e-6}, {33, 1e-6}, {nan, 1e-6}, {1, 0}, {1, 1e-13}, {1, 0.5}, {1, nan}} {
		if _, err := privacy.Budget(c[0], c[1]); err == nil {
			t.Errorf("%v was accepted", c)
		}
	}
	if most, _ := privacy.Budget(privacy.MaxEpsilon, privacy.MaxDelta); most > privacy.MaxCost {
		t.Errorf("a budget can be %d", most)
	}
}

func TestSigmaIsTheLeastThatIsEnough(t *testing.T) {
	for _, cost := range []uint64{1, 999, 1e6, 1e9} {
		for _, parties := range []int{5, 4096} {
			rho := func(sigma uint64) float64 {
				return 1e9 * 2094 * 2094 / (2 * float64(parties) * float64(sigma) * float64(sigma))
			}
			if sigma := privacy.Sigma(2094, cost, parties); rho(sigma) > float64(cost) || sigma > 32 && rho(sigma-1) < float64(cost) {
				t.Errorf("for the cost %d and %d parties, sigma is %d", cost, parties, sigma)
			}
		}
	}
}

// Pearson's test, in bins of σ/2 or of one value, with all beyond 3σ in the two outer bins.
func TestNoiseIsADiscreteGaussian(t *testing.T) {
	const draws = 200_000
	for _, sigma := range []int64{1, 2, 32, 1001, privacy.MaxSigma} {
		width := max(sigma/2, 1)
		bin := func(x int64) int64 { return (min(max(x, -3*sigma), 3*sigma) + 3*sigma) / width }
		weights, total := map[int64]float64{}, 0.0
		for x := -10 * sigma; x <= 10*sigma; x++ {
			w := math.Exp(-float64(x*x) / float64(2*sigma*sigma))
			weights[bin(x)], total = weights[bin(x)]+w, total+w
		}
		seen := map[int64]float64{}
		for _, x := range privacy.Noise([32]byte{1}, uint64(sigma), draws) {
			seen[bin(x)]++
		}
		var chiSquare float64
		for b, w := range weights {
			expected := draws * w / total
			chiSquare += (seen[b] - expected) * (seen[b] - expected) / expected
		}
		if chiSquare > 40 { // with 12 degrees of freedom, one time in 14,000
			t.Errorf("with sigma %d, chi-square is %.1f over %d bins", sigma, chiSquare, len(weights))
		}
	}
	if slices.Equal(privacy.Noise([32]byte{1}, 32, 20), privacy.Noise([32]byte{2}, 32, 20)) {
		t.Error("the noise ignores its seed")
	}
}
