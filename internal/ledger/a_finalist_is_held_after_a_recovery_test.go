package ledger_test

import (
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// F675: every hospital has run out of time, so nothing happens after the recovery that would have the final looked at again.
func TestAHeldFinalistStillSaysWhyAfterARecovery(t *testing.T) {
	c := lt.New(4)
	finalist := closedIntoAFinal(c, c.Spec("sepsis"), equalSets(5, 100), 2)[0]
	runFor(c, 70_000)
	held := func() string { return lt.Must(c.View().Status(c.Tally(finalist))).Held }
	before := held()
	c.RecoveredAt = c.At.Height + 1
	runFor(c, 70_000)
	if after := held(); before == "" || after != before {
		t.Errorf("it was held since %q, and after a recovery since %q", before, after)
	}
}

// F781.
func TestAHeldSubmissionStillSaysWhyAfterARecovery(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), equalSets(5, 100), "owls")
	number := c.Save("owls", "sepsis", "1")
	runFor(c, 70_000)
	held := func() string { return lt.Must(c.View().Status(c.Tally(number))).Held }
	before := held()
	c.RecoveredAt = c.At.Height + 1
	runFor(c, 70_000)
	if after := held(); before == "" || after != before {
		t.Errorf("it was held since %q, and after a recovery since %q", before, after)
	}
}
