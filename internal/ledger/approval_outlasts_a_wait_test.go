package ledger_test

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The hospital requires its approval before any team has joined. It is too large for the first cell, and gets one when others like it enrol.
func TestAHospitalThatWaitsForACellRunsNoModelOfATeamThatItRefused(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), append(equalSets(5, 100), 5000), "ada")
	nobody := &wire.Consent{Panel: form.TestPanel("sepsis"), Revision: 1, Policy: &wire.Policy{RequiresApproval: true}}
	c.Accept(c.Entry("h5", &wire.Entry{Step: &wire.Entry_Consent{Consent: nobody}}))
	if _, err := c.View().CheckSubmission(c.Submission("ada", "sepsis", "1", ledger.Day(c.At.TimeMs))); wire.ReasonOf(err) == wire.Reason_REASON_NOT_ALLOWED {
		return
	}
	number := c.Save("ada", "sepsis", "1")
	for _, seat := range seatsUpTo(6, 10) {
		c.Pass(c.HospitalMotion(lt.HospitalName(seat)))
		c.Accept(c.Enrol(lt.HospitalName(seat), "sepsis", 5000, 0))
	}
	if duty := ledger.DutyOn(lt.Must(c.View().Hospital("h5")), form.TestPanel("sepsis")); slices.Contains(duty.Owed, number) {
		t.Error("the hospital owes a report to a team that joined against its refusal")
	}
	approving := &wire.Consent{Panel: nobody.Panel, Revision: 2, Policy: &wire.Policy{RequiresApproval: true, Teams: []string{"ada"}}}
	c.Accept(c.Entry("h5", &wire.Entry{Step: &wire.Entry_Consent{Consent: approving}}))
	if duty := ledger.DutyOn(lt.Must(c.View().Hospital("h5")), form.TestPanel("sepsis")); !slices.Contains(duty.Owed, number) {
		t.Error("the hospital has approved the team, and is still left out")
	}
}
