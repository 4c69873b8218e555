package consensus

import (
	"testing"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtwire "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// K15
func TestNobodyWaitsForAProposerThatSaysThatItIsSilent(t *testing.T) {
	a := startAlone(t)
	next := a.Trust.Genesis.Members[a.others[1]]
	for _, silent := range []bool{true, false} {
		a.Node.Heard(next)
		a.SaysSilent(next, silent)
		if away := a.nextIsAway(&cmtproto.Vote{Type: precommit, Height: 1}); away != silent {
			t.Errorf("after the word %t, it is passed over: %t", silent, away)
		}
	}
}

// K15
func TestNoPeerIsToldOfACommitBeforeTheFirstBlock(t *testing.T) {
	step := &cmtwire.NewRoundStep{Height: 1, Round: 1, Step: uint32(cstypes.RoundStepCommit)}
	for last, dropped := range map[int32]bool{-1: false, 0: true, 1: true} {
		step.LastCommitRound = last
		if new(heldPeer).needsNot(p2p.Envelope{Message: step}) != dropped {
			t.Errorf("with a last commit in round %d, it is sent: %t", last, dropped)
		}
	}
}
