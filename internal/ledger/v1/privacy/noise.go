package privacy

import (
	"math/big"
)

const (
	// Tail is where noise is cut off, in standard deviations, so that a report can prove a bound.
	// Whether a draw is cut does not depend on any record, and happens once in 10^42.
	Tail = 14
	// MaxSigma keeps the sampler's arithmetic within 64 bits.
	MaxSigma = 1 << 18
	// From minSigma up, a sum of discrete Gaussians is a discrete Gaussian to within e^-9000
	// (Kairouz, Liu and Steinke, 2021, theorem 11).
	minSigma = 32
)

// Sigma returns the noise that each of so many parties must add for their sum to have this cost,
// if one record can move the sum by sensitivity in L2 norm. It may be above [MaxSigma].
func Sigma(sensitivity, cost uint64, parties int) uint64 {
	// ρ = Δ² / (2 · parties · σ²)
	variance := new(big.Int).SetUint64(sensitivity)
	variance.Mul(variance, variance).Mul(variance, big.NewInt(costUnit/2))
	variance.Div(variance, new(big.Int).SetUint64(cost)).Div(variance, big.NewInt(int64(parties)))
	return max(variance.Sqrt(variance).Uint64()+1, minSigma)
}
