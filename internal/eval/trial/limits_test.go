package trial

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAGapPastItsLimitStopsAModelUnlessItIsChanceOrTheTeamsOwnBins(t *testing.T) {
	spec := defaultTerms(64, "x")
	layout := must(ledger.LayoutWith(spec, binningtest.Fixed(spec.Targets)))
	for name, c := range map[string]struct {
		records int
		span    float64 // of the risks
		stretch float32 // by the integer model
		ownBins bool
		stop    string
		warns   bool
	}{
		"bins that fit":        {20_000, 0.9, 1, false, "", false},
		"few records":          {40, 0.9, 1, false, "", false},
		"close risks":          {20_000, 0.1, 1, false, "bins of risk cannot show", false},
		"close, in own bins":   {20_000, 0.1, 1, true, "", true},
		"other integer values": {20_000, 0.9, 0.7, false, "the integer model", false},
	} {
		var own, scored answers
		var labels []int
		rng := rand.New(rand.NewPCG(1, 2))
		for range c.records {
			chance := rng.Float64()
			risk := float32(0.5 + c.span*(chance-0.5))
			labels = append(labels, int(one(rng.Float64() < chance)))
			own.risks, scored.risks = append(own.risks, risk), append(scored.risks, 0.5+c.stretch*(risk-0.5))
			own.classes = append(own.classes, int(one(risk > 0.5)))
		}
		scored.classes = own.classes
		r := &Result{ownBins: c.ownBins}
		r.holdToLimits(layout, labels, widen(own.risks), own, scored)
		if (r.FarOff == nil) != (c.stop == "") || (r.FarOff != nil && !strings.Contains(r.FarOff.Error(), c.stop)) || (len(r.Warnings) > 0) != c.warns {
			t.Errorf("%s: got %v, and the warnings %q", name, r.FarOff, r.Warnings)
		}
	}
}

// The bins of a challenge with noise lose about half of the limit of any ordinary model, and chance adds as much on a small sample.
func TestASmallSampleStopsNoOrdinaryModelInTheBinsForNoise(t *testing.T) {
	spec, stopped := target.Numbered(2, counts.NoisyBins), 0
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 2))
		var own answers
		var labels []int
		for range 1000 {
			risk := 1 / (1 + math.Exp(-1.5*random.NormFloat64()))
			own.classes, own.risks, labels = append(own.classes, int(one(risk > 0.5))), append(own.risks, float32(risk)), append(labels, int(one(random.Float64() < risk)))
		}
		layout, r := must(ledger.LayoutWith(&wire.ChallengeSpec{Targets: []*wire.Target{spec}}, binning.Choose(spec, true, own.risks))), new(Result)
		r.holdToLimits(layout, labels, widen(own.risks), own, own)
		stopped += int(one(r.FarOff != nil))
	}
	if stopped > 1 {
		t.Errorf("%d of 500 samples stop the model", stopped)
	}
}

// The bins were fitted to risks that lie five times as wide apart.
func TestBinsForNoiseThatDoNotFitStillStopAModel(t *testing.T) {
	spec, random := target.Numbered(2, counts.NoisyBins), rand.New(rand.NewPCG(1, 2))
	var own answers
	var labels []int
	var wide []float32
	for range 2000 {
		chance := random.Float64()
		labels, wide = append(labels, int(one(random.Float64() < chance))), append(wide, float32(chance))
		own.classes, own.risks = append(own.classes, int(one(chance > 0.5))), append(own.risks, float32(0.5+(chance-0.5)/5))
	}
	layout, r := must(ledger.LayoutWith(&wire.ChallengeSpec{Targets: []*wire.Target{spec}}, binning.Choose(spec, true, wide))), new(Result)
	r.holdToLimits(layout, labels, widen(own.risks), own, own)
	if r.FarOff == nil {
		t.Error("it is not stopped")
	}
}

// A forest gives the records that it was fitted on risks near 0 and 1, where bins that suit other records are wide.
func TestAModelThatIsStoppedForItsBinsIsToldToTryOtherRecords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var own answers
	var labels []int
	var elsewhere []float32
	for i := range 2000 {
		own.classes, own.risks = append(own.classes, i%2), append(own.risks, 0.05*random.Float32()+0.95*float32(i%2))
		labels, elsewhere = append(labels, i%2), append(elsewhere, 0.3+0.4*random.Float32())
	}
	r := new(Result)
	r.holdToLimits(fittedTo(target.Numbered(2, counts.NoisyBins), elsewhere), labels, widen(own.risks), own, own)
	if r.FarOff == nil || !strings.Contains(r.FarOff.Error(), "records that it has not seen") {
		t.Errorf("got %v", r.FarOff)
	}
}
