package training

import "math"

const (
	fractionBits = 16
	// One is 1 in fixed point, the form of every feature, activation and weight.
	One = 1 << fractionBits
	// MaxActivation bounds scaled features on both sides, and hidden units from above.
	MaxActivation = 16
	// MaxWeight is where weights count as diverged. Up to it, a float32 holds them exactly.
	MaxWeight = 256
)

// scaled returns a feature as the model sees it. Each operation is one that IEEE 754 rounds
// exactly, and none can be fused with the next. It rounds as [math.Round] does, without that one's branch on zeros.
func scaled(value, centre, scale float32) int64 {
	x := (float64(value) - float64(centre)) / float64(scale)
	return divide(int64(min(max(x, -MaxActivation), MaxActivation)*(2*One)), 2)
}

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

// decay returns exp(-x) with 30 fraction bits, for a fixed-point x of at least 0.
// It takes four terms of the series for x/256, and squares the result eight times.
func decay(x int64) int64 {
	const bits, halvings = 30, 8
	t := min(x, 32*One) << (bits - fractionBits - halvings)
	square := t * t >> bits
	e := 1<<bits - t + square/2 - (square*t>>bits)/6
	for range halvings {
		e = e * e >> bits
	}
	return e
}
