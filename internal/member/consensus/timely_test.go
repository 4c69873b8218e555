package consensus

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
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
