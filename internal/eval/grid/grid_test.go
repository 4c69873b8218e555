package grid

import (
	"math"
	"slices"
	"testing"
)

func TestResolution(t *testing.T) {
	for want, values := range map[float64][]float64{1: {3, 2029}, 0.1: {3, float64(float32(71.3))}, 0.001: {0.125}, 0: {1, math.Pi}} {
		if got := Resolution(values); got != want {
			t.Errorf("%v has a resolution of %v, not %v", values, want, got)
		}
	}
}

func TestGrids(t *testing.T) {
	for name, c := range map[string]struct{ got, want []float32 }{
		"as many events in each interval": {OfTimes([]float64{8, 1, 2, 90, 3, 5, 40, 20}, 4), []float32{2, 5, 20, 90}},
		"fewer times than steps":          {OfTimes([]float64{1, 1, 1, 1, 1, 2, 3}, 8), []float32{1, 2, 3}},
		"every whole number fits":         {OfValues([]float64{1, 1, 1, 2, 2, 3}, 8, 0, 5, 1), []float32{0, 1, 2, 3, 4, 5}},
		"numbers with no sample":          {OfValues(nil, 5, -10, 10, 0), []float32{-10, -5, 0, 5, 10}},
		"from 0, with no sample":          {OfValues(nil, 5, 0, 16, 0), []float32{0, 1, 4, 9, 16}},
	} {
		if !slices.Equal(c.got, c.want) {
			t.Errorf("%s: got %v, want %v", name, c.got, c.want)
		}
	}
}

// Most pressures are written down in tens.
func TestAGridLiesOnTheSamplesHeaps(t *testing.T) {
	var pressures []float64
	for p := 100.0; p <= 160; p++ {
		pressures = append(pressures, p)
		if math.Mod(p, 10) == 0 {
			pressures = append(pressures, slices.Repeat([]float64{p}, 40)...)
		}
	}
	grid := OfValues(pressures, 16, 57, 243, 1)
	for heap := float32(100); heap <= 160; heap += 10 {
		if !slices.Contains(grid, heap) {
			t.Errorf("%v is not in %v", heap, grid)
		}
	}
}
