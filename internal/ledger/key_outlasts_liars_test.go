package ledger_test

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A liar can aim bad shares at those who are away during a ceremony,
// and with t = n − f every honest member's share is needed once the liars go quiet: to decrypt, and to reshare.

// The member's guide has the key generated as soon as a quorum of founders is up.
func TestOneLiarCannotHoldTheKeyOfFoundersWhoStartLate(t *testing.T) {
	const liar = 8
	c, late := lt.Found(12, 9), []uint32{9, 10, 11}
	early := everyoneExcept(c, late...)
	c.Accept(append(lt.Each(early[:liar], c.Dealing), c.BadDeal(liar, late...))...)
	playCeremonies(c, early, 30)
	if lt.Must(c.View().Roster()).KeyEpoch == 0 {
		playCeremonies(c, c.Everyone(), 60) // the key waited for the late ones, as it should
	}
	wantHonestMembersToHoldTheKey(t, c, liar)
}

// The liars spoil each other's shares, and then that of a member who is down while a resharing runs.
func TestThreeLiarsAndOneRestartCannotTakeAKeyThatIsInUse(t *testing.T) {
	const restarting, dealer, accomplice = 0, 10, 11
	c := lt.Found(12, 9)
	c.Accept(append([][]byte{c.BadDeal(dealer, accomplice)}, lt.Each(everyoneExcept(c, dealer), c.Dealing)...)...)
	playCeremonies(c, everyoneExcept(c, accomplice), 30)
	if lt.Must(c.View().Roster()).KeyEpoch == 0 {
		playCeremonies(c, c.Everyone(), 60)
	}
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, 5), "ada")
	c.Score("ada", "sepsis", "first")
	c.Collect(c.Save("ada", "sepsis", "second"))

	// One honest member is down for half a minute, as for an upgrade.
	change := &wire.Change{Threshold: 9}
	c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, lt.ChangeMotion(change)) })...)
	c.Accept(c.BadDeal(dealer, restarting))
	playCeremonies(c, everyoneExcept(c, restarting), 30)
	c.Accept(lt.Each(everyoneExcept(c, restarting)[:9], func(m uint32) []byte { return c.HandOver(m, change) })...)
	if sharing := form.Sharing(lt.Must(c.View().Key(1))); sharing != 2 {
		t.Fatalf("the key is in sharing %d, and not in the one that the liar tried to spoil", sharing)
	}
	wantHonestMembersToHoldTheKey(t, c, 9, dealer, accomplice)
}

// wantHonestMembersToHoldTheKey runs two minutes in which the liars are silent, and all the others are up.
func wantHonestMembersToHoldTheKey(t *testing.T, c *lt.Consortium, liars ...uint32) {
	t.Helper()
	honest := everyoneExcept(c, liars...)
	playCeremonies(c, honest, 120)
	ceremony, holders := lt.Must(c.View().KeyCeremony(1)), 0
	for _, member := range honest {
		if _, err := ceremony.Share(c.Member(member).DealKey()); err == nil {
			holders++
		}
	}
	if needed := ceremony.Key().Threshold(); holders < needed {
		t.Errorf("%d honest members are up, and %d hold a share, where it takes %d to decrypt a score or to change the members", len(honest), holders, needed)
	}
}

func everyoneExcept(c *lt.Consortium, some ...uint32) []uint32 {
	return slices.DeleteFunc(c.Everyone(), func(member uint32) bool { return slices.Contains(some, member) })
}

// playCeremonies has some members send whatever is due, for so many seconds.
func playCeremonies(c *lt.Consortium, members []uint32, seconds int) {
	var entries [][]byte
	for block := range 2 * seconds {
		// Nothing new is due unless an entry has come.
		if len(entries) > 0 || block%8 == 0 {
			entries = slices.DeleteFunc(lt.Each(members, c.Dealing), func(entry []byte) bool { return entry == nil })
		}
		c.BlockAt(c.At.TimeMs+500, members[block%len(members)], entries...)
	}
}
