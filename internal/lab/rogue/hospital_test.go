package rogue

import (
	"context"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The history checker takes any report of such a hospital's for a broken promise, so the lie must be told in full.
func TestAHospitalThatAsksForTwoCoinsNeverTurnsHonest(t *testing.T) {
	c, saved, id := lt.New(4), false, wire.Hash(nil)
	h := newRogueHospital(&liar{t.TempDir(), c.Member(0), c.Trust}, nil)
	h.isSaved = func(context.Context, *wire.ResultCommitment) bool { return saved }
	lt.Must(0, Tell(h.folder, workload.Recommit))

	early := &wire.Request{Is: &wire.Request_Commitment{Commitment: h.key.Sign(c.Trust.ID, &wire.ResultCommitment{TallyId: id, Digest: id, Terms: id})}}
	for try, step := range []struct{ saved, truthful bool }{{false, false}, {false, false}, {true, false}, {true, true}} {
		saved = step.saved
		if truthful := lt.Must(h.change(t.Context(), 0, early)) == early; truthful != step.truthful {
			t.Errorf("request %d has the true commitment: %v", try, truthful)
		}
	}
	exact := &wire.Request{Is: &wire.Request_Report{Report: wire.Encode(h.key.Sign(c.Trust.ID, &wire.Report{Tally: 1, TallyId: id}))}}
	if _, err := h.change(t.Context(), 4, exact); err == nil {
		t.Error("a member that has come since is sent the exact proof")
	}
}
