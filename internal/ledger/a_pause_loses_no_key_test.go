package ledger_test

import (
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// Three of twelve members lie, which is f. One honest member misses ten seconds of the key generation, and is then back for good.
func TestNineHonestMembersCanDecryptAfterOneOfThemWasPaused(t *testing.T) {
	c := lt.Found(12, 9)
	honest, liars := c.Everyone()[:9], c.Everyone()[9:]
	// The bad deal comes first, so that nothing but its own proofs can keep it out of the key.
	c.Accept(append([][]byte{c.BadDeal(liars[2], honest[0])}, lt.Each(c.Everyone()[1:11], c.Dealing)...)...)
	runFor(c, 30_000)
	// From here on the liars say nothing, and the nine honest members do all that they can, for five minutes.
	for range 20 {
		for _, member := range honest {
			if dealing := c.Dealing(member); dealing != nil {
				c.Block(dealing)
			}
		}
		runFor(c, 15_000)
	}
	holders := 0
	for _, member := range honest {
		if _, err := lt.Must(c.View().KeyCeremony(lt.Must(c.View().Roster()).KeyEpoch)).Share(c.Member(member).DealKey()); err == nil {
			holders++
		}
	}
	if holders < 9 {
		t.Errorf("9 honest members are up, and %d hold a share of the key", holders)
	}
}
