// Package privacy accounts for differential privacy, and draws the noise that gives it.
//
// A cost is the ρ of zero-concentrated differential privacy (Bun and Steinke, 2016), in billionths.
// Costs add up, even when each is chosen after seeing earlier results, so the ledger can keep a
// budget in integers. People speak of ε and δ: [Budget] and [Epsilon] convert, in floating point,
// and so are never used by the ledger's rules.
//
// To release a sum at some cost, give each of the parties to it [Sigma], and have each add
// [Noise] to every entry: that is what training does. A score's counts get bounded noise of
// some [Width] instead. Both are charged in the same unit. docs/reference/protocol/noise.md has the argument.
package privacy

import (
	"fmt"
	"iter"
	"math"
)

// The range of ε and δ. Within it, cutting off the noise's tails takes less than deltaForTails.
const (
	MaxEpsilon = 32
	MinDelta   = 1e-12
	MaxDelta   = 1e-2

	// MaxCost is above any budget in that range.
	MaxCost = MaxEpsilon * costUnit

	costUnit      = 1_000_000_000
	deltaForTails = 1e-3 // a share of δ
)

// Budget returns the greatest cost that is (ε, δ)-differentially private.
func Budget(epsilon, delta float64) (uint64, error) {
	if !(epsilon > 0 && epsilon <= MaxEpsilon) {
		return 0, fmt.Errorf("epsilon must be above 0 and at most %d", MaxEpsilon)
	}
	if err := CheckDelta(delta); err != nil {
		return 0, err
	}
	rho := 0.0
	for alpha, extra := range orders(delta) {
		rho = max(rho, (epsilon-extra)/alpha)
	}
	return uint64(rho * costUnit), nil
}

// Epsilon returns the ε that a cost amounts to, at a δ that has passed [CheckDelta].
func Epsilon(cost uint64, delta float64) float64 {
	if cost == 0 {
		return 0
	}
	epsilon := math.Inf(1)
	for alpha, extra := range orders(delta) {
		epsilon = min(epsilon, alpha*float64(cost)/costUnit+extra)
	}
	return max(epsilon, 0)
}

// RoundEpsilon rounds to the two decimals in which a challenge states its ε.
func RoundEpsilon(epsilon float64) float64 { return math.Round(100*epsilon) / 100 }

// BestGuesses says what Gaussian noise of a cost leaves to one who aims all of it at one patient's outcome. They guess one that is as likely as not
// so often, and find so many of those who have it while wrongly marking one in a hundred of the others.
func BestGuesses(cost uint64) (even, found float64) {
	const oneInAHundred = 2.3263 // standard deviations
	normal, shift := func(x float64) float64 { return math.Erfc(-x/math.Sqrt2) / 2 }, math.Sqrt(2*float64(cost)/costUnit)
	return normal(shift / 2), normal(shift - oneInAHundred)
}

// CheckDelta refuses a δ that is out of range.
func CheckDelta(delta float64) error {
	if !(delta >= MinDelta && delta <= MaxDelta) {
		return fmt.Errorf("delta must be from %g to %g, and should be well below one over the number of records", MinDelta, MaxDelta)
	}
	return nil
}

// orders yields Rényi orders α, each with the term for which ε = αρ + term (Canonne, Kamath and
// Steinke, 2020, corollary 13). Every order gives a true bound, so a grid can only err on the safe side.
func orders(delta float64) iter.Seq2[float64, float64] {
	logDelta := math.Log(delta * (1 - deltaForTails))
	return func(yield func(float64, float64) bool) {
		for above := 0.05; above < 1e5; above *= 1.01 {
			alpha := 1 + above
			if !yield(alpha, math.Log1p(-1/alpha)-(logDelta+math.Log(alpha))/above) {
				return
			}
		}
	}
}
