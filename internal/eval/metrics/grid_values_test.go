package metrics

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning/binfit"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestMovingBinsOntoTheGridFlattersNoErrorInAChallengeOfVersion1(t *testing.T) {
	number := &wire.Target{Bins: 2, Grid: []float32{0, 1, 2, 3, 4}, Clipped: true}
	errorsOf := func(values ...float32) (published, real float64) {
		r, c := rand.New(rand.NewPCG(1, 2)), emptyCounts(target.Tables([]*wire.Target{number})[0], &wire.Bins{Edges: []float32{2}, Risks: values})
		c.Method.ShowsRoundedErrors = true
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
		c, errors := emptyCounts(table, binfit.Fit(table, true, predictions[:2000])), make([][24]float64, 240)
		c.Method.ShowsRoundedErrors = true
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

// onGrid counts a model with this R² on a grid of so many rows, and returns its step model's errors against the exact truths.
// A share of the records are predicted all but perfectly.
func onGrid(rows int, r2, easy float64) (c Counts, mae, rmse float64) {
	const records = 50_000
	number := &wire.Target{Bins: uint32(rows * 2 / 3)}
	for i := range rows {
		number.Grid = append(number.Grid, 10*float32(i)/float32(rows-1)-5)
	}
	r, table, predictions := rand.New(rand.NewPCG(1, 2)), target.Tables([]*wire.Target{number})[0], make([]float32, records)
	for i := range predictions {
		predictions[i] = float32(math.Sqrt(r2) * r.NormFloat64())
	}
	c = emptyCounts(table, binfit.Fit(table, false, predictions[:2000]))
	for _, p := range predictions {
		truth, bin := p+float32(one(r.Float64() >= easy)*math.Sqrt(1-r2)*r.NormFloat64()), c.Bins.Of(p, 0)
		row, _ := target.Nearest(number.Grid, truth)
		c.Histogram[row][bin]++
		miss := float64(target.Predicted(number, c.Bins.Risks[bin]) - truth)
		mae, rmse = mae+math.Abs(miss)/records, rmse+square(miss)/records
	}
	return c, mae, math.Sqrt(rmse)
}

func TestAnErrorOnAGridOfVersion1IsWithinTwoPercentOrLeftOut(t *testing.T) {
	for _, rows := range []int{24, 48, 96} {
		for _, r2 := range []float64{0.1, 0.5, 0.8, 0.92, 0.99} {
			for _, easy := range []float64{0, 0.3} {
				c, mae, rmse := onGrid(rows, r2, easy)
				m := must(c.Metrics())
				for name, real := range map[string]float64{"mae": mae, "rmse": rmse} {
					switch figure := m.Named(name); {
					case figure == nil && m.LeftOut[name] != tooRounded:
						t.Errorf("%d rows, an R² of %v: %s is left out because %q", rows, r2, name, m.LeftOut[name])
					case figure != nil && math.Abs(*figure/real-1) > 0.02:
						t.Errorf("%d rows, an R² of %v: %s is %.4f, and really %.4f", rows, r2, name, *figure, real)
					}
				}
				if rows == 96 && r2 < 0.99 && easy == 0 && (m.MAE == nil || m.RMSE == nil) {
					t.Errorf("on a fine grid, a model with an R² of %v has no errors", r2)
				}
			}
		}
	}
}

// Otherwise a worse model would be called the first.
func TestAModelThatIsFinerThanItsGridKeepsItsPlace(t *testing.T) {
	fine, _, _ := onGrid(48, 0.99, 0)
	coarse, _, _ := onGrid(48, 0.1, 0)
	better, worse := must(Score(fine)), must(Score(coarse))
	if better.Overall().MAE != nil || worse.Overall().MAE == nil {
		t.Fatalf("the MAEs are %v and %v", better.Overall().MAE, worse.Overall().MAE)
	}
	if merit := better.Merit("mae"); merit.Standing != Clear || merit.Figure == nil || *merit.Figure >= *worse.Merit("mae").Figure {
		t.Errorf("its merit is %+v", merit)
	}
}
