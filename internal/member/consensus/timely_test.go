package consensus

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAProposalThatMayBeLateGetsAVoteOnlyIfItHadOne(t *testing.T) {
	late := false
	a := &app{inTime: func(entries [][]byte, _ time.Duration) [][]byte {
		if late {
			return entries[1:]
		}
		return entries
	}}
	entries := [][]byte{[]byte("choice"), []byte("vouch")}
	if !a.isTimely(5, []byte("first"), entries) {
		t.Error("a timely proposal is refused")
	}
	late = true
	if a.isTimely(5, []byte("second"), entries) {
		t.Error("a proposal that may be late is accepted")
	}
	if !a.isTimely(5, []byte("first"), entries) {
		t.Error("a proposal on which others may have locked is refused")
	}
}

// Every entry has expired by the time that it is proposed, and by more when it is voted on.
func TestAnEntryThatExpiresOnItsWaySpoilsNoProposal(t *testing.T) {
	var overdue time.Duration
	a := &app{packer: newPacker(4), dropWaiting: func() { t.Error("it emptied the mempool") }}
	a.inTime = func(entries [][]byte, grace time.Duration) [][]byte {
		if overdue > grace {
			return nil
		}
		return entries
	}
	entries := [][]byte{[]byte("request")}
	overdue = 30 * time.Second
	if proposal, _ := a.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Txs: entries}); len(proposal.Txs) == 0 {
		t.Error("it is not proposed")
	}
	overdue = time.Minute
	if !a.isTimely(5, []byte("first"), entries) {
		t.Error("an honest proposal is refused")
	}
	overdue++
	if a.isTimely(5, []byte("second"), entries) {
		t.Error("a liar's proposal is accepted after the grace")
	}
}

// The ledger's time waits for a slow clock, so only the vote stands between a liar's proposal and a request that has expired.
func TestNoMemberVotesForARequestThatHasExpiredBehindASlowClock(t *testing.T) {
	if bugtest.StillOpen(t, "X31") {
		return
	}
	c := lt.New(4)
	r, now := membertest.New(t, c).Replica, time.UnixMilli(c.At.TimeMs).Add(time.Hour)
	r.Latest = func() time.Time { return now }
	passes := func(overdue time.Duration) bool {
		request := &wire.Entry{Step: &wire.Entry_Open{Open: &wire.Open{Challenge: "sepsis"}}, ExpiresMs: now.Add(-overdue).UnixMilli()}
		a := &app{packer: newPacker(4), inTime: r.InTime, dropWaiting: func() {}}
		return a.isTimely(5, []byte("block"), [][]byte{wire.Encode(c.Member(1).SignEntry(c.Trust.ID, request))})
	}
	if passes(2 * time.Minute) {
		bugtest.SetUpFailed(t, "it votes for one that expired two minutes ago")
	}
	if passes(50 * time.Second) {
		t.Error("it votes for one that expired 50 s ago")
	}
}
