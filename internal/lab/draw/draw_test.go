package draw

import (
	"math"
	"testing"
)

func TestZipfAgreesWithPow(t *testing.T) {
	for _, exponent := range []float64{0, 0.5, 0.7, 1, 2, 3.14} {
		for i, got := range Zipf(1000, exponent) {
			if want := math.Pow(float64(i+1), -exponent); math.Abs(got/want-1) > 1e-12 {
				t.Fatalf("rank %d, exponent %v: got %v, want %v", i+1, exponent, got, want)
			}
		}
	}
}

func TestStreamsAreApart(t *testing.T) {
	first := map[uint64]bool{
		Stream(1, "a").Uint64():        true,
		Stream(2, "a").Uint64():        true,
		Stream(1, "b").Uint64():        true,
		Stream(1, "a", 1, 23).Uint64(): true,
		Stream(1, "a", 12, 3).Uint64(): true,
	}
	if len(first) != 5 {
		t.Errorf("5 streams begin with %d different numbers", len(first))
	}
}

func TestBellIsStandard(t *testing.T) {
	const n = 100_000
	rng := Stream(1, "bell")
	var sum, squares float64
	for range n {
		x := float64(Bell(rng))
		sum, squares = sum+x, squares+x*x
	}
	if math.Abs(sum/n) > 0.02 || math.Abs(squares/n-1) > 0.02 {
		t.Errorf("mean %v, variance %v", sum/n, squares/n)
	}
}

func TestWeighted(t *testing.T) {
	rng := Stream(1, "weighted")
	if _, ok := Weighted(rng, []float64{0, 0}); ok {
		t.Error("drew from weights that are all 0")
	}
	var counts [4]int
	for range 4000 {
		i, _ := Weighted(rng, []float64{0, 3, 1, 0})
		counts[i]++
	}
	if counts[0] != 0 || counts[3] != 0 || counts[1] < 2850 || counts[1] > 3150 {
		t.Errorf("weights 0, 3, 1, 0 gave %v", counts)
	}
}
