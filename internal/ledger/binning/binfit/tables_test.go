package binfit

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var severalTargets = []*wire.Target{
	{Label: "stay", Grid: []float32{-4, 0, 10}, Bins: 5}, target.Numbered(3, 4), {Label: "days", Event: "died", Grid: []float32{1, 2}, Bins: 8},
}

func TestAnyPredictionsGiveBinsThatHoldThem(t *testing.T) {
	tables := target.Tables(severalTargets)
	rapid.Check(t, func(t *rapid.T) {
		number := rapid.OneOf(rapid.Float32(), rapid.Float32Range(-3, 3), rapid.SampledFrom([]float32{0, float32(math.Copysign(0, -1)), 1}))
		predictions := rapid.SliceOfN(number, 1, 60).Draw(t, "predictions")
		var each []*wire.Bins
		for _, table := range tables {
			each = append(each, Fit(table, false, predictions))
		}
		all, err := binning.All(tables, binning.Join(tables, each))
		if err != nil {
			t.Fatal(err)
		}
		for _, bins := range []*binning.Bins{all[0], all[5]} {
			for _, x := range slices.Concat(predictions, bins.Edges) {
				if want, _ := slices.BinarySearch(bins.Edges, x); bins.Of(x, 0) != want {
					t.Fatalf("%v is in bin %d of %v", x, bins.Of(x, 0), bins.Edges)
				}
			}
		}
	})
}

func TestChosenBinsAreNeverRefused(t *testing.T) {
	awkward := rapid.SampledFrom([]float32{0, 1e-45, 1e-30, 0.1, 0.49999997, 0.5, 0.50000006, 0.9999999, 0.99999994, 1, -1, 7, inf})
	rapid.Check(t, func(t *rapid.T) {
		spec := &wire.Target{
			Classes:   []string{"no", "yes"},
			Bins:      2 * rapid.Uint32Range(1, binning.Max/2).Draw(t, "half"),
			Threshold: rapid.SampledFrom([]float32{0, 1e-45, 0.1, 0.99999994}).Draw(t, "threshold"),
		}
		risks := rapid.SliceOfN(rapid.OneOf(awkward, rapid.Float32Range(0, 1)), 1, 100).Draw(t, "risks")
		chosen := Fit(target.Tables([]*wire.Target{spec})[0], false, append(risks, nan))
		if _, err := binning.New(spec, chosen); err != nil || chosen == nil {
			t.Fatalf("%v: %v", chosen, err)
		}
	})
}

var nan, inf = float32(math.NaN()), float32(math.Inf(1))
