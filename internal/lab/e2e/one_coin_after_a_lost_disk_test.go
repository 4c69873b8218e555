package e2e

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Promises 56 and 91. The members lose their disks one at a time, each after the last has caught up, and nobody
// among them lies. This is TestASnapshotGivesNoSecondCoin, with the cure that the member's guide gives for damage.
func TestMembersThatLostTheirDisksGiveNoSecondCoin(t *testing.T) {
	if bugtest.StillOpen(t, "W21") {
		return
	}
	k, given := sampledTask(5)
	c := start(t, setup{tasks: []*task{given}})
	key := c.keyOf(c.Hospitals[0])
	c.Hospitals[0].Kill()
	pending := c.submit(k.linear(1))
	// answered returns how many members give their share of the coin for some results.
	answered := func(results string) (shares int) {
		commitment := key.Sign(c.Trust.ID, &wire.ResultCommitment{Tally: pending.tally, TallyId: pending.id, Digest: wire.Hash([]byte(results))})
		for _, door := range c.doors(key) {
			for range 10 {
				ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
				err := door.request(ctx, &wire.Request{Is: &wire.Request_Commitment{Commitment: commitment}})
				cancel()
				if err == nil {
					shares++
					break
				}
				time.Sleep(500 * time.Millisecond)
			}
		}
		return shares
	}
	if shares := answered("first"); shares < 3 {
		t.Fatalf("%d members answered the first commitment", shares)
	}
	for _, member := range c.Members[1:] {
		member.Kill()
		ok(t, os.RemoveAll(member.Data()))
		ok(t, os.Truncate(member.Log(), 0))
		c.restart(member)
		c.awaitLog(member, "fully replicated")
	}
	if shares := answered("second"); shares >= 3 {
		t.Errorf("%d of 4 members answered a second commitment, which is a whole second coin", shares)
	}
}
