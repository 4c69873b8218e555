package ledger_test

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// "Scores publish while at least t authority members are up", and the network may delay anything. One member of twelve
// lies. Three honest members come late, once. From then on eleven honest members are up and do all that they can.
func TestOneLiarAndLateReviewsDoNotLoseTheKeyForGood(t *testing.T) {
	const liar = 11
	c, late := lt.Found(12, 9), []uint32{0, 1, 2}
	honest := c.Everyone()[:liar]
	speak := func() {
		c.Block(slices.DeleteFunc(lt.Each(honest, c.Dealing), func(entry []byte) bool { return entry == nil })...)
	}
	c.Accept(append([][]byte{c.BadDeal(liar, late...)}, lt.Each(honest[len(late):], c.Dealing)...)...)
	for range 150 { // 15 s, without the three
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
		for range 10 { // 200 s
			speak()
			for range 40 {
				c.BlockAt(c.At.TimeMs+500, c.NextProposer())
			}
		}
	}
	settle()
	if holders() < 11 {
		t.Errorf("only %d of the 11 honest members hold a share, and 9 are needed to decrypt", holders())
	}

	change := c.Replacement(liar, 12)
	c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, lt.ChangeMotion(change)) })...)
	honest = append(honest, 12)
	settle()
	if !lt.Must(c.View().Reconfiguration()).Ready {
		t.Error("the members cannot replace the liar, which takes a resharing")
	}
}
