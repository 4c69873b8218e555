package counts_test

import (
	"math"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestANumbersErrorsAreCountedOnceThePredictionIsClipped(t *testing.T) {
	targets := []*wire.Target{{Label: "stay", Bins: 2, Grid: []float32{0, 3}, ErrorScale: &wire.Scale{High: 3}}, target.Numbered(2, 0)}
	if err := target.Check(targets); err != nil {
		t.Fatal(err)
	}
	l := counts.Layout{Tables: target.Counted(targets)}
	l.Binning, _ = binning.All(l.Tables, binning.Waived())
	truths, predictions := []float32{0, 1, 1, 1, 3}, []float32{1e30, 1.4, 1.6, float32(math.NaN()), -7}
	counted, err := l.CountFunc(make([]int, 3*len(truths)), func(int) []float32 { return truths }, func(i int) (int, float32) { return 0, predictions[i/2] })
	if err != nil {
		t.Fatal(err)
	}
	parts, err := l.Split(counted)
	if err != nil {
		t.Fatal(err)
	}
	if got, want := parts[0][2].Histogram[0], []uint64{1, 0, 1, 1, 1, 0, 1}; !slices.Equal(got, want) {
		t.Errorf("the errors from -3 to 3 are counted as %v, want %v", got, want)
	}
}
