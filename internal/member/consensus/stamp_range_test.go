package consensus

import (
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/clock"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A member that has just started has heard exactly a quorum of clocks, and so goes by the earliest of them.
func TestALiarsClockCannotMakeAVoteUnsignable(t *testing.T) {
	if bugtest.StillOpen(t, "L1") {
		return
	}
	c := ledgertest.Found(4, 3)
	agreed := clock.New(time.Now, func() (*wire.Roster, uint32) { return c.Trust.Latest(), 0 })
	agreed.Hear(1, time.Now().UnixMilli())
	agreed.Hear(3, -1<<50) // before the year 1
	signer := ledgertest.Must(OpenSigner(newDisk(t), c.Member(0), c.Trust))
	s := &stamper{PrivValidator: signer, now: agreed.Agreed, consensus: new(cmtconsensus.State)}
	defer func() {
		if p := recover(); p != nil {
			t.Errorf("signing a vote for no block panics, which stops the member: %v", p)
		}
	}()
	ledgertest.Must(0, s.SignVote(signer.chain, &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 1, Timestamp: time.Now()}))
}
