package ledger_test

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// Three of twelve members lie, which is f. One honest member misses ten seconds of the key generation, and is then back for good.
func TestNineHonestMembersCanDecryptAfterOneOfThemWasPaused(t *testing.T) {
	if bugtest.StillOpen(t, "L4") {
		return
	}
	c := lt.Found(12, 9)
	honest, liars := c.Everyone()[:9], c.Everyone()[9:]
	c.Accept(append(lt.Each(c.Everyone()[:11], c.Dealing), c.BadDeal(liars[2], honest[0]))...)
	c.Accept(lt.Each(c.Everyone()[1:], c.Dealing)...)
	for i := 0; i < 60 && lt.Must(c.View().Ceremony(1)).Round() == dkg.Reviewing; i++ {
		runFor(c, 500)
	}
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
		t.Errorf("9 honest members are up, and %d hold a share of the key; the resharing that would mend it is still %v",
			holders, lt.Must(c.View().Ceremony(lt.Must(c.View().Agenda()).Ceremony)).Round())
	}
}
