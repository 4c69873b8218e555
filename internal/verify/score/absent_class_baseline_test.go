package score

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/metrics"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestTheBaselineHoldsWhenAClassHasNoRecords(t *testing.T) {
	table := target.Tables([]*wire.Target{target.Numbered(3, 0)})[0]
	s, err := resultOf(&wire.Row{Figures: 2}, []metrics.Counts{{Table: table, Matrix: [][]uint64{{10, 10, 0}, {7, 50, 3}, {0, 0, 0}}}})
	if err != nil {
		t.Fatal(err)
	}
	constant, err := metrics.Counts{Matrix: [][]uint64{{0, 20, 0}, {0, 60, 0}, {0, 0, 0}}}.Metrics()
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"balanced_accuracy", "macro_f1"} {
		if got, want := *s.Baseline(name), *constant.Named(name); math.Abs(got-want) > 1e-12 {
			t.Errorf("%s: the baseline is %.4f, and a model that ignores the patient gets %.4f", name, got, want)
		}
	}
}

// A mean over labels passes over one that no record has, and so must its baseline.
func TestTheBaselineHoldsWhenALabelHasNoRecords(t *testing.T) {
	tables := target.Tables([]*wire.Target{target.Numbered(2, 2), target.Numbered(2, 2)})
	var constant []metrics.Counts
	for i, positives := range []uint64{40, 0} {
		cells := [][]uint64{{100 - positives, 0}, {positives, 0}}
		constant = append(constant, metrics.Counts{Table: tables[i], Matrix: cells, Histogram: cells, Bins: binningtest.Equal(2)})
	}
	s, err := resultOf(&wire.Row{Figures: 2}, constant)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"average_precision", "auroc", "accuracy"} {
		// Among so few records, a random order has an average precision a little over the prevalence.
		if got, want := *s.Baseline(name), *s.Metrics.Named(name); math.Abs(got-want) > 0.02 {
			t.Errorf("%s: the baseline is %.4f, and a model that ignores the patient gets %.4f", name, got, want)
		}
	}
}
