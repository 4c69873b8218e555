package records

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// K9.
func TestDoublesAreFoundAndChanceIsNotTakenForThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(records int, steps float64) *Set {
		s := &Set{Schema: Schema{Features: []string{"a", "b"}}}
		for range records {
			s.Features = append(s.Features, float32(math.Round(steps*random.NormFloat64())), float32(random.IntN(int(steps))))
		}
		return s
	}
	for range 2000 {
		if records, steps := 20+random.IntN(1000), math.Pow(2, 10*random.Float64()); draw(records, steps).Doubles() > 0 {
			t.Errorf("%d different patients in %.0f steps seem to have doubles", records, steps)
		}
	}
	for copies := 2; copies <= 3; copies++ {
		s := draw(100, 1000)
		s.Features = slices.Repeat(s.Features, copies)
		if got := s.Doubles(); got != 100*copies {
			t.Errorf("of %d copies of 100 records, it finds %d", copies, got)
		}
	}
}
