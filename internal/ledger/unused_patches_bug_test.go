package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger/cohort"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Seven hospitals of three cells are revoked one after another, and nothing is scored in between.
func TestPatchesThatNoScoreHasUsedStandInNoCohortsWay(t *testing.T) {
	s := newStage(15, nil)
	cells := func() []*wire.Cell { return lt.Must(s.View().Panel("sepsis/test")).Cells }
	for range 2 {
		away := slices.MaxFunc(cells(), func(a, b *wire.Cell) int { return len(a.Seats) - len(b.Seats) }).Seats[0]
		s.wait(time.Minute, s.sealed(s.saveWithout(15, away)))
		s.Accept(s.Working(lt.HospitalName(away)))
		s.serve(nil, firstSeats(15)...)
	}
	a, b, c := cells()[0].Seats, cells()[1].Seats, cells()[2].Seats
	revoked := []uint32{a[3], b[3], a[2], b[2], a[4], c[3], c[0]}
	var sums [][]int
	for _, seats := range [][]uint32{a, b, c, firstSeats(15, revoked...)} {
		var sum []int
		for _, seat := range seats {
			sum = append(sum, int(seat))
		}
		sums = append(sums, sum)
	}
	if leak, err := cohort.Exposed(sums, 5); leak != nil || err != nil {
		t.Fatal("the sum over those who remain is not safe")
	}
	var recovered *stage
	for _, seat := range revoked {
		recovered = &stage{Consortium: s.Clone()}
		s.revoke(seat)
		s.wait(4*time.Second, nil)
	}
	// Blocks that a recovery gave up may have had a sum that lacked those patches.
	recovered.RecoveredAt = recovered.At.Height + 1
	recovered.revoke(revoked[6])
	recovered.wait(4*time.Second, nil)
	if recovered.refusal("ada") == nil {
		t.Error("patches from before a recovery were forgotten")
	}
	if err := s.refusal("ada"); err != nil {
		t.Errorf("without %v, and with the patches %v: %v", revoked, lt.Must(s.View().Panel("sepsis/test")).Patches, err)
	}
}
