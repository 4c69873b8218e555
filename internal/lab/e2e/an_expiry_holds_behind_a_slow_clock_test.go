package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The members are down for two hours, in which the last one's clock stands still. Someone has kept two requests from before that.
func TestOneSlowClockBringsBackNoRequestThatHasExpired(t *testing.T) {
	c := startRogues(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	organiser, err := identity.ReadKey(c.OrganiserKey())
	ok(t, err)
	invitation := func(name string, life time.Duration) (*wire.Signed, func() bool) {
		team := identity.NewKey()
		invite := &wire.Entry_Invite{Invite: &wire.Invite{Challenge: "sepsis", Team: team.TeamCard(name)}}
		return organiser.SignEntry(c.Trust.ID, &wire.Entry{Step: invite, ExpiresMs: time.Now().Add(life).UnixMilli()}), func() bool {
			_, err := c.Client.Team(c.ctx, team.Public())
			return err == nil
		}
	}
	posted, postedCounts := invitation("posted", ledger.RequestLifeMs*time.Millisecond)
	relayed, relayedCounts := invitation("relayed", ledger.RequestLifeMs*time.Millisecond)
	lasting, lastingCounts := invitation("lasting", 3*time.Hour)
	c.returnWithoutOne(2*time.Hour, 2*time.Hour, 0)

	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	for _, d := range c.doors(c.keyOf(c.Members[0]))[1:] {
		stream, err := d.link.Open(ctx, link.GossipStream)
		ok(t, err)
		go stream.Next() // to hear the answers to its pings
		for _, entry := range []*wire.Signed{relayed, lasting} {
			ok(t, stream.Send(&wire.GossipMessages{Messages: []*wire.GossipMessage{{Is: &wire.GossipMessage_Entry{Entry: wire.Encode(entry)}}}}))
		}
	}
	for _, d := range c.doors(nil)[1:3] {
		if _, err := d.Post(c.ctx, posted); err == nil {
			t.Error("a member took a request that had expired")
		}
	}
	for !lastingCounts() {
		ok(t, c.ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
	if postedCounts() || relayedCounts() {
		t.Errorf("nearly two hours after their expiry, a posted request counts: %t; and one that a member passed on: %t", postedCounts(), relayedCounts())
	}
}

// The members are down for five minutes. They vouch by their own clocks, and only then hear the slow one, which holds the ledger's time back.
func TestASubmissionThatCameBeforeASlowClockWasHeardIsSaved(t *testing.T) {
	k := newTask("sepsis", 5)
	c := startRogues(t, setup{tasks: []*task{k}})
	each(c.Members, (*local.Node).Stop)
	c.tell(rogue.ClockOffBy(5*time.Minute), c.Members[1:3]...)
	c.tell(rogue.Timeless, c.Members[3])
	for _, n := range c.Members[1:] {
		c.restart(n)
	}
	saved := make(chan error, 1)
	go func() {
		_, err := c.submitWithin(4*time.Minute, k.linear(1))
		saved <- err
	}()
	for waits := false; !waits; time.Sleep(100 * time.Millisecond) {
		view, err := c.Client.Consortium(c.ctx)
		ok(t, err)
		agenda, err := view.Agenda()
		ok(t, err)
		waits = len(agenda.Offers) > 0 && len(agenda.Offers[0].Vouchers) == 3
		if len(saved) > 0 {
			t.Fatalf("it did not wait for the ledger's time, so nothing was tested: %v", <-saved)
		}
	}
	c.tell(rogue.ClockOffBy(-time.Hour), c.Members[3])
	began := time.Now()
	ok(t, <-saved)
	t.Log("it was saved", time.Since(began).Round(time.Second), "after the slow clock was heard")
}
