//go:build linux && cgo

package trial

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// missedAUROCs returns the share of some panels on which a model's AUROC misses its limit, before any noise, in the bins that a sample of 1,000 gives it.
// The only feature is the model's log odds. They are normal about a mean, and the outcome's are higher by a shift.
func missedAUROCs(t *testing.T, noisy, labelled bool, mean, shift float64, panels, size int) float64 {
	spec, random := defaultTerms(64, "x"), rand.New(rand.NewPCG(1, 2))
	if noisy {
		spec = defaultTerms(counts.NoisyBins, "x")
		spec.Noise = new(wire.Noise)
	}
	draw := func(n int) (set *records.Set, own answers) {
		set = &records.Set{Schema: challenge.Schema(spec)}
		for range n {
			x := math.Round(1000*(mean+1.5*random.NormFloat64())) / 1000
			set.Features, set.Labels = append(set.Features, float32(x)), append(set.Labels, int(one(random.Float64() < 1/(1+math.Exp(-x-shift)))))
			own.classes, own.risks = append(own.classes, int(one(x > 0))), append(own.risks, float32(1/(1+math.Exp(-x))))
		}
		return set, own
	}
	b := onnx.NewBuilder()
	b.Output(b.Op("Sigmoid", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	sample, _ := draw(1000)
	if !labelled {
		sample.Labels = nil
	}
	r := must(Run(t.Context(), spec, b.Model().Bytes(), sample, nil))
	if r.FarOff != nil {
		t.Fatalf("the model is stopped: %v", r.FarOff)
	}
	spec.Noise = nil
	layout, missed := must(ledger.LayoutWith(spec, r.Bins)), 0.0
	for range panels {
		set, own := draw(size)
		_, figures, err := score(layout, set.Labels, own)
		if given := must(figures, err).AUROC; given != nil {
			missed += one(math.Abs(*given-exactOf(set.Labels, widen(own.risks)).AUROC) > 0.002)
		}
	}
	return missed / float64(panels)
}

func TestASamplesLabelsSpaceTheBinsForNoiseOfAModelWhoseRisksAreFarTooLow(t *testing.T) {
	if missedAUROCs(t, true, true, -2, 4, 1, 100_000) > 0 {
		t.Error("the AUROC misses its limit")
	}
}

func TestRisksThatAreFarTooLowGetNoWrongAUROCFromASampleWithoutLabels(t *testing.T) {
	if bugtest.StillOpen(t, "W140") {
		return
	}
	if missedAUROCs(t, true, false, -2, 4, 1, 100_000) > 0 {
		t.Error("the AUROC misses its limit")
	}
}

func TestASamplesLabelsBringASmallPanelsAUROCNearer(t *testing.T) {
	with, without := missedAUROCs(t, false, true, 0, 0, 2000, 150), missedAUROCs(t, false, false, 0, 0, 2000, 150)
	t.Logf("with labels %v, and without %v", with, without)
	if with > without*2/3 {
		t.Errorf("it misses on %.1f%% of the panels, and on %.1f%% without labels", 100*with, 100*without)
	}
}

func TestNoAUROCMissesItsLimitOnAFewDozenPositiveRecords(t *testing.T) {
	if bugtest.StillOpen(t, "W43") {
		return
	}
	if missed := missedAUROCs(t, false, true, -4, 0, 200, 500); missed > 0 {
		t.Errorf("it misses on %.1f%% of the panels", 100*missed)
	}
}
