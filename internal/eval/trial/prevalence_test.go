//go:build linux && cgo

package trial

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// withQuietNoise returns what is published of some counts in a challenge with the least noise, if every draw of that is 0.
func withQuietNoise(c metrics.Counts) *metrics.Metrics {
	signed := func(table [][]uint64) [][]int64 {
		rows := make([][]int64, len(table))
		for i, row := range table {
			for _, count := range row {
				rows[i] = append(rows[i], int64(count))
			}
		}
		return rows
	}
	c.Signed = &metrics.Noisy{Matrix: signed(c.Matrix), Histogram: signed(c.Histogram), Sigma: 6.3, Records: c.Records()}
	return new(must(c.Metrics()))
}

// missedAUROCs returns the share of some panels on which a model's AUROC misses its limit, noise aside, in the bins that a sample of 1,000 gives it.
// So few bins as a challenge with noise has are scored as there. A figure that is left out misses if the sample has labels.
// The only feature is the model's log odds. They are normal about a mean, and the outcome's are higher by a shift.
func missedAUROCs(t *testing.T, bins uint32, labelled bool, mean, shift float64, panels, size int) float64 {
	spec, random := defaultTerms(bins, "x"), rand.New(rand.NewPCG(1, 2))
	noisy := bins == counts.NoisyBins
	if noisy {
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
		tables, figures, err := score(layout, set.Labels, own)
		figures = must(figures, err)
		if noisy {
			figures = withQuietNoise(tables[0].Counts)
		}
		if given := figures.AUROC; given != nil {
			missed += one(math.Abs(*given-exactOf(set.Labels, widen(own.risks)).AUROC) > 0.002)
		} else if labelled && figures.LeftOut["auroc"] != "" {
			missed++
		}
	}
	return missed / float64(panels)
}

func TestASamplesLabelsSpaceTheBinsForNoiseOfAModelWhoseRisksAreFarTooLow(t *testing.T) {
	if missedAUROCs(t, counts.NoisyBins, true, -2, 4, 1, 100_000) > 0 {
		t.Error("the AUROC misses its limit")
	}
}

func TestRisksThatAreFarTooLowGetNoWrongAUROCFromASampleWithoutLabels(t *testing.T) {
	if missedAUROCs(t, counts.NoisyBins, false, -2, 4, 1, 100_000) > 0 {
		t.Error("the AUROC misses its limit")
	}
}

func TestASamplesLabelsSpaceTheBinsForNoiseOfAModelWhoseRisksAreFarTooHigh(t *testing.T) {
	for _, shift := range []float64{-4, -5, -6} {
		if missedAUROCs(t, counts.NoisyBins, true, 2, shift, 1, 100_000) > 0 {
			t.Errorf("at a shift of %v, the AUROC misses its limit or is left out", shift)
		}
	}
}

func TestASamplesLabelsBringASmallPanelsAUROCNearer(t *testing.T) {
	with, without := missedAUROCs(t, target.MaxBins, true, 0, 0, 2000, 150), missedAUROCs(t, target.MaxBins, false, 0, 0, 2000, 150)
	t.Logf("with labels %v, and without %v", with, without)
	if with > without*2/3 {
		t.Errorf("it misses on %.1f%% of the panels, and on %.1f%% without labels", 100*with, 100*without)
	}
}

func TestTwiceTheBinsKeepTheAUROCOfARareOutcomeOnAThousandRecords(t *testing.T) {
	if missed := missedAUROCs(t, target.MaxLoneBins, true, -4, 0, 500, 1000); missed > 0 {
		t.Errorf("it misses on %.1f%% of the panels", 100*missed)
	}
}

func TestNoAUROCMissesItsLimitOnAFewDozenPositiveRecords(t *testing.T) {
	if bugtest.StillOpen(t, "W43") {
		return
	}
	if missed := missedAUROCs(t, target.MaxLoneBins, true, -4, 0, 200, 500); missed > 0 {
		t.Errorf("it misses on %.1f%% of the panels", 100*missed)
	}
}
