package binning

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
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
		"as many events in each interval": {TimeGrid([]float64{8, 1, 2, 90, 3, 5, 40, 20}, 4, 0, 1), []float32{2, 5, 20, 90}},
		"fewer times than steps":          {TimeGrid([]float64{1, 1, 1, 1, 1, 2, 3}, 8, 0, 1), []float32{1, 2, 3}},
		"times with no sample":            {TimeGrid(nil, 4, 160, 0), []float32{10, 40, 90, 160}},
		"every whole number fits":         {ValueGrid([]float64{1, 1, 1, 2, 2, 3}, 8, 0, 5, 1), []float32{0, 1, 2, 3, 4, 5}},
		"numbers with no sample":          {ValueGrid(nil, 5, -10, 10, 0), []float32{-10, -5, 0, 5, 10}},
		"from 0, with no sample":          {ValueGrid(nil, 5, 0, 16, 0), []float32{0, 1, 4, 9, 16}},
	} {
		if !slices.Equal(c.got, c.want) {
			t.Errorf("%s: got %v, want %v", name, c.got, c.want)
		}
	}
}

// Whatever a model predicts, its bins must be as many as the challenge has, and each must hold the value that stands for it.
func TestChosenValuesAreValidBins(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, draw := range map[string]func() float64{
		"zero": func() float64 { return 0 }, "constant": func() float64 { return -1e6 }, "normal": random.NormFloat64,
		"three leaves": func() float64 { return float64(random.IntN(3)) },
		"vast":         func() float64 { return math.Exp(40 * random.NormFloat64()) },
		"narrow":       func() float64 { return 1000 + 1e-4*random.NormFloat64() },
	} {
		predictions := []float32{float32(math.NaN())}
		for range 500 {
			predictions = append(predictions, float32(draw()))
		}
		for _, grid := range [][]float32{nil, {0, 1, 5}} {
			for _, count := range []int{2, 24, Max} {
				b := ChooseValues(count, predictions, grid)
				if len(b.Risks) != count || len(b.Edges) != count-1 {
					t.Fatalf("%s: %d bins, not %d", name, len(b.Risks), count)
				}
				for i, edge := range b.Edges {
					if !(b.Risks[i] <= edge && edge < b.Risks[i+1]) {
						t.Fatalf("%s: edge %v is not between %v and %v", name, edge, b.Risks[i], b.Risks[i+1])
					}
				}
			}
		}
	}
}

func TestSpareBinsAreValidAndHoldNoneOfTheSample(t *testing.T) {
	for _, predictions := range [][]float32{{0}, {-1e6}, {1, 2, 3}, {1000, 1000.0001}, {-4e37, 4e37}, {4e37}, {1e-30, 1e30}} {
		for _, grid := range [][]float32{{0, 1, 5}, {-3e38, 3e38}, {1e6, 1e6 + 1}} {
			spec := &wire.Target{Bins: FewestWithSpares, Grid: grid}
			bins, err := New(spec, Choose(spec, false, predictions))
			if err != nil {
				t.Fatalf("%v on %v: %v", predictions, grid, err)
			}
			for _, p := range predictions {
				if bin := bins.Of(p, 0); bin < Spares || bin >= bins.Len()-Spares {
					t.Errorf("%v on %v is in bin %d", p, grid, bin)
				}
			}
		}
	}
}
