package trial

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestTheExactCIndexCountsEveryComparablePair(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for records := range 100 {
		times, rows, risks := make([]float32, records), make([]int, records), make([]float32, records)
		for i := range times {
			times[i], rows[i], risks[i] = float32(random.IntN(8)), random.IntN(6), float32(random.IntN(5))
		}
		var right, pairs float64
		for i := range times {
			for j := range times {
				if rows[i]%2 == 1 && (times[j] > times[i] || (times[j] == times[i] && rows[j]%2 == 0)) {
					right, pairs = right+float64(1+cmp.Compare(risks[i], risks[j]))/2, pairs+1
				}
			}
		}
		got, defined := exactConcordance(times, rows, risks)["c_index"]
		if defined != (pairs > 0) || (defined && got != right/pairs) {
			t.Fatalf("on %d records it is %v, and pair by pair %v", records, got, right/pairs)
		}
	}
}

func TestACIndexThatItsBinsPutFarOffIsStopped(t *testing.T) {
	random, spec := rand.New(rand.NewPCG(1, 2)), &wire.Target{Label: "days", Event: "died", Bins: 24}
	var own answers
	var times []float32
	for range 4000 {
		risk := random.NormFloat64()
		own.classes, own.risks, times = append(own.classes, 0), append(own.risks, float32(risk)), append(times, float32(random.ExpFloat64()*math.Exp(-risk)))
	}
	for step := range 12 {
		spec.Grid = append(spec.Grid, slices.Sorted(slices.Values(times))[(step+1)*len(times)/12-1])
	}
	var rows []int
	for _, time := range times {
		rows = append(rows, target.Outcome(spec, time, true))
	}
	for stopped, risks := range map[bool][]float32{false: own.risks, true: {2, 3}} {
		layout := must(ledger.LayoutWith(&wire.ChallengeSpec{Targets: []*wire.Target{spec}}, binning.Choose(spec, false, risks)))
		if r := new(Result); r.judgeValues(layout, rows, times, own, own) != nil || (r.FarOff != nil) != stopped {
			t.Errorf("in bins for %d risks, got %v", len(risks), r.FarOff)
		}
	}
}

// The smallest table that is held to the limit has 16 bins, and 18 rows.
func TestACIndexInSixteenBinsIsCloseOrStopped(t *testing.T) {
	random, spec := rand.New(rand.NewPCG(1, 2)), &wire.Target{Label: "days", Event: "died", Bins: 16}
	var own answers
	var times []float32
	for range 8000 {
		risk := random.NormFloat64()
		own.classes, own.risks, times = append(own.classes, 0), append(own.risks, float32(risk)), append(times, float32(random.ExpFloat64()*math.Exp(-2*risk)))
	}
	for step := range 8 {
		spec.Grid = append(spec.Grid, slices.Sorted(slices.Values(times))[(step+1)*len(times)/8-1])
	}
	var rows []int
	for _, time := range times {
		rows = append(rows, target.Outcome(spec, time, true))
	}
	layout, r := must(ledger.LayoutWith(&wire.ChallengeSpec{Targets: []*wire.Target{spec}}, binning.Choose(spec, false, own.risks))), new(Result)
	_, figures, err := score(layout, rows, own)
	if err := errors.Join(err, r.judgeValues(layout, rows, times, own, own)); err != nil {
		t.Fatal(err)
	}
	if shown := *figures.Merit("c_index"); math.Abs(shown-r.Exact["c_index"]) > 0.005 && r.FarOff == nil {
		t.Errorf("a C-index of %.4f would be published as %.4f, with the interval %.4f", r.Exact["c_index"], shown, figures.Intervals["c_index"])
	}
}

// On many records this table is within 0.001 of this model. On 400, the order of a few events within an interval moves it by more, by chance.
func TestASmallSampleStopsNoOrdinaryCIndexByChance(t *testing.T) {
	spec, stopped := &wire.Target{Label: "days", Event: "died", Bins: 24, Grid: binning.TimeGrid(nil, 8, 900, 0)}, 0
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 2))
		var own answers
		var times []float32
		var rows []int
		for range 400 {
			risk := 0.8 * random.NormFloat64()
			event, end := 300*random.ExpFloat64()/math.Exp(risk), 900*random.Float64()
			own.classes, own.risks, times = append(own.classes, 0), append(own.risks, float32(risk)), append(times, float32(min(event, end)))
			rows = append(rows, target.Outcome(spec, float32(min(event, end)), event <= end))
		}
		layout, r := must(ledger.LayoutWith(&wire.ChallengeSpec{Targets: []*wire.Target{spec}}, binning.Choose(spec, true, own.risks))), new(Result)
		if err := r.judgeValues(layout, rows, times, own, own); err != nil {
			t.Fatal(err)
		}
		stopped += int(one(r.FarOff != nil))
	}
	if stopped > 1 {
		t.Errorf("%d of 500 samples stop the model", stopped)
	}
}
