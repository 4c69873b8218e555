package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A liar aims a bad share at a member. That member needs nobody's help, and no resharing.
func TestAStrandedMemberGetsAShareByItself(t *testing.T) {
	c := lt.Found(4, 3)
	c.Accept(append([][]byte{c.BadDeal(3, 0)}, lt.Each([]uint32{0, 1, 2}, c.Dealing)...)...)
	_, err := lt.Must(c.View().KeyCeremony(1)).Share(c.Member(0).DealKey())
	if err != nil || c.At.Roster != 0 || lt.Must(c.View().Agenda()).Ceremonies != 1 {
		t.Errorf("its share gives %v, and the roster is %v", err, c.Roster())
	}
	if lie := lt.Must(c.View().Lie(1)); lie.Liar.Name != "m3" {
		t.Errorf("the lie on record is %v", lie)
	}
}

// Three members are away for the whole of the first ceremony. Three liars aim bad shares at them in every resharing.
func TestWhoeverIsAwayHoldsAShareAndLiarsCanBeReplaced(t *testing.T) {
	c := lt.Found(12, 9)
	away, liars := []uint32{0, 1, 2}, []uint32{9, 10, 11}
	c.Accept(lt.Each(everyoneExcept(c, away...), c.Dealing)...)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 5), "ada")
	c.Score("ada", "sepsis", "first") // by members 0 to 8
	lies := 0
	for i, liar := range liars {
		change := c.Replacement(liar, uint32(12+i))
		c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, lt.ChangeMotion(change)) })...)
		c.Accept(lt.Each(liars[i:], func(m uint32) []byte { return c.BadDeal(m, away...) })...)
		lies += len(liars[i:])
		c.Reshare()
		c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.HandOver(m, change) })...)
		c.Accept(lt.Each(c.Quorum(), c.Dealing)...)
		if number := c.Score("ada", "sepsis", fmt.Sprint(i)); c.Tally(number).Result == nil {
			t.Fatal("no score")
		}
	}
	if got := lt.Must(c.View().Directory()).Lies; got != uint64(lies) {
		t.Errorf("%d of %d bad deals are on record", got, lies)
	}
	for _, member := range c.Everyone() {
		lt.Must(lt.Must(c.View().KeyCeremony(1)).Share(c.Member(member).DealKey()))
	}
}

func TestADealFitsAmongTheMostMembersAndNothingElseMayBeAsLarge(t *testing.T) {
	c := lt.Found(identity.MaxMembers, identity.Quorum(identity.MaxMembers))
	deal := c.Dealing(0)
	if len(deal) <= form.MaxEntryBytes || len(deal) > ledger.MaxDealBytes(identity.MaxMembers) {
		t.Fatalf("a deal has %d bytes", len(deal))
	}
	c.Accept(deal)
	if dealt := lt.Must(c.View().Ceremony(1)).Dealt(); len(dealt) != 1 {
		t.Errorf("the dealers so far are %v", dealt)
	}
	dealOf := func(c *lt.Consortium, size int) []byte {
		return c.Entry("m1", &wire.Entry{Step: &wire.Entry_Dealing{Dealing: &wire.Dealing{Ceremony: 1, Message: &wire.Dealing_Deal{Deal: make([]byte, size)}}}})
	}
	few := lt.Found(12, 9)
	for name, verdict := range map[string]error{
		"a vouch as large as a deal": c.Block(c.Vouch(0, &wire.Vouch{Shared: make([]uint64, form.MaxEntryBytes)})).Verdicts[0],
		"a deal over its own limit":  c.Block(dealOf(c, ledger.MaxDealBytes(identity.MaxMembers))).Verdicts[0],
		"a large deal among twelve":  few.Block(dealOf(few, dkg.DealSize(200, 200))).Verdicts[0],
	} {
		if wire.ReasonOf(verdict) != wire.Reason_REASON_MALFORMED {
			t.Errorf("%s gets %v", name, verdict)
		}
	}
}
