package training

import "math"

const (
	fractionBits = 16
	// One is 1 in fixed point, the form of every feature, activation and weight.
	One = 1 << fractionBits
	// MaxWeight is where weights count as diverged. Up to it, a float32 holds them exactly.
	MaxWeight = 256
)

// divide rounds a/b to the nearest integer, and halves away from zero. b must be positive.
// It takes no branch on the sign, which can be a record's label.
func divide(a, b int64) int64 {
	sign := a>>63 | 1
	return (a + sign*(b/2)) / b
}

func clamp(x, limit int64) int64 { return min(max(x, -limit), limit) }

// ceilSqrt takes n below 2^63. Floating point gives only the first guess.
func ceilSqrt(n uint64) uint64 {
	root := uint64(math.Sqrt(float64(n)))
	for root*root > n {
		root--
	}
	for root*root < n {
		root++
	}
	return root
}
