package e2e

import (
	"sync"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// A member that is one block behind is left to CometBFT's gossip, which here never brings it the block.
// Three honest members of four are then up and linked, so the ledger must go on.
//
// A member that waits for a decided block forgets the decision if it then sees a quorum's prevotes in a later round.
// It holds the precommits already, so none that it is sent again takes it back.
func TestAMemberThatSkipsARoundAfterADecisionCatchesUp(t *testing.T) {
	if bugtest.StillOpen(t, "C1") {
		return
	}
	c, cut, height, order := cutOffAtTurn(t)
	a, b, slow := order[1], order[2], order[3]
	liar := c.takeOver(order[0], height, a, b, slow)
	cut.Lock()
	mend := sync.OnceFunc(cut.Unlock)
	defer mend()
	time.Sleep(watchFor)

	block := liar.block()
	id, proposal := liar.proposal(0, block, liar.encode(block))
	liar.send(to(a, b), proposal...)
	liar.send(to(a, b), liar.vote(0, prevote, id), liar.vote(0, precommit, noBlock))
	liar.send(to(slow), liar.voteOf(a, 0, precommit), liar.voteOf(b, 0, precommit), liar.vote(0, precommit, id))
	liar.send(to(slow), liar.voteOf(a, 1, prevote), liar.voteOf(b, 1, prevote), liar.vote(1, prevote, noBlock))
	liar.awaitRound(slow, 1)
	liar.send(to(a, b), &cmtconsensus.VoteSetMaj23Message{Height: liar.height, Type: precommit, BlockID: id})
	time.Sleep(200 * time.Millisecond)
	liar.send(to(a, b), liar.vote(0, precommit, id))
	liar.awaitDecided(a)
	liar.awaitDecided(b)
	liar.leave()
	mend()

	err := c.inviteWithin(goesOnWithin)
	if err != nil {
		slow.Kill()
		c.restart(slow)
		t.Fatalf("%v\nafter a restart of %s: %v", err, slow.Name, c.inviteWithin(goesOnWithin))
	}
}
