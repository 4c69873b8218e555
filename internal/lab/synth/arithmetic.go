package synth

import (
	"math"
	"math/rand/v2"

	"github.com/tallyboard/tallyboard/internal/lab/draw"
)

// In the arithmetic of this package, a product that is then added is converted first, so that no machine fuses the two.

func dot(a, b []float32) (sum float32) {
	for i, x := range a {
		sum += float32(x * b[i])
	}
	return sum
}

func addScaled(to []float32, scale float32, from []float32) {
	for i, x := range from {
		to[i] += float32(scale * x)
	}
}

func sqrt(x float32) float32 { return float32(math.Sqrt(float64(x))) }

func sign(rng *rand.Rand) float32 { return float32(2*rng.IntN(2) - 1) }

func between(rng *rand.Rand, low, high float32) float32 {
	return low + float32(float32(draw.Uniform(rng))*(high-low))
}

// roughExp is close enough to e^x for training, for x of at most 0, and unlike math.Exp is the same on every machine.
func roughExp(x float32) float32 {
	y := 1 + float32(max(x, -30)/256)
	for range 8 {
		y = float32(y * y)
	}
	return y
}
