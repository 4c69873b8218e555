package e2e

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/lab/rogue"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Every member's clock moves ahead, which leaves the clients' slow. The ledger is idle, so its time stays where it was,
// as it does in an outage. The first move is as far as an idle ledger's time can lag.
func TestAClientWhoseClockIsSlowActsOrIsToldWhy(t *testing.T) {
	k := newTask("sepsis", 5)
	c := startRogues(t, setup{tasks: []*task{k}})
	organiser, err := identity.ReadKey(c.OrganiserKey())
	ok(t, err)
	// As a command does, each client starts from the checkpoint that the one before it kept.
	command := func(key *identity.Key) *client.Client {
		ok(t, c.Client.CatchUp(c.ctx))
		fresh, err := client.New(c.Trust, key, link.Routes{})
		ok(t, err)
		t.Cleanup(fresh.Close)
		fresh.Remember(c.Client.Seen())
		return fresh
	}
	// Any longer, and the idle ledger's next block would come to the client's aid.
	ctx, cancel := context.WithTimeout(c.ctx, 4*time.Minute)
	defer cancel()
	invite := func(name string) error {
		return command(organiser).Invite(ctx, "sepsis", identity.NewKey().TeamCard(name))
	}
	moveClocks := func(ahead time.Duration) {
		for height := uint64(0); height != c.Client.Height(); ok(t, c.Client.CatchUp(ctx)) { // until the ledger rests
			height = c.Client.Height()
			time.Sleep(2 * time.Second)
		}
		c.tell(rogue.ClockOffBy(ahead), c.Members...)
		time.Sleep(2 * time.Second) // for the members to hear of each other's
	}

	moveClocks(ledger.RequestLifeMs*time.Millisecond + time.Minute)
	ok(t, invite("first"))

	moveClocks(2 * time.Hour)
	err = invite("second")
	t.Log(err)
	if err != nil && !strings.Contains(err.Error(), "clock") {
		t.Fatalf("an invitation failed, and not for the clock: %v", err)
	}
	_, err = command(nil).Submit(ctx, c.Teams[0].Key, "sepsis", k.linear(0).file, "")
	t.Log(err)
	if err != nil && !strings.Contains(err.Error(), "clock") {
		t.Fatalf("a submission failed, and not for the clock: %v", err)
	}

	// Once some blocks have brought the ledger's time up to the members' clocks, it stands in for the client's.
	for _, name := range []string{"third", "fourth", "fifth"} {
		c.await(func() error {
			invitation := &wire.Invite{Challenge: "sepsis", Team: identity.NewKey().TeamCard(name)}
			return c.Client.Post(ctx, &wire.Entry{Step: &wire.Entry_Invite{Invite: invitation}})
		})
	}
	ok(t, invite("sixth"))
}
