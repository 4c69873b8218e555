package tallies_test

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// No block is made, as in an outage, so the team keeps its whole quota.
func TestATeamWhoseModelsWereNeverSavedIsNotTurnedAway(t *testing.T) {
	if bugtest.StillOpen(t, "R160") {
		return
	}
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.MaxModelBytes = uint32(len(membertest.Model(1)))
	c.Launch(spec, slices.Repeat([]uint64{10}, hospitals), "ada")
	r := stoppedRig(t, c)
	for sent := range 2*ledger.DailyQuota + 1 {
		file := membertest.Model(float32(sent + 1))
		submission := &wire.Submission{Challenge: "sepsis", Model: wire.Hash(file), ModelBytes: uint32(len(file)), Day: ledger.Day(c.At.TimeMs)}
		offer, err := r.Admit(&wire.SubmitRequest{Submission: c.Key("ada").Sign(c.Trust.ID, submission), Model: file}, false)
		if err == nil {
			err = r.Worker.Accept(t.Context(), offer)
		}
		if link.RetryAfter(err) > 0 {
			t.Fatalf("after %d models, of which none was saved, the team must wait %v: %v", sent, link.RetryAfter(err), err)
		}
		if err != nil {
			bugtest.SetUpFailed(t, err)
		}
	}
}
