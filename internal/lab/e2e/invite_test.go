package e2e

import (
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestOneRefusedTeamKeepsNoOtherOutOfAnInvitation(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	cards := []*wire.Card{identity.NewKey().TeamCard(c.Teams[0].Name)}
	for i := range 3 * ledger.MaxInvited {
		cards = append(cards, identity.NewKey().TeamCard(fmt.Sprint("guest-", i)))
	}
	if err := c.Client.Invite(c.ctx, "sepsis", cards...); wire.ReasonOf(err) != wire.Reason_REASON_CONFLICT {
		t.Errorf("a name that is taken gave %v", err)
	}
	challenge, _, err := c.Client.Challenge(c.ctx, "sepsis")
	ok(t, err)
	if want := len(c.Teams) + len(cards) - 1; int(challenge.Teams) != want {
		t.Errorf("%d teams are invited, want %d", challenge.Teams, want)
	}
	ok(t, c.Client.Invite(c.ctx, "sepsis", cards[1:]...))
}
