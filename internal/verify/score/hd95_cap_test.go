package score_test

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/verify/score"
)

func TestTheIntervalOfHD95EndsAtItsCap(t *testing.T) {
	const records, steps, most = 50, 10_000, 10
	mask := &wire.Mask{Regions: []*wire.Region{{Name: "core"}}, Hd95Cap: most}
	spec := &wire.ChallengeSpec{RankBy: "dice", Targets: []*wire.Target{{Mask: mask, Loss: &wire.Loss{Rule: wire.Loss_RULE_MASK, Steps: steps, Parts: 1}}}}
	layout := form.Layout(spec)
	layout.Integers = slices.Repeat([]uint32{steps}, layout.TotalsInPart()*records)
	clear(layout.Integers[:layout.TotalsInPart()])
	cells := records * len(layout.Tables)
	row := &wire.Row{Tally: 1, Figures: version.Figures.Newest(), Cohort: []uint32{0}, Counts: lt.Must(layout.CountOutcomes(make([]int, cells), make([]uint16, cells)))}
	s := lt.Must(score.Of(spec, &wire.Panel{Seats: []*wire.Seat{{Records: records}}}, row))
	if ends, given := s.Metrics.Intervals["hd95"]; !given || ends[1] > most {
		t.Errorf("with a cap of %d, HD95 has the interval %v", most, ends)
	}
}
