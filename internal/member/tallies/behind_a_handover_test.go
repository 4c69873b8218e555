package tallies_test

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// An honest hospital gets its coin from a new roster. Its report reaches a member that has yet to run the handover's block.
func TestAMemberThatIsBehindAHandoverAccusesNoHonestHospital(t *testing.T) {
	if bugtest.StillOpen(t, "W7") {
		return
	}
	const records = 100
	c, ctx := lt.New(4), t.Context()
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost, spec.ProofSample = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 25e6, 100
	c.Pass(lt.ChallengeMotion(spec))
	for seat := range uint32(hospitals) {
		c.Pass(c.HospitalMotion(lt.HospitalName(seat)))
	}
	features, kinds := make([]int32, records), make([]int, records)
	for i := range records {
		features[i], kinds[i] = int32(i), i%2
	}
	key, enrol := c.Key("h0"), c.Enrolment("h0", "sepsis", records, 0)
	set := lt.Must(proving.NewTestSet(ctx, c.Trust.ID, spec, &wire.Enrolment{Key: key.Public(), Commitment: enrol.Commitment, Records: records}, features, kinds, [32]byte{1}, 1))
	enrol.FeatureCommitments = set.FeatureCommitments()
	c.Accept(c.Entry("h0", &wire.Entry{Step: &wire.Entry_Enrol{Enrol: enrol}}))
	for seat := range uint32(hospitals - 1) {
		c.Accept(c.Enrol(lt.HospitalName(seat+1), "sepsis", records, 0))
	}
	c.Accept(c.Invite("sepsis", "ada"), c.Open("sepsis"))

	behind := startRig(t, c)
	request := behind.Request("ada", "sepsis", membertest.Model(0.01))
	admission := lt.Must(proving.Admit(spec, request.Model, nil))
	c.Accept(c.Vouches(c.Quorum(), &wire.Vouch{Offers: []*wire.OfferRef{{Submission: request.Submission, Proof: admission.Due()}}, ClockMs: c.At.TimeMs})...)
	behind.Hold(request.Model)
	behind.CatchUp()

	c.Change(c.Replacement(3, 4))

	// From here the hospital does only what an honest one does.
	form := lt.Must(c.View().Form(c.Tally(1), "h0"))
	results := lt.Must(set.Commit(ctx, form, admission.Proved, 1))
	toss := lt.Must(form.Toss(ledger.Sharing(form.Key), results.Digest()))
	var sent []tally.SentShare
	for _, member := range []uint32{1, 2, 4} {
		sent = append(sent, tally.SentShare{Member: member, Bytes: c.CoinAnswer(1, 0, member, results.Digest()).Share})
	}
	shares, _ := toss.CheckShares(sent)
	value, proof, err := toss.Combine(shares)
	lt.Must(0, err)
	proved := lt.Must(form.Key.SeededReport(lt.Must(form.Statement()), results.Counts, c.Anchors(1, 0), [32]byte{2}))
	report := form.Blob(key, proved, lt.Must(results.Prove(ctx, value, proved, results.Counts, [32]byte{2}, 1)), &wire.Coin{Sharing: ledger.Sharing(form.Key), Proof: proof})

	current := startRig(t, c.Clone())
	current.Hold(request.Model)
	if err := current.deliver(0, report); err != nil {
		t.Fatalf("a member that is current refuses the report: %v", err)
	}

	if err := behind.deliver(0, report); wire.ReasonOf(err) == wire.Reason_REASON_BAD_PROOF {
		t.Errorf("a member that is behind calls the same report false: %v", err)
	}
	began := time.Now()
	behind.Await("its entries", func() bool { return time.Since(began) > time.Second })
	// One member of the four lies, and repeats that.
	c.Block(c.Vouch(1, &wire.Vouch{FalseReports: []*wire.ReportRef{{Tally: 1, Seat: 0, Hash: wire.Hash(report)}}}))
	if lie, err := c.View().Lie(1); err == nil {
		t.Errorf("the ledger says for good that %s %s; barred: %t", lie.Liar.Name, ledger.DescribeLie(lie), lt.Must(c.View().Hospital("h0")).Duties[0].Barred)
	}
}
