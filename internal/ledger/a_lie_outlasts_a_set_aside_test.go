package ledger_test

import (
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// K26: before the set-aside, the lie of seat 0 is on record, that of seat 1 has one accuser, and that of seat 2 has none.
func TestEachLieOverASubmissionThatWasSetAsideGoesOnRecordOnce(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), equalSets(5, 100), "ada")
	number := c.Save("ada", "sepsis", "model")
	accuse := func(seat uint32, members ...uint32) {
		c.Block(c.Vouches(members, &wire.Vouch{FalseReports: []*wire.ReportRef{lt.MadeUp(number, seat, "false")}})...)
	}
	accuse(0, 0, 1)
	accuse(1, 0)
	c.Pass(&wire.Motion{To: &wire.Motion_SetAside{SetAside: &wire.SetAside{Submission: c.Tally(number).Id, Grounds: wire.Grounds_GROUNDS_REQUESTED}}})
	accuse(0, 2, 3)
	accuse(1, 1)
	accuse(2, 0, 1)
	accuse(2, 2, 3)
	accuse(3, 0)
	if got := lt.Must(c.View().Directory()).Lies; got != 3 {
		t.Errorf("%d lies are on record, want 3", got)
	}
	if lt.Must(c.View().Hospital("h2")).Duties[0].Barred {
		t.Error("a lie that held nothing up bars its hospital")
	}
	if c.Block(c.Vouches(c.Quorum(), &wire.Vouch{Reports: []*wire.ReportRef{lt.MadeUp(number, 4, "")}})...).Verdicts[0] == nil {
		t.Error("a report counts on a tally that was set aside")
	}
}
