package ledger_test

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The hospital enrolled records whose one feature is their label, and trains on others that have the opposite.
func TestAnUpdateFromRecordsThatWereNeverEnrolledIsRefused(t *testing.T) {
	if bugtest.StillOpen(t, "Q2") {
		return
	}
	c := lt.New(4)
	c.LaunchTraining(c.Spec("sepsis"), 10, tenRounds(), "ada")
	id := c.Start("ada", titled("", 5))
	c.PlayRounds(id, 1)
	number, hospital := c.LatestRound(id), c.Key(lt.HospitalName(0))
	form := lt.Must(c.View().Form(c.Tally(number), lt.HospitalName(0)))
	var others training.Records
	for i := range int(form.Enrolment.Records) {
		others.Labels, others.Features = append(others.Labels, i%2), append(others.Features, float32(1-i%2))
	}
	update := lt.Must(form.Plan()).Counts(form.Tally.Round, form.Job.Weights, others, hospital.Derive("test round", form.Tally.Id))
	if slices.Equal(update, c.Counts(number, 0)) {
		bugtest.SetUpFailed(t, "the update is the true one")
	}
	proved := lt.Must(tallyprover.Report(form.Key, lt.Must(form.Statement()), form.Plaintext(update, form.Noise(hospital, update)), nil))
	report, author, err := identity.Parse[wire.Report](c.Trust.ID, form.Blob(hospital, proved, nil, nil))
	if _, errs := form.Key.CheckReports([]tally.SentReport{lt.Must(form.Sent(lt.Must(report, err), author))}); errs[0] == nil {
		t.Errorf("the update %v passed, and the true one is %v", update, c.Counts(number, 0))
	}
}
