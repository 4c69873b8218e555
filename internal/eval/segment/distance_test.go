package segment

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestDistancesAreThoseOfASearchThroughEveryVoxel(t *testing.T) {
	random, r := rand.New(rand.NewPCG(5, 6)), new(ruler)
	for _, sides := range [][]int{{1, 1}, {1, 4200}, {300, 2}, {16, 17}, {5, 33, 70}, {40, 1, 3}, {2, 256, 3}, {3, 4, 257}} {
		for _, share := range []float64{0, 0.002, 0.05, 0.6} {
			g, spacing := gridOf(sides), [3]float64{1, 1, 1}
			for axis := range random.IntN(4) {
				spacing[axis] = float64(0.1 + 3*random.Float32())
			}
			from, to, surface := make([]uint64, g.words()), make([]uint64, g.words()), [][3]int(nil)
			locate := func(i int) (at [3]int, word int, mask uint64) {
				return [3]int{i / g.columns / g.rows, i / g.columns % g.rows, i % g.columns}, i/g.columns*g.rowWords() + i%g.columns/wordBits, 1 << (i % g.columns % wordBits)
			}
			for i := range g.planes * g.rows * g.columns {
				at, word, mask := locate(i)
				from[word] |= mask & random.Uint64()
				if random.Float64() < share {
					to[word], surface = to[word]|mask, append(surface, at)
				}
			}
			for i, got := range r.measure(g, spacing, from, to).bits {
				at, word, mask := locate(i)
				least := math.Inf(1)
				for _, other := range surface {
					square := 0.0
					for axis, step := range spacing {
						gap := float64(at[axis]-other[axis]) * step
						square += float64(gap * gap)
					}
					least = min(least, square)
				}
				if want := float32(math.Sqrt(least)); math.Float32frombits(got&^unasked) != want || (got&unasked == 0) != (from[word]&mask != 0) {
					t.Fatalf("%v of %v, spaced %v: got %v, and should get %v", at, sides, spacing, math.Float32frombits(got), want)
				}
			}
		}
	}
}
