package tallies_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/proving/modelprover"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Promise 18: no honest party goes on record. A hospital gets its coin from a quorum just after a handover, so under the
// key's new sharing. One honest member has yet to run the handover's block when the report reaches it. It must wait, or
// say that it is behind. If it accuses the hospital, f liars need only join in.
func TestAMemberThatIsOneBlockBehindAccusesNoHonestHospital(t *testing.T) {
	const records, liar = 200, 2
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost, spec.ProofSample = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 25_000_000, 100
	spec.LongPages = true // as the rules admit it

	// Hospital h0 enrols real feature commitments.
	motions := []*wire.Motion{lt.ChallengeMotion(spec)}
	for seat := range uint32(hospitals) {
		motions = append(motions, c.HospitalMotion(lt.HospitalName(seat)))
	}
	c.Pass(motions...)
	features, kinds := make([]int32, records), make([]int, records)
	for i := range records {
		features[i], kinds[i] = int32(i%101), i%2
	}
	enrol := c.Enrolment("h0", spec.Name, records, 0)
	enrolment := &wire.Enrolment{Key: c.Key("h0").Public(), Commitment: enrol.Commitment, Records: records}
	set := lt.Must(modelprover.NewTestSet(t.Context(), nil, c.Trust.ID, spec, enrolment, features, kinds, [32]byte{1}, 1))
	enrol.FeatureCommitments = set.FeatureCommitments()
	entries := [][]byte{c.Entry("h0", &wire.Entry{Step: &wire.Entry_Enrol{Enrol: enrol}})}
	for seat := uint32(1); seat < hospitals; seat++ {
		entries = append(entries, c.Enrol(lt.HospitalName(seat), spec.Name, records, 0))
	}
	c.Accept(append(entries, c.Invite(spec.Name, "ada"), c.Open(spec.Name))...)

	admission := lt.Must(prepare.InBins(spec, membertest.Model(0.01), nil))
	file := admission.File
	submission := c.Key("ada").Sign(c.Trust.ID, &wire.Submission{Challenge: spec.Name, Model: wire.Hash(file), Bins: new(wire.Bins), Day: ledger.Day(c.At.TimeMs)})
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{{Submission: submission, Proof: admission.Due()}}, ClockMs: c.At.TimeMs})...)
	const number = 1

	// Member 3 is replaced. Member 0 follows every block but that of the handover.
	change := c.Replacement(3, 4)
	c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, lt.ChangeMotion(change)) })...)
	c.Reshare()
	r := rigOn(t, c)
	r.Hold(file)
	c.Accept(lt.Each([]uint32{1, 2, 3}, func(m uint32) []byte { return c.HandOver(m, change) })...)

	// The hospital does all that an honest one does, with the other three members.
	f := lt.Must(c.View().Form(c.Tally(number), "h0"))
	results := lt.Must(set.Commit(t.Context(), f, admission.Proved, 1))
	toss := lt.Must(f.Toss(form.Sharing(f.Key), results.Digest()))
	var answers []tally.SentShare
	for _, member := range []uint32{1, 2, 4} {
		answers = append(answers, tally.SentShare{Member: member, Bytes: c.CoinAnswer(number, 0, member, results.Digest()).Share})
	}
	shares, _ := toss.CheckShares(answers)
	sample, coinProof, err := toss.Combine(shares)
	lt.Must(0, err)
	proved := lt.Must(tallyprover.SeededReport(f.Key, lt.Must(f.Statement()), results.Counts, c.Anchors(number, 0), [32]byte{2}))
	inference := lt.Must(results.Prove(t.Context(), sample, [32]byte{2}, 1))
	report := &wire.Report{Tally: number, TallyId: f.Tally.Id, Proved: proved, Inference: inference, Coin: &wire.Coin{Sharing: form.Sharing(f.Key), Proof: coinProof}}
	blob := f.Blob(c.Key("h0"), report.Proved, report.Inference, report.Coin, nil)
	_, report, err = wire.OpenReport(blob)
	lt.Must(0, err)

	enrolled := lt.Must(proving.NewCache().Features(f, func() ([]byte, error) { return set.FeatureCommitments(), nil }))
	if err := proving.Check([]proving.Sent{{Form: f, Model: admission.Proved, Features: enrolled, Report: report, Row: lt.Must(f.Sent(report, enrolment.Key))}})[0].Inference; err != nil {
		t.Fatal("the report should be good for a member that is current: ", err)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	verdict := r.TakeReport(ctx, c.Key("h0").Public(), blob, nil)
	if wire.ReasonOf(verdict) != wire.Reason_REASON_BAD_PROOF {
		if !errors.Is(verdict, replica.ErrNotCurrent) {
			t.Errorf("a member that is one block behind does not say so, and counts this against the hospital: %v", verdict)
		}
		return
	}
	t.Errorf("a member that is one block behind calls a good report false: %v", verdict)

	r.Await("its accusation", func() bool { return r.accuses(number, wire.Role_ROLE_HOSPITAL, 0) })
	c.Block(c.Vouch(liar, &wire.Vouch{FalseReports: []*wire.ReportRef{{Tally: number, Seat: 0, Hash: wire.Hash(blob)}}}))
	if lie, err := c.View().Lie(1); err == nil {
		duty := ledger.DutyOn(lt.Must(c.View().Hospital("h0")), form.TestPanel(spec.Name))
		t.Errorf("with one liar of four joining in, the ledger records for good that %s %s; it is barred: %t", lie.Liar.Name, ledger.DescribeLie(lie), duty.Barred)
	}
}
