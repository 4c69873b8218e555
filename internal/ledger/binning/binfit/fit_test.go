package binfit_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binfit"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func tableOf(t *wire.Target) target.Table { return target.Tables([]*wire.Target{t})[0] }

// logits is the axis of an integer model whose score is a logit in thousandths.
var logits = binfit.Axis{
	Value: func(key int64) float64 { return 1 / (1 + math.Exp(-float64(key)/1000)) },
	Key: func(risk float32) int64 {
		return int64(math.Floor(1000 * math.Log(float64(risk)/(1-float64(risk)))))
	},
	Integer: true,
}

func TestAnySampleGivesBinsThatAreAccepted(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	odd := []float32{0, 1, 0.5, -3, 1e-45, math.MaxFloat32, float32(math.Inf(-1)), float32(math.NaN()), float32(math.Copysign(0, -1))}
	for round := range 600 {
		count := uint32(2 + 2*rng.IntN(32))
		table := tableOf([]*wire.Target{
			{Classes: []string{"no", "yes"}, Bins: 2 * count},
			{Classes: []string{"no", "yes"}, Bins: count, Threshold: 0.02},
			{Grid: []float32{1, 2, 3}, Event: "died", Bins: count},
			{Grid: []float32{-5, 0, 5}, Bins: count},
		}[round%4])
		predictions, integers := []float32{odd[rng.IntN(3)]}, binfit.Sample{Axis: logits, Keys: []int64{0}}
		spread, strange := math.Pow(10, 8*rng.Float64()-6), rng.Float64()*float64(rng.IntN(3))
		for range rng.IntN(1 << rng.IntN(10)) {
			p := float32(spread * rng.NormFloat64())
			if rng.Float64() < strange {
				p = odd[rng.IntN(len(odd))]
			}
			predictions, integers.Keys = append(predictions, p), append(integers.Keys, int64(1e4*spread*rng.NormFloat64()))
		}
		for _, s := range []binfit.Sample{binfit.SampleOf(table, predictions), integers} {
			noisy := rng.IntN(2) == 0
			bins, err := binning.New(table.Target, s.Fit(table, noisy, nil))
			if err != nil {
				t.Fatalf("round %d: %v", round, err)
			}
			earlier := &binfit.Earlier{Cuts: bins.Cuts, Counts: make([][]float64, table.Rows)}
			for _, edge := range bins.Edges[len(bins.Cuts):] {
				earlier.Cuts = append(earlier.Cuts, s.Key(edge))
			}
			for i := range table.Rows * table.Columns {
				earlier.Counts[i%table.Rows] = append(earlier.Counts[i%table.Rows], float64(rng.IntN(1+round%7)))
			}
			if _, err := binning.New(table.Target, s.Fit(table, noisy, earlier)); err != nil {
				t.Fatalf("round %d, fitted again: %v", round, err)
			}
		}
	}
}

func TestAHeapGetsABinThatHidesNoOrder(t *testing.T) {
	table, s := tableOf(target.Numbered(2, 64)), binfit.Sample{Axis: logits, Keys: slices.Repeat([]int64{-1234}, 500)}
	for i := range int64(1000) {
		s.Keys = append(s.Keys, 7*i-5000)
	}
	bins, err := binning.New(table.Target, s.Fit(table, false, nil))
	if err != nil {
		t.Fatal(err)
	}
	bin, _ := slices.BinarySearch(bins.Cuts, -1234)
	if !bins.IsSingle(bin) || bins.IsSingle(bin-1) || bins.IsSingle(bin+1) {
		t.Errorf("the heap is in bin %d of the cuts %v", bin, bins.Cuts)
	}
}

func TestScoresWhoseRisksAreAllOneKeepTheirOrder(t *testing.T) {
	table, s := tableOf(target.Numbered(2, 128)), binfit.Sample{Axis: logits}
	for i := range int64(1000) {
		s.Keys = append(s.Keys, 50_000+10*i)
	}
	bins, err := binning.New(table.Target, s.Fit(table, false, nil))
	if err != nil {
		t.Fatal(err)
	}
	if first, _ := slices.BinarySearch(bins.Cuts, 50_000); len(bins.Cuts)-first < 90 {
		t.Errorf("only %d cuts lie among the scores", len(bins.Cuts)-first)
	}
}

// The order within a bin is lost, and a weak model has many of its positive records in the lowest bins.
func TestAWeakModelOfARareOutcomeKeepsItsAUROCOnAThousandRecords(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 4))
	draw := func(records int) (keys []int64) {
		for range records {
			keys = append(keys, int64(-2700+300*rng.NormFloat64()))
		}
		slices.Sort(keys)
		return keys
	}
	table := tableOf(&wire.Target{Classes: []string{"no", "yes"}, Bins: 128})
	cuts := binfit.Sample{Axis: logits, Keys: draw(5000), Positive: 0.06}.Fit(table, false, nil).Cuts
	misses := 0
	for range 500 {
		keys := draw(1000)
		var positives, gap float64 // in pairs: a positive record takes the mean rank of its bin in place of its own
		for rank, key := range keys {
			if rng.Float64() >= logits.Value(key) {
				continue
			}
			bin, _ := slices.BinarySearch(cuts, key)
			from, to := 0, len(keys)
			if bin > 0 {
				from, _ = slices.BinarySearch(keys, cuts[bin-1]+1)
			}
			if bin < len(cuts) {
				to, _ = slices.BinarySearch(keys, cuts[bin]+1)
			}
			positives, gap = positives+1, gap+float64(from+to-1)/2-float64(rank)
		}
		if math.Abs(gap)/positives/(1000-positives) > 0.002 {
			misses++
		}
	}
	if misses > 10 {
		t.Errorf("the bins moved AUROC by over 0.002 on %d of 500 panels", misses)
	}
}
