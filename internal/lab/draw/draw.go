// Package draw turns a workload's seed into random choices that are the same on every machine.
//
// Open one [Stream] for each thing drawn, so that a change to one part of a workload leaves the other parts as they
// were. The streams are predictable: never use one for a key, a salt or a nonce.
//
// Machines differ in two ways that this package and its callers avoid. The math package's Exp, Log and Pow have
// assembly versions that differ in the last bit, and the compiler may fuse x*y+z into one rounding unless the product
// is converted explicitly, as in float32(x*y)+z.
package draw

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
)

// Stream returns the generator for one purpose, told apart from others of that purpose by indexes.
func Stream(seed int64, purpose string, indexes ...int) *rand.Rand {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %q %v", seed, purpose, indexes))
	return rand.New(rand.NewPCG(binary.LittleEndian.Uint64(sum[:]), binary.LittleEndian.Uint64(sum[8:])))
}

// Uniform returns a number in [0, 1).
func Uniform(rng *rand.Rand) float64 {
	return float64(rng.Float64()) // rounded here, so that the scaling inside cannot fuse with the caller's sum
}

// Bell returns a nearly normal number with mean 0 and variance 1: the sum of four uniform ones.
func Bell(rng *rand.Rand) float32 {
	const mean, deviation = 4 * 65535 / 2, 37837.2
	bits := rng.Uint64()
	sum := int32(bits&0xffff + bits>>16&0xffff + bits>>32&0xffff + bits>>48)
	return float32(float32(sum-mean) * (1 / deviation))
}

// Weighted returns an index with a chance in proportion to its weight, or false if every weight is 0.
func Weighted(rng *rand.Rand, weights []float64) (index int, ok bool) {
	total := 0.0
	for _, weight := range weights {
		total += weight
	}
	left := float64(Uniform(rng) * total)
	for i, weight := range weights {
		if weight == 0 {
			continue
		}
		index, ok = i, true
		left -= weight
		if left < 0 {
			break
		}
	}
	return index, ok
}

// Zipf returns the weights 1/rank^exponent of ranks 1 to n. The exponent must be small and not negative.
func Zipf(n int, exponent float64) []float64 {
	weights := make([]float64, n)
	for i := range weights {
		weights[i] = 1 / power(float64(i+1), exponent)
	}
	return weights
}

// power is math.Pow from products and square roots alone, which every machine rounds alike.
func power(base, exponent float64) float64 {
	result := 1.0
	for ; exponent >= 1; exponent-- {
		result *= base
	}
	for bit := 0.5; exponent > 0 && base > 1; bit = float64(bit / 2) {
		base = math.Sqrt(base)
		if exponent >= bit {
			result *= base
			exponent -= bit
		}
	}
	return result
}
