package ledger_test

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// "Scores publish while at least t authority members are up", and the network may delay anything. One member of twelve
// lies. Three honest members' reviews come late, once. From then on eleven honest members are up and do all that they can.
func TestOneLiarAndLateReviewsDoNotLoseTheKeyForGood(t *testing.T) {
	if bugtest.StillOpen(t, "L4") {
		return
	}
	const liar = 11
	c, late := lt.Found(12, 9), []uint32{0, 1, 2}
	honest := c.Everyone()[:liar]
	speak := func() {
		c.Block(slices.DeleteFunc(lt.Each(honest, c.Dealing), func(entry []byte) bool { return entry == nil })...)
	}
	c.Accept(append(lt.Each(honest, c.Dealing), c.BadDeal(liar, late...))...)
	c.Accept(lt.Each(c.Everyone()[len(late):], c.Dealing)...)
	for range 150 { // 15 s, without the three reviews
		if lt.Must(c.View().Ceremony(1)).Round() == dkg.Finished {
			break
		}
		c.Block()
	}

	holders := func() (n int) {
		for _, member := range honest {
			if ceremony, err := c.View().KeyCeremony(lt.Must(c.View().Roster()).KeyEpoch); err == nil {
				if _, err := ceremony.Share(c.Member(member).DealKey()); err == nil {
					n++
				}
			}
		}
		return n
	}
	settle := func() {
		for range 10 { // 200 s, which is twenty times a round's limit
			speak()
			for range 40 {
				c.BlockAt(c.At.TimeMs+500, c.NextProposer())
			}
		}
	}
	settle()
	if holders() >= 9 {
		return
	}
	t.Errorf("only %d of the 11 honest members hold a share, and 9 are needed to decrypt; the resharing is still %v", holders(),
		lt.Must(c.View().Ceremony(lt.Must(c.View().Agenda()).Ceremony)).Round())

	change := c.Replacement(liar, 12)
	c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, lt.ChangeMotion(change)) })...)
	honest = append(honest, 12)
	settle()
	if !lt.Must(c.View().Reconfiguration()).Ready {
		t.Error("nor can the members replace the liar, since that takes a resharing too")
	}
}
