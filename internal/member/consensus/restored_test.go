package consensus

import (
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// The node hears a quorum's precommits, and has no block.
func TestARestoredMemberDoesNotPrecommitAgainstADecidedBlock(t *testing.T) {
	for name, c := range map[string]struct {
		restored, signs bool
		block           types.BlockID
	}{
		"after a restore":        {true, false, randomBlock()},
		"after any other start":  {false, true, randomBlock()},
		"with no block to go by": {true, true, types.BlockID{}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := startAlone(t)
			signer := a.app.signer
			if c.restored {
				signer.Restored()
			}
			for _, id := range a.others {
				vote := a.prevote(id, c.block)
				vote.Type = cmtproto.PrecommitType
				vote.Signature = ledgertest.Must(a.keyOf(id).Sign(types.VoteSignBytes(a.chain, vote.ToProto())))
				a.hear(vote)
			}
			if c.signs {
				a.ownVote(cmtproto.PrecommitType)
				return
			}
			for a.consensus.GetRoundState().Step != cstypes.RoundStepCommit {
				time.Sleep(10 * time.Millisecond)
			}
			signer.mu.Lock()
			defer signer.mu.Unlock()
			if signer.last.At == votePosition(1, 0, cmtproto.PrecommitType) {
				t.Error("it has precommitted, and may have done so before for that block")
			}
		})
	}
}
