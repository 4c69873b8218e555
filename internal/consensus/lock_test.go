package consensus

import (
	"bytes"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"

	"github.com/tallyboard/tallyboard/internal/identity"
)

// CometBFT votes for a block that it accepts, and for no block otherwise. If the signer refuses
// that vote, and the member is one of exactly a quorum, the round never ends.
func TestARecalledLockLeavesAVoteForEveryProposal(t *testing.T) {
	key := identity.NewKey()
	lock := vote(openSigner(t, newDisk(t), key), 10, 1, precommit, 'A')
	for proposed, want := range map[byte]byte{'A': 'A', 'B': 0} {
		a := &app{signer: openSigner(t, newDisk(t), key)}
		a.signer.Recall([][]byte{lock}, 0)
		block := proposed
		if verdict, _ := a.ProcessProposal(t.Context(), &abci.RequestProcessProposal{Height: 10, Hash: bytes.Repeat([]byte{proposed}, 32)}); !verdict.IsAccepted() {
			block = 0
		}
		if vote(a.signer, 10, 2, prevote, block) == nil || block != want {
			t.Errorf("it has no vote, or the wrong one, when %c is proposed", proposed)
		}
	}
}
