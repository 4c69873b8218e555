package ledger_test

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestRecordsAndTheirPolicyAreTakenTogetherOrNotAtAll(t *testing.T) {
	c, panel := lt.New(4), form.TestPanel("sepsis")
	c.Launch(c.Spec("sepsis"), equalSets(4, 100), "ada", "bob")
	c.Pass(c.HospitalMotion("h4"))
	entry := func(change func(*wire.Enrol)) []byte {
		enrol := c.Enrolment("h4", "sepsis", 100, 0)
		enrol.Consent = &wire.Consent{Panel: panel, Revision: 1, Policy: &wire.Policy{RequiresApproval: true, Teams: []string{"bob"}}}
		change(enrol)
		return c.Entry("h4", &wire.Entry{Step: &wire.Entry_Enrol{Enrol: enrol}})
	}
	for flaw, refused := range map[string]struct {
		change func(*wire.Enrol)
		reason wire.Reason
	}{
		"another panel":  {func(e *wire.Enrol) { e.Consent.Panel = form.TrainingPanel("sepsis") }, wire.Reason_REASON_MALFORMED},
		"a later policy": {func(e *wire.Enrol) { e.Consent.Revision = 2 }, wire.Reason_REASON_REPLAYED},
		"a bad name":     {func(e *wire.Enrol) { e.Consent.Policy.Teams[0] = "No name" }, wire.Reason_REASON_MALFORMED},
		"a bad proof":    {func(e *wire.Enrol) { e.Records++ }, wire.Reason_REASON_BAD_PROOF},
	} {
		verdict := c.Block(entry(refused.change)).Verdicts[0]
		seats, consent := len(lt.Must(c.View().Panel(panel)).Seats), lt.Must(c.View().Consent(panel, "h4"))
		if wire.ReasonOf(verdict) != refused.reason || seats != 4 || consent.Revision != 0 {
			t.Errorf("%s gave %v, and left %d seats and the policy %v", flaw, verdict, seats, consent)
		}
	}
	c.Accept(entry(func(*wire.Enrol) {}))
	for team, want := range map[string]wire.Reason{"ada": wire.Reason_REASON_NOT_ALLOWED, "bob": wire.Reason_REASON_UNSPECIFIED} {
		if _, err := c.View().CheckSubmission(c.Submission(team, "sepsis", "1", ledger.Day(c.At.TimeMs))); wire.ReasonOf(err) != want {
			t.Errorf("a submission of %s gave %v", team, err)
		}
	}
}
