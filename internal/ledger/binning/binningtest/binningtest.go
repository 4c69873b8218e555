// Package binningtest makes bins of risk for tests.
package binningtest

import (
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Equal returns an even number of bins of equal width, or nil for 0.
func Equal(count int) *binning.Bins {
	if count == 0 {
		return nil
	}
	edges := make([]float32, count-1)
	for i := range edges {
		edges[i] = float32(i+1) / float32(count)
	}
	return Checked(0, binning.Between(edges...))
}

// Checked returns the bins as a challenge with this threshold reads them. It panics if they are refused.
func Checked(threshold float32, given *wire.Bins) *binning.Bins {
	bins, err := binning.New(&wire.Target{Bins: uint32(len(given.Risks)), Threshold: threshold}, given)
	if err != nil {
		panic(err)
	}
	return bins
}

// Fixed returns bins for a submission to bring that suit any roughly calibrated model. They have the edges of bins that are waived.
func Fixed(targets []*wire.Target) *wire.Bins {
	all, err := binning.All(target.Tables(targets), binning.Waived())
	if err != nil {
		panic(err)
	}
	joined := binning.Joined(all)
	return &wire.Bins{Edges: joined.Edges, Risks: joined.Risks}
}
