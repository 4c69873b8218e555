package training

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestRoundingWithoutBranchesIsTheUsualOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100_000 {
		a, b := random.Int64N(2001)-1000, 1+random.Int64N(20)
		if got, want := divide(a, b), int64(math.Round(float64(a)/float64(b))); got != want {
			t.Fatalf("%d / %d is %d, and not %d", a, b, want, got)
		}
		// The first are quarters of the last place, and the others of every size.
		for _, x := range []float32{float32(a) / (4 * One), float32(math.Ldexp(random.NormFloat64(), random.IntN(60)-40))} {
			scale := float32(1 + b%3)
			want := int64(math.Round(min(max(float64(x)/float64(scale), -MaxActivation), MaxActivation) * One))
			if got := scaled(x, 0, scale); got != want {
				t.Fatalf("%v on a scale of %v is %d, and not %d", x, scale, want, got)
			}
		}
	}
}
