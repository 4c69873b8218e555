package ledger_test

import (
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAListOfTeamsIsInvitedWholeOrNotAtAll(t *testing.T) {
	c := lt.New(4)
	c.Pass(lt.ChallengeMotion(c.Spec("sepsis")))
	var cards []*wire.Card
	for i := range ledger.MaxInvited + 3 {
		name := fmt.Sprint("team-", i)
		cards = append(cards, c.Key(name).TeamCard(name))
	}
	invite := func(list ...*wire.Card) uint32 {
		c.Block(c.Entry(lt.Organiser, &wire.Entry{Step: &wire.Entry_Invite{Invite: &wire.Invite{Challenge: "sepsis", Team: list[0], MoreTeams: list[1:]}}}))
		return lt.Must(c.View().Challenge("sepsis")).Teams
	}
	if got := invite(cards[:2]...); got != 2 {
		t.Fatalf("%d teams are invited", got)
	}
	for flaw, list := range map[string][]*wire.Card{
		"a name twice":        {cards[2], c.Key("other").TeamCard(cards[2].Name)},
		"a key twice":         {cards[2], c.Key(cards[2].Name).TeamCard("other")},
		"one invited already": {cards[2], cards[0]},
		"an empty card":       {cards[2], {}},
		"too many":            cards[2:],
	} {
		got := invite(list...)
		if _, err := c.View().Team(cards[2].Key); got != 2 || err == nil {
			t.Errorf("a list with %s counted", flaw)
		}
	}
	if got := invite(cards[3:]...); got != ledger.MaxInvited+2 {
		t.Errorf("%d teams are invited after the longest list", got)
	}
}
