package e2e

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// A member that alone precommitted a block loses its disk. Its peers remind it of that lock, and it then votes for no other block.
// But nobody proposes that block again, and without its prevote no other gets the quorum that would end the lock.
//
// The scripted member signs nothing twice. It prevotes nil, as a slow one would, and then stops.
func TestARecalledLockDoesNotStopALedgerThatNeedsTheMember(t *testing.T) {
	if bugtest.StillOpen(t, "L11") {
		return
	}
	c, cut, height, order := cutOffAtTurn(t)
	a, b, wiped := order[1], order[2], order[3]
	proposer := c.takeOver(order[0], height, a, b, wiped)
	cut.Lock()
	mend := sync.OnceFunc(cut.Unlock)
	defer mend()
	time.Sleep(watchFor)

	block := proposer.block()
	_, proposal := proposer.proposal(0, block, proposer.encode(block))
	proposer.send(to(a, b, wiped), proposal...)
	proposer.send(to(wiped), proposer.voteOf(a, 0, prevote), proposer.voteOf(b, 0, prevote))
	proposer.send(to(a, b), proposer.vote(0, prevote, noBlock), proposer.voteOf(wiped, 0, precommit))
	proposer.voteOf(a, 1, prevote)
	proposer.voteOf(b, 1, prevote)
	proposer.leave()
	wiped.Kill()
	ok(t, os.RemoveAll(wiped.Data()))
	mend()

	c.restart(wiped)
	ok(t, c.inviteWithin(2*goesOnWithin))
}
