package ledger_test

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// The founders use only their identity keys and the ledger, and the report is made after the handover.
func TestAfterAGrowthFewerThanTMembersCannotOpenAReport(t *testing.T) {
	if bugtest.StillOpen(t, "Q14") {
		return
	}
	c := openAmongFour().Clone()
	founders, first := c.Quorum(), lt.Must(c.View().Key(lt.Must(c.View().Challenge("sepsis")).KeyEpoch))
	c.Change(c.Addition(5))
	number := c.Save("ada", "sepsis", "model")
	c.Collect(number)
	alone := lt.Must(first.Sum([]byte("one hospital"), c.CheckedReports(number)[:1]))
	var sent []tally.SentShare
	for _, m := range founders {
		share := lt.Must(lt.Must(c.View().Ceremony(form.Sharing(first))).Share(c.Member(m).DealKey()))
		sent = append(sent, tally.SentShare{Member: share.Member(), Bytes: lt.Must(tallyprover.Share(share, alone))})
	}
	shares, _ := alone.CheckShares(sent)
	if counts, err := alone.Decrypt(shares); err == nil {
		t.Errorf("t is %d, and %d members read %v from a hospital that counted %v", c.Roster().Threshold, len(founders), counts, c.Counts(number, 0))
	}
}
