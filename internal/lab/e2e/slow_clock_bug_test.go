package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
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
	k := newTask("sepsis", 5)
	k.file.Closes, k.file.Final = &challenge.Time{Time: time.Now().Add(time.Hour)}, new(false)
	c := startRogues(t, setup{tasks: []*task{k}})
	c.returnWithoutOne(2*time.Hour, 2*time.Hour, 0)
	c.submitWithin(15*time.Second, k.linear(1)) // the threat model excepts one that comes before any block
	if status, err := c.submitWithin(15*time.Second, k.linear(2)); err == nil {
		t.Errorf("tally %d was saved an hour after the close", status.Tally)
	}
}

func TestOneSlowClockStopsNoTimer(t *testing.T) {
	k := newTask("sepsis", 10)
	k.file.Silence, k.file.Stall = "5s", "6s" // so that the wait for its return ends with its silence
	c := startRogues(t, setup{tasks: []*task{k}})
	c.Hospitals[0].Kill()
	c.returnWithoutOne(0, 0, -24*time.Hour)
	status, err := c.submitWithin(45*time.Second, k.linear(1))
	ok(t, err)
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	for status.Score == nil {
		time.Sleep(100 * time.Millisecond)
		status, err = c.Client.Status(ctx, status.ID)
		ok(t, err)
	}
}

// afterACloseThatOneClockMissed returns the first of a team's two submissions to a challenge with a final, an hour after its close.
func afterACloseThatOneClockMissed(t *testing.T) (*cluster, submission) {
	c, first := anHourBeforeAClose(t)
	c.returnWithoutOne(2*time.Hour, 2*time.Hour, 0)
	return c, first
}

func anHourBeforeAClose(t *testing.T) (*cluster, submission) {
	public, blind := newTask("sepsis", 5), newTask("sepsis-final", 5)
	c := layOut(t, setup{hospitals: 5})
	each(c.Members, func(n *local.Node) { n.Wrapper = rogue.Command })
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	c.giveFinalRecords(public, blind)
	file := public.file
	file.Closes, file.Final = &challenge.Time{Time: time.Now().Add(time.Hour)}, new(true)
	c.admitFile(file)
	ok(t, c.Enrol(c.ctx, c.Hospitals...))
	c.awaitFinal(func(f *client.Final) bool { return len(f.Panel.Seats) == 5 })
	ok(t, c.Client.Invite(c.ctx, "sepsis", c.Teams[0].Key.TeamCard(c.Teams[0].Name)))
	ok(t, c.Client.Open(c.ctx, "sepsis"))
	first := c.submit(public.linear(1))
	c.score(c.submit(public.linear(2)))
	return c, first
}

// choiceOf is signed to last, as a team would that meant to be late.
func (c *cluster) choiceOf(s submission) *wire.Signed {
	choose := &wire.Entry_Choose{Choose: &wire.Choose{Submission: s.id, Revision: 1}}
	return c.Teams[0].Key.SignEntry(c.Trust.ID, &wire.Entry{Step: choose, ExpiresMs: time.Now().Add(3 * time.Hour).UnixMilli()})
}

func (c *cluster) expectNoChoice() {
	c.t.Helper()
	for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(200 * time.Millisecond) {
		team, err := c.Client.Team(c.ctx, c.Teams[0].Key.Public())
		ok(c.t, err)
		if chosen := state.EntrantOf(team, "sepsis").GetChosen(); chosen != 0 {
			c.t.Fatalf("tally %d was chosen an hour after the close", chosen)
		}
	}
}

func TestOneSlowClockLetsNoChoiceInAfterTheClose(t *testing.T) {
	c, first := afterACloseThatOneClockMissed(t)
	for _, d := range c.doors(nil)[1:] {
		if _, err := d.Post(c.ctx, c.choiceOf(first)); err == nil {
			t.Error("a member took a choice an hour after the close")
		}
	}
	c.expectNoChoice()
}

func TestALyingMemberCannotBringInALateChoiceBehindASlowClock(t *testing.T) {
	c, first := afterACloseThatOneClockMissed(t)
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	for _, d := range c.doors(c.keyOf(c.Members[0]))[1:] {
		stream, err := d.link.Open(ctx, link.GossipStream)
		ok(t, err)
		go stream.Next() // to hear the answers to its pings
		ok(t, stream.Send(&wire.GossipMessages{Messages: []*wire.GossipMessage{{Is: &wire.GossipMessage_Entry{Entry: wire.Encode(c.choiceOf(first))}}}}))
	}
	c.expectNoChoice()
	c.tell(rogue.ClockOffBy(2*time.Hour), c.Members[3])
	c.awaitFinal(func(f *client.Final) bool { return f.Challenge.Closed })
	c.expectNoChoice()
}

// The two honest members that are up then have no agreed time, so their votes leave the ledger's time where it was.
func TestAMemberThatHidesItsClockLetsNoChoiceInAfterTheClose(t *testing.T) {
	c, first := anHourBeforeAClose(t)
	each(c.Members, (*local.Node).Stop)
	c.tell(rogue.ClockOffBy(2*time.Hour), c.Members[1:3]...)
	c.tell(rogue.Timeless, c.Members[3])
	for _, n := range c.Members[1:] {
		c.restart(n)
	}
	ok(t, c.newClient().CatchUp(c.ctx))
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	for _, d := range c.doors(c.keyOf(c.Members[3]))[1:3] {
		stream, err := d.link.Open(ctx, link.GossipStream)
		ok(t, err)
		go stream.Next() // to hear the answers to its pings
		ok(t, stream.Send(&wire.GossipMessages{Messages: []*wire.GossipMessage{{Is: &wire.GossipMessage_Entry{Entry: wire.Encode(c.choiceOf(first))}}}}))
	}
	for _, d := range c.doors(nil)[1:3] {
		if _, err := d.Post(c.ctx, c.choiceOf(first)); err == nil {
			t.Error("a member took a choice an hour after the close")
		}
	}
	c.expectNoChoice()
}
