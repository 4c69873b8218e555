package modelprover_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/proving/modelprover"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// An honest hospital gets its coin just after a resharing. One honest member has not yet applied that block.
// Members accuse a hospital exactly if proving.Check gives ErrFalse (tallies.verifyInference).
func TestAMemberThatIsBehindCallsNoGoodReportFalse(t *testing.T) {
	c := lt.New(4)
	models := []workload.Model{{Kind: workload.Linear}}
	terms := workload.Challenge{Name: "sepsis", Classes: 2, Features: 3, Ciphertexts: 4, ProveInference: true}
	world := synth.New(&workload.Plan{
		TestRecords: []int{300}, Arrivals: []workload.Arrival{{Model: models[0]}},
		Workload: &workload.Workload{Challenges: []workload.Challenge{terms}, Models: models},
	})
	file := lt.Must(world.Challenge(0))
	file.OrganiserKey = strings.Repeat("00", 32)
	spec := lt.Must(file.Spec())
	spec.Organiser, spec.ProofSample, spec.LongPages = c.Key(lt.Organiser).Public(), 100, true
	model := lt.Must(prepare.InBins(spec, world.Model(0), nil)).Proved

	// Seat 0 enrols real records.
	c.Pass(lt.ChallengeMotion(spec), c.HospitalMotion("h0"))
	set, panel := world.TestSet(0, 0), form.TestPanel("sepsis")
	e := &wire.Enrolment{Key: c.Key("h0").Public(), Commitment: wire.Hash(nil), Records: uint64(set.Len())}
	testSet := lt.Must(modelprover.NewTestSet(t.Context(), nil, c.Trust.ID, spec, e, lt.Must(challenge.Integers(spec, set)), set.Labels, [32]byte{2}, 1))
	statement, classes := lt.Must(form.EnrolmentStatement(c.Trust.ID, panel, spec, e)), lt.Must(form.Layout(spec).EnrolmentCounts(set.Labels))
	key := lt.Must(c.View().Key(1))
	c.Accept(c.Entry("h0", &wire.Entry{Step: &wire.Entry_Enrol{Enrol: &wire.Enrol{
		Panel: panel, Commitment: e.Commitment, Records: e.Records,
		ClassCounts: lt.Must(tallyprover.Enrol(key, statement, classes, [32]byte{1})), FeatureCommitments: testSet.FeatureCommitments(),
	}}}))
	for _, name := range []string{"h1", "h2", "h3", "h4"} {
		c.Pass(c.HospitalMotion(name))
		c.Accept(c.Enrol(name, "sepsis", 300, 0))
	}
	c.Accept(c.Invite("sepsis", "ada"), c.Open("sepsis"))
	offer := &wire.OfferRef{Submission: c.Submission("ada", "sepsis", "1", ledger.Day(c.At.TimeMs)), Proof: model.Due}
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{offer}, ClockMs: c.At.TimeMs})...)

	behind := c.Clone()
	c.Change(&wire.Change{Threshold: 3})

	f := lt.Must(c.View().Form(c.Tally(1), "h0"))
	results := lt.Must(testSet.Commit(t.Context(), f, model, 1))
	toss := lt.Must(f.Toss(form.Sharing(f.Key), results.Digest()))
	var answers []tally.SentShare
	for _, member := range c.Quorum() {
		answers = append(answers, tally.SentShare{Member: member, Bytes: c.CoinAnswer(1, 0, member, results.Digest()).Share})
	}
	shares, _ := toss.CheckShares(answers)
	coin, proof, err := toss.Combine(shares)
	report := &wire.Report{Tally: 1, TallyId: f.Tally.Id, Coin: &wire.Coin{Sharing: form.Sharing(f.Key), Proof: lt.Must(proof, err)}}
	report.Proved = lt.Must(tallyprover.SeededReport(f.Key, lt.Must(f.Statement()), results.Counts, tallyprover.Openings(key, statement, classes, [32]byte{1}), [32]byte{3}))
	report.Inference = lt.Must(results.Prove(t.Context(), coin, [32]byte{3}, 1))
	_, report, err = wire.OpenReport(form.SignReport(c.Trust.ID, c.Key("h0"), report))
	lt.Must(0, err)

	row := lt.Must(f.Sent(report, e.Key))
	verdictAt := func(member *lt.Consortium) error {
		form := lt.Must(member.View().Form(member.Tally(1), "h0"))
		features := lt.Must(proving.NewCache().Features(form, func() ([]byte, error) { return member.View().FeatureCommitments(panel, "h0") }))
		return proving.Check([]proving.Sent{{Form: form, Model: model, Features: features, Report: report, Row: row}})[0].Inference
	}
	if err := verdictAt(c); err != nil {
		t.Fatalf("the report is not good: %v", err)
	}
	if err := verdictAt(behind); errors.Is(err, proving.ErrFalse) {
		// That member accuses the hospital, and f liars join it.
		ref := &wire.ReportRef{Tally: 1, Hash: wire.Hash(f.Blob(c.Key("h0"), report.Proved, report.Inference, report.Coin, nil))}
		c.Accept(c.Vouches(c.Everyone()[:c.Faulty()+1], &wire.Vouch{FalseReports: []*wire.ReportRef{ref}})...)
		lie := lt.Must(c.View().Lie(1))
		t.Errorf("a member that is behind says %q; with f liars, the record then says that %s %s", err, lie.Liar.Name, ledger.DescribeLie(lie))
	}
}
