package binning

import (
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A pair is two models, submitted as one so that they can be compared on the same records. Its bins say nothing of risk:
// a record is in bin 2a + b, where a is the class that the first model gives it, and b the second's.

// PairBins is how many bins a pair uses. Any others stay empty.
const PairBins = 4

// CanPair says why a challenge with these tables cannot compare two models, if it cannot.
func CanPair(tables []target.Table) error {
	if len(tables) != 1 || tables[0].Kind != target.Risk || tables[0].Columns < PairBins {
		return errors.New("two models can be compared only in a challenge with one label, two classes and at least four bins")
	}
	return nil
}

// OfPair returns what a pair brings to a table of so many bins. Its model's score is a record's bin less 1.
// No score can pass the later cuts, so a team cannot keep some records out of a comparison.
func OfPair(count int) *wire.Bins {
	bins := &wire.Bins{Pair: true, Cuts: slices.Repeat([]int64{intmodel.MaxValue}, count-1)}
	copy(bins.Cuts, []int64{-1, 0, 1})
	return bins
}

func checkPair(tables []target.Table, given *wire.Bins) error {
	if err := CanPair(tables); err != nil {
		return err
	}
	if !isWaived(given) || !slices.Equal(given.Cuts, OfPair(tables[0].Columns).Cuts) {
		return errors.New("a pair of models brings the cuts that every pair has, and no edges or risks")
	}
	return nil
}

// pairPlaceholders have the threshold as their second edge, so that the confusion matrix is the first model's.
func pairPlaceholders(t *wire.Target) *wire.Bins {
	threshold, above := Threshold(t), int(t.Bins)-2
	bins := &wire.Bins{Edges: []float32{threshold / 2}}
	for i := range above {
		bins.Edges = append(bins.Edges, float32(float64(threshold)+(1-float64(threshold))*float64(i)/float64(above)))
	}
	bins.Risks = append(append(bins.Risks, bins.Edges...), 1)
	return bins
}
