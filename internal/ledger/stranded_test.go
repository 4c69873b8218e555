package ledger_test

import (
	"errors"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

func TestAStrandedMemberGetsAShareByItself(t *testing.T) {
	c := lt.Found(4, 3)
	until := func(round dkg.Round, number uint32) {
		for range 200 {
			if lt.Must(c.View().Ceremony(number)).Round() == round {
				return
			}
			c.Block()
		}
		t.Fatalf("key generation %d is never %v", number, round)
	}
	share := func() error {
		_, err := lt.Must(c.View().KeyCeremony(1)).Share(c.Member(0).DealKey())
		return err
	}
	c.Accept(append(lt.Each([]uint32{0, 1, 2}, c.Dealing), c.BadDeal(3, 0))...)
	c.Accept(lt.Each([]uint32{1, 2, 3}, c.Dealing)...)
	until(dkg.Finished, 1)
	before := lt.Must(c.View().Key(1))
	if err := share(); !errors.Is(err, dkg.ErrStranded) {
		t.Fatalf("the absent member's share gives %v", err)
	}

	c.Accept(c.Dealing(0))
	c.Accept(lt.Each([]uint32{1, 2, 3}, c.Dealing)...)
	until(dkg.Reviewing, 2)
	c.Accept(lt.Each(c.Everyone(), c.Dealing)...)
	after := lt.Must(c.View().Key(1))
	if err := share(); err != nil || after.Collective() != before.Collective() || c.At.Roster != 0 || lt.Must(c.View().Agenda()).Ceremony != 0 {
		t.Errorf("after the resharing, its share gives %v, and the roster is %v", err, c.Roster())
	}
	if lie := lt.Must(c.View().Lie(1)); lie.Liar.Name != "m3" {
		t.Errorf("the lie on record is %v", lie)
	}
}
