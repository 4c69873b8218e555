package e2e

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// One double vote is enough to put a member on record. The others must not be held up by its further ones.
func TestAFloodOfDoubleVotesDoesNotHoldUpTheLedger(t *testing.T) {
	if bugtest.StillOpen(t, "L3") {
		return
	}
	const votes = 600_000 // about 120 MB
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	height, order := c.atRest()
	victim := order[1:2]
	liar := c.takeOver(order[3], height, victim...)
	began := time.Now()
	for range votes {
		hash := make([]byte, 32)
		rand.Read(hash)
		liar.send(victim, liar.vote(0, prevote, types.BlockID{Hash: hash, PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash}}))
	}
	t.Logf("the flood took %v", time.Since(began).Round(time.Millisecond))
	time.Sleep(watchFor)
	liar.leave()

	for i := range 3 {
		began = time.Now()
		ok(t, c.inviteWithin(2*goesOnWithin))
		t.Logf("entry %d took %v", i, time.Since(began).Round(time.Millisecond))
	}
}
