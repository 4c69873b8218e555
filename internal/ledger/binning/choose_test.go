package binning

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestABinToWhichTheIntegerModelMovesAHeapIsTied(t *testing.T) {
	first, second := target.Numbered(2, 3), target.Numbered(2, 3)
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{first, second}}
	for name, c := range map[string]struct {
		own, scored []float32 // of three records, for both targets
		want        []uint32
		risk        float32 // that then stands for the bin which the second target's records are in
	}{
		"moved":               {[]float32{0.9, 0, 0.9, 0, 0.9, 0}, []float32{0.9, 2e-5, 0.9, 2e-5, 0.9, 2e-5}, []uint32{3, 4}, 2e-5},
		"ranked by the file":  {[]float32{0.9, 0, 0.9, 1e-7, 0.9, 2e-7}, []float32{0.9, 2e-5, 0.9, 2e-5, 0.9, 2e-5}, []uint32{3}, 0.2},
		"ranked as they move": {[]float32{0.9, 0, 0.9, 0, 0.9, 0}, []float32{0.9, 2e-5, 0.9, 3e-5, 0.9, 4e-5}, []uint32{3}, 0.2},
	} {
		bins := &wire.Bins{Edges: []float32{0.2, 0.5, 1e-6, 0.5}, Risks: []float32{0.1, 0.3, 0.9, 0, 0.2, 0.9}, Tied: []uint32{3}}
		MarkMovedTies(spec, bins, c.own, c.scored)
		if !slices.Equal(bins.Tied, c.want) {
			t.Errorf("%s: the tied bins are %v, want %v", name, bins.Tied, c.want)
		}
		if want := []float32{0.1, 0.3, 0.9, 0, c.risk, 0.9}; !slices.Equal(bins.Risks, want) {
			t.Errorf("%s: the bins' risks are %v, want %v", name, bins.Risks, want)
		}
	}
}
