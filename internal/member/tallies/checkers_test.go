package tallies_test

import (
	"bytes"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/tallies"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A provingRig has one tally on which an exact proof of inference is due, and hospitals that can make one.
type provingRig struct {
	rig
	number uint64
	model  *proving.Model
	sets   []*proving.TestSet
}

// newProvingRig runs each preparation on the tally before the worker starts.
func newProvingRig(t *testing.T, preparations ...func(*tallies.Worker, uint64)) provingRig {
	t.Parallel()
	const records = 10
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 2_000_000
	c.Pass(lt.ChallengeMotion(spec))
	var (
		r        provingRig
		features []int32
		kinds    []int
	)
	for i := range records {
		features, kinds = append(features, int32(i)), append(kinds, i%2)
	}
	for seat := range uint32(hospitals) {
		name := lt.HospitalName(seat)
		c.Pass(c.HospitalMotion(name))
		enrol := c.Enrolment(name, spec.Name, records, 0)
		e := &wire.Enrolment{Key: c.Key(name).Public(), Commitment: enrol.Commitment, Records: records}
		r.sets = append(r.sets, lt.Must(proving.NewTestSet(t.Context(), c.Trust.ID, spec, e, features, kinds, [32]byte{}, 1)))
		enrol.FeatureCommitments = r.sets[seat].FeatureCommitments()
		c.Accept(c.Entry(name, &wire.Entry{Step: &wire.Entry_Enrol{Enrol: enrol}}))
	}
	c.Accept(c.Invite(spec.Name, "ada"), c.Open(spec.Name))

	r.rig, r.number = stoppedRig(t, c), 1
	request := r.Request("ada", spec.Name, membertest.Model(1))
	admitted := lt.Must(proving.Admit(spec, request.Model, nil))
	r.model = admitted.Proved
	r.Hold(request.Model)
	c.Accept(c.Vouches([]uint32{1, 2, 3}, &wire.Vouch{Offers: []*wire.OfferRef{{Submission: request.Submission, Proof: admitted.Due()}}, ClockMs: c.At.TimeMs})...)
	r.CatchUp()
	for _, prepare := range preparations {
		prepare(r.Worker, r.number)
	}
	r.start()
	return r
}

// proved returns a report whose row proof is good. Its proof of inference is good if it is honest.
func (r provingRig) proved(seat uint32, honest bool) []byte {
	name, ctx := lt.HospitalName(seat), r.t.Context()
	form := lt.Must(r.View().Form(r.Tally(r.number), name))
	results := lt.Must(r.sets[seat].Commit(ctx, form, r.model, 1))
	if !honest {
		results = lt.Must(results.Falsified(ctx, 1))
	}
	row := lt.Must(form.Key.SeededReport(lt.Must(form.Statement()), results.Counts, r.Anchors(r.number, seat), [32]byte{}))
	return form.Blob(r.Key(name), row, lt.Must(results.Prove(ctx, coin.Value{}, row, results.Counts, [32]byte{}, 1)), nil)
}

// publishWithout has the other members publish the tally, with reports that this one has never seen.
func (r provingRig) publishWithout() {
	vouch := new(wire.Vouch)
	for seat := range uint32(hospitals) {
		report := r.proved(seat, true)
		r.Hold(report)
		vouch.Reports = append(vouch.Reports, r.Keep(r.number, seat, report))
	}
	r.Consortium.Accept(r.Vouches([]uint32{1, 2, 3}, vouch)...)
	r.Consortium.Accept(r.Vouches([]uint32{1, 2, 3}, &wire.Vouch{Decryptions: []*wire.Decryption{r.Decryption(r.number)}})...)
	r.CatchUp()
}

func (r provingRig) candidate(seat uint32) *wire.Candidate {
	if all := ledger.Candidates(r.progress(r.number), seat); len(all) > 0 {
		return all[0]
	}
	return nil
}

func TestAMemberStepsInForLateCheckers(t *testing.T) {
	r := newProvingRig(t, (*tallies.Worker).LeaveInference)
	if err := r.deliver(0, r.proved(0, false)); err != nil {
		t.Fatalf("it has checked a proof that it may leave to others: %v", err)
	}
	lt.Must(0, r.deliver(1, r.proved(1, true)))
	r.Await("its accusation, and its word that it has checked the good proof", func() bool {
		return r.accuses(r.number, wire.Role_ROLE_HOSPITAL, 0) && slices.Contains(r.candidate(1).GetCheckers(), 0)
	})
	if c := r.candidate(0); !slices.Contains(c.GetVouchers(), 0) || len(c.GetCheckers()) > 0 {
		t.Errorf("for the false proof the ledger shows %v, and should show one voucher and no checker", c)
	}
	if err := r.deliver(0, r.proved(0, false)); wire.ReasonOf(err) != wire.Reason_REASON_BAD_PROOF {
		t.Errorf("the liar's next false proof gives %v", err)
	}
}

// A hospital sends a report no more once it is acknowledged. So one that is dropped, for the sake of a first that
// then proves false, would leave its tally waiting.
func TestAnUncheckedReportKeepsNoOtherOut(t *testing.T) {
	r := newProvingRig(t, (*tallies.Worker).LeaveInference)
	first, second, good := r.proved(0, false), r.proved(0, false), r.proved(0, true)
	lt.Must(0, r.deliver(0, first))
	if err := r.deliver(0, second); wire.ReasonOf(err) != wire.Reason_REASON_BAD_PROOF {
		t.Errorf("a second false report gives %v", err)
	}
	first, other := r.proved(1, false), r.proved(1, true)
	lt.Must(0, r.deliver(1, first))
	for seat, report := range [][]byte{good, other} {
		lt.Must(0, r.deliver(uint32(seat), report))
		if !r.Worker.Blobs.Holds(blobs.Evidence(r.Tally(r.number).Id, wire.Hash(report))) {
			t.Errorf("the good report of seat %d was acknowledged, and not stored", seat)
		}
	}
}

// The hospital sends its lie only to a member that does not check it, and a good report to the others.
func TestAFalseProofThatWasLeftOutIsAccusedAfterThePublication(t *testing.T) {
	for _, name := range []string{"unchecked", "unread"} {
		t.Run(name, func(t *testing.T) {
			r := newProvingRig(t, (*tallies.Worker).LeaveInference)
			if name == "unread" {
				r.StandBy(r.number)
			}
			lt.Must(0, r.deliver(0, r.proved(0, false)))
			lt.Must(0, r.deliver(1, r.proved(1, true)))
			r.publishWithout()
			r.Await("its accusation", func() bool { return r.accuses(r.number, wire.Role_ROLE_HOSPITAL, 0) })
			if r.accuses(r.number, wire.Role_ROLE_HOSPITAL, 1) {
				t.Error("it accused a hospital whose good report was left out")
			}
		})
	}
}

func TestAMemberJoinsADisputeOverAPublishedTallysReport(t *testing.T) {
	r := newProvingRig(t)
	r.publishWithout()
	bad, good := r.Hold(r.proved(0, false)), r.Hold(r.proved(1, true))
	r.Consortium.Accept(r.Vouch(1, &wire.Vouch{FalseReports: []*wire.ReportRef{{Tally: r.number, Seat: 1, Hash: good}, {Tally: r.number, Seat: 0, Hash: bad}}}))
	r.Await("the lie to be on record", func() bool {
		lie, _ := r.View().Lie(1)
		return bytes.Equal(lie.GetEvidence(), bad)
	})
	if r.accuses(r.number, wire.Role_ROLE_HOSPITAL, 1) {
		t.Error("it joined the accusation of a good report")
	}
}

// A hospital that has lied is in debt for longer at some members than at others. Once enough of them have brought
// it back, every tally waits for it, while it goes on offering its reports to those that still turn it away.
func TestAReportThatIsTurnedAwayIsFetchedOnceOthersVouchForIt(t *testing.T) {
	r := newProvingRig(t)
	r.PutInDebt(r.Key(lt.HospitalName(0)).Public())
	good := r.proved(0, true)
	r.Consortium.Accept(r.Vouch(1, &wire.Vouch{Reports: []*wire.ReportRef{{Tally: r.number, Seat: 0, Hash: r.Hold(good)}}}))
	r.Await("its vouch", func() bool {
		if err := r.deliver(0, good); err == nil {
			t.Fatal("the hospital is not turned away")
		}
		return len(r.vouched(r.number)) > 0
	})
}

// Otherwise a member's memory would grow by several megabytes with each tally that waits for its slowest hospital.
func TestAStoredReportIsNotKeptInMemory(t *testing.T) {
	r := newRig(t)
	number := r.save()
	report := r.Report(number, 0)
	kept := weak.Make(&report[0])
	lt.Must(0, r.deliver(0, report))
	r.Await("the report to be collected", func() bool {
		runtime.GC()
		return kept.Value() == nil
	})
}
