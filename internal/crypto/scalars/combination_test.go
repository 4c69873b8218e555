package scalars

import (
	"slices"
	"testing"
)

// The greatest entries come nearest to overflowing a sum that is not yet reduced.
func TestACombinationIsItsVectorsAddedInTurn(t *testing.T) {
	greatest := Limbs{1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<60 - 1}
	for round := range 400 {
		terms, n := round%20, round%27
		factors, bits, vectors := Random(terms), make([]int, terms), make([][]Limbs, terms)
		got := Random(n)
		want := slices.Clone(got)
		for k := range vectors {
			vectors[k], bits[k] = LimbsOf(Random(n)), (7*round+31*k)%253
			if round%3 == 0 {
				vectors[k], bits[k] = slices.Repeat([]Limbs{greatest}, n), 252
			}
			for i := range vectors[k] {
				for limb := range 4 {
					vectors[k][i][limb] &= 1<<max(bits[k]-64*limb, 0) - 1
				}
				want[i].MultiplyAdd(&factors[k], &shrunk(vectors[k])[i], &want[i])
			}
		}
		NewCombination(factors, bits).AddLimbsTo(got, func(k int) []Limbs { return vectors[k] })
		if !slices.Equal(got, want) {
			t.Fatalf("%d vectors of %d entries, with bits %v", terms, n, bits)
		}
	}
}
