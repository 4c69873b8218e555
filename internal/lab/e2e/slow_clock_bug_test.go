package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
)

// returnWithoutOne stops every member, and starts all but the first with their clocks off by so much. None has then heard the absent one's.
func (c *cluster) returnWithoutOne(ahead ...time.Duration) {
	each(c.Members, (*local.Node).Stop)
	for i, n := range c.Members[1:] {
		c.tell(rogue.ClockOffBy(ahead[i]), n)
		c.restart(n)
	}
	ok(c.t, c.newClient().CatchUp(c.ctx))
	time.Sleep(3 * time.Second) // for the members to hear each other's clocks
}

func (c *cluster) submitWithin(limit time.Duration, m *model) (*client.Status, error) {
	ctx, cancel := context.WithTimeout(c.ctx, limit)
	defer cancel()
	return c.Client.Submit(ctx, c.Teams[0].Key, m.task.file.Name, m.file, "")
}

func TestOneClockThatIsADayBehindStopsNoSubmissionWhileAQuorumIsUp(t *testing.T) {
	if bugtest.StillOpen(t, "X31") {
		return
	}
	k := newTask("sepsis", 5)
	c := startRogues(t, setup{tasks: []*task{k}})
	c.returnWithoutOne(0, 0, -24*time.Hour)
	m := k.linear(1)
	status, err := c.submitWithin(45*time.Second, m)
	ok(t, err)
	c.score(submission{m, status.ID, status.Tally})
}

// The members are down for two hours, in which the challenge closes and the last one's clock stands still.
func TestOneSlowClockLetsNoSubmissionInAfterTheClose(t *testing.T) {
	if bugtest.StillOpen(t, "X32") {
		return
	}
	k := newTask("sepsis", 5)
	k.file.Closes, k.file.Final = &challenge.Time{Time: time.Now().Add(time.Hour)}, new(false)
	c := startRogues(t, setup{tasks: []*task{k}})
	c.returnWithoutOne(2*time.Hour, 2*time.Hour, 0)
	c.submitWithin(15*time.Second, k.linear(1)) // the threat model excepts one that comes before any block
	if status, err := c.submitWithin(15*time.Second, k.linear(2)); err == nil {
		t.Errorf("tally %d was saved an hour after the close", status.Tally)
	}
}
