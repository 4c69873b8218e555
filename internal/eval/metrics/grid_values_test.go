package metrics

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestMovingBinsOntoTheGridFlattersNoErrorInAChallengeOfVersion1(t *testing.T) {
	number := &wire.Target{Bins: 2, Grid: []float32{0, 1, 2, 3, 4}, Clipped: true}
	errorsOf := func(values ...float32) (published, real float64) {
		r, c := rand.New(rand.NewPCG(1, 2)), emptyCounts(target.Tables([]*wire.Target{number})[0], &wire.Bins{Edges: []float32{2}, Risks: values})
		for range 10_000 {
			truth := 0.6 + 2.8*r.Float64()
			bin := int(one(truth > 2))
			c.Histogram[int(math.Round(truth))][bin]++
			real += math.Abs(float64(values[bin])-truth) / 10_000
		}
		return *new(must(c.Metrics())).Named("clipped_mae"), real
	}
	best, reallyBest := errorsOf(1.3, 2.7)
	moved, reallyMoved := errorsOf(1, 3)
	if moved < best && reallyMoved > reallyBest {
		t.Errorf("the real error rose from %.3f to %.3f, and the published one fell from %.3f to %.3f", reallyBest, reallyMoved, best, moved)
	}
}

// A team that knew the test records could hardly beat the bins that are fitted to a sample.
func TestFittedBinsLeaveLittleToGainOnAGridOfVersion1(t *testing.T) {
	number := &wire.Target{Bins: 16, Clipped: true}
	for i := range 24 {
		number.Grid = append(number.Grid, float32(i)/3-23./6)
	}
	table := target.Tables([]*wire.Target{number})[0]
	for _, r2 := range []float64{0.5, 0.8, 0.92, 0.99} {
		r, predictions := rand.New(rand.NewPCG(1, 2)), make([]float32, 50_000)
		for i := range predictions {
			predictions[i] = float32(math.Sqrt(r2) * r.NormFloat64())
		}
		c, errors := emptyCounts(table, binning.Fit(table, true, predictions[:2000])), make([][24]float64, 240)
		for _, p := range predictions {
			truth := target.Predicted(number, p+float32(math.Sqrt(1-r2)*r.NormFloat64()))
			row, _ := target.Nearest(number.Grid, truth)
			c.Histogram[row][c.Bins.Of(p, 0)]++
			for i, value := range number.Grid {
				errors[min(max(int(24*(p+5)), 0), 239)][i] += math.Abs(float64(value-truth)) / 50_000
			}
		}
		cost := *must(c.Metrics()).ClippedMAE/leastError(errors, 16) - 1
		t.Logf("at an R² of %v, the fitted bins add %.1f%%", r2, 100*cost)
		if cost > 0.03 {
			t.Error("that is too much")
		}
	}
}

// leastError returns that of the best rising steps, given the error of each of the grid's values in each narrow range of predictions.
func leastError(errors [][24]float64, bins int) float64 {
	least := make([][24]float64, bins) // so far, by the most cuts and by the last value
	for _, own := range errors {
		for cuts := bins - 1; cuts >= 0; cuts-- {
			for value := range own {
				if cuts > 0 {
					least[cuts][value] = min(least[cuts][value], slices.Min(least[cuts-1][:value+1]))
				}
				least[cuts][value] += own[value]
			}
		}
	}
	return slices.Min(least[bins-1][:])
}
