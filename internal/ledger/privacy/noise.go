package privacy

import (
	"math/big"
	"math/rand/v2"
)

const (
	// Tail is where noise is cut off, in standard deviations, so that a report can prove a bound.
	// Whether a draw is cut does not depend on any record, and happens once in 10^42.
	Tail = 14
	// MaxSigma is the most in training. The sampler's arithmetic stays within 64 bits for any σ whose 2·Tail·σ is within 32.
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

// Noise returns n draws from the discrete Gaussian with a σ from 1 to [MaxSigma], each within
// Tail·σ. They follow from seed, which must be secret and uniform, and serve for no other values.
//
// The method is that of Canonne, Kamath and Steinke (2020, section 5). It is exact: with floating
// point, the gaps between the values that can be drawn would give away what the noise was added to.
func Noise(seed [32]byte, sigma uint64, n int) []int64 {
	s := sampler{rand.New(rand.NewChaCha8(seed))}
	noise := make([]int64, n)
	for i := range noise {
		noise[i] = s.gaussian(sigma)
	}
	return noise
}

type sampler struct{ *rand.Rand }

// gaussian thins out a two-sided geometric distribution.
func (s sampler) gaussian(sigma uint64) int64 {
	for {
		size, negative := s.geometric(sigma), s.chance(1, 2)
		if negative && size == 0 || size > Tail*sigma {
			continue
		}
		if gap := max(size, sigma) - min(size, sigma); !s.decay(gap*gap, 2*sigma*sigma) {
			continue
		}
		if negative {
			return -int64(size)
		}
		return int64(size)
	}
}

// geometric returns k with a chance in proportion to exp(-k/scale).
func (s sampler) geometric(scale uint64) uint64 {
	k := s.Uint64N(scale)
	for !s.decay(k, scale) {
		k = s.Uint64N(scale)
	}
	for s.decay(1, 1) {
		k += scale
	}
	return k
}

// decay is true with a chance of exp(-a/b).
func (s sampler) decay(a, b uint64) bool {
	for ; a > b; a -= b {
		if !s.decay(1, 1) {
			return false
		}
	}
	// The chance of stopping at an odd k is the alternating series for the exponential.
	k := uint64(1)
	for s.chance(a, b*k) {
		k++
	}
	return k%2 == 1
}

func (s sampler) chance(a, b uint64) bool { return s.Uint64N(b) < a }
