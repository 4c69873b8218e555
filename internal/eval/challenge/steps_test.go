package challenge

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAFeaturesStepsAreFoundOnlyIfTheyAreEven(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for name, c := range map[string]struct {
		value func(count float64) float64
		size  float64
	}{
		"whole":             {func(n float64) float64 { return n }, 1},
		"whole and wide":    {func(n float64) float64 { return 1000*n + float64(rng.IntN(1000)) }, 1},
		"two values":        {func(n float64) float64 { return 5 * min(n, 1) }, 1},
		"fives":             {func(n float64) float64 { return 62 + 5*n }, 5},
		"hundredths":        {func(n float64) float64 { return 1 - n/100 }, 0.01},
		"rounded twelfths":  {func(n float64) float64 { return math.Round(100*n/12) / 100 }, 1.0 / 12},
		"a mean for gaps":   {func(n float64) float64 { return map[bool]float64{true: 0.437, false: n / 10}[rng.IntN(20) == 0] }, 0.1},
		"any":               {func(n float64) float64 { return n + rng.Float64() }, 0},
		"a logarithm":       {math.Log1p, 0},
		"one is infinite":   {func(n float64) float64 { return 1 / n }, 0},
		"all are the same":  {func(float64) float64 { return 0.5 }, 0},
		"one is very large": {func(n float64) float64 { return map[bool]float64{true: 3e38, false: n / 10}[n == 3] }, 0},
	} {
		var values []float32
		for range 200 {
			values = append(values, float32(c.value(math.Round(4*rng.ExpFloat64()))))
		}
		slices.Sort(values)
		if got := stepsOf(values); !(math.Abs(got.size-c.size) <= c.size/200) {
			t.Errorf("%s: got %+v, and the step is %v", name, got, c.size)
		}
	}
}
