package tallies_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
)

// R160. While no quorum confirms the member's state, the team sends one model after another, and gives each up.
func TestAnOutageLeavesATeamRoomForItsWholeQuota(t *testing.T) {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.MaxModelBytes = uint32(len(membertest.Model(1)))
	c.Launch(spec, slices.Repeat([]uint64{10}, hospitals), "ada")
	r, weight := stoppedRig(t, c), float32(0)
	send := func(ctx context.Context) error {
		weight++
		offer, err := r.Admit(r.Request("ada", "sepsis", membertest.Model(weight)), false)
		if err != nil {
			return err
		}
		return r.Worker.Accept(ctx, offer)
	}
	r.Block()
	r.FallBehind()
	for range 2 * ledger.DailyQuota {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		_ = send(ctx) // none is saved either way
		cancel()
	}
	r.CatchUp()
	for sent := range ledger.DailyQuota {
		if err := send(t.Context()); err != nil {
			t.Fatalf("after the outage and %d more: %v", sent, err)
		}
	}
}
