package bench

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

func TestAnInterpolatedFigureIsWrong(t *testing.T) {
	spec := &wire.ChallengeSpec{Targets: []*wire.Target{target.Numbered(2, 2)}, RankBy: "auroc"}
	for version, isWrong := range map[uint32]bool{1: true, 2: false} {
		s, err := score.Of(spec, new(wire.Panel), &wire.Row{Figures: version, Bins: binning.Between(0.5), Counts: []uint64{80, 20, 10, 30, 80, 20, 10, 30}})
		if err != nil {
			t.Fatal(err)
		}
		if err := checkFigures(s); (err != nil) != isWrong {
			t.Errorf("in version %d, got %v", version, err)
		}
	}
}
