package tallies_test

import (
	"bytes"
	"runtime"
	"slices"
	"strings"
	"testing"
	"weak"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/proving/modelprover"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A provingRig has one tally on which an exact proof of inference is due, and hospitals that can make one.
type provingRig struct {
	rig
	number uint64
	model  *proving.Model
	sets   []*modelprover.TestSet
}

func newProvingRig(t *testing.T) provingRig {
	r := stoppedProvingRig(t)
	r.start()
	return r
}

func stoppedProvingRig(t *testing.T) provingRig {
	t.Parallel()
	const records = 10
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 2_000_000
	spec.LongPages = true // as the rules admit it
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
		r.sets = append(r.sets, lt.Must(modelprover.NewTestSet(t.Context(), nil, c.Trust.ID, spec, e, features, kinds, [32]byte{}, 1)))
		enrol.FeatureCommitments = r.sets[seat].FeatureCommitments()
		c.Accept(c.Entry(name, &wire.Entry{Step: &wire.Entry_Enrol{Enrol: enrol}}))
	}
	c.Accept(c.Invite(spec.Name, "ada"), c.Open(spec.Name))

	r.rig, r.number = stoppedRig(t, c), 1
	admitted := lt.Must(prepare.InBins(spec, membertest.Model(1), nil))
	request := r.Request("ada", spec.Name, admitted.File)
	r.model = admitted.Proved
	r.Hold(request.Model)
	c.Accept(c.Vouches([]uint32{1, 2, 3}, &wire.Vouch{Offers: []*wire.OfferRef{{Submission: request.Submission, Proof: admitted.Due()}}, ClockMs: c.At.TimeMs})...)
	r.CatchUp()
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
	row := lt.Must(tallyprover.SeededReport(form.Key, lt.Must(form.Statement()), results.Counts, r.Anchors(r.number, seat), [32]byte{}))
	return form.Blob(r.Key(name), row, lt.Must(results.Prove(ctx, coin.Value{}, [32]byte{}, 1)), nil, nil)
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

func TestAFalseProofOfInferenceIsRefusedAndKeepsNoGoodReportOut(t *testing.T) {
	r := newProvingRig(t)
	r.MakeBusy()
	for range 2 {
		if err := r.deliver(0, r.proved(0, false)); wire.ReasonOf(err) != wire.Reason_REASON_BAD_PROOF {
			t.Errorf("a false report gives %v", err)
		}
	}
	good := r.proved(0, true)
	lt.Must(0, r.deliver(0, good))
	r.Await("its accusation and its vouch", func() bool { return r.accuses(r.number, wire.Role_ROLE_HOSPITAL, 0) && len(r.vouched(r.number)) > 0 })
	if vouched := r.vouched(r.number); len(vouched) != 1 || !bytes.Equal(vouched[0], wire.Hash(good)) {
		t.Error("it vouched for a false report")
	}
}

func TestAReportThatIsLargerThanAGoodOneIsNotKept(t *testing.T) {
	r := newProvingRig(t)
	good, _, _ := form.ParseReport(r.Trust.ID, r.proved(0, true))
	form := lt.Must(r.View().Form(r.Tally(r.number), "h0"))
	for part, blob := range map[string][]byte{
		"row proof":          form.Blob(r.Key("h0"), append(slices.Clone(good.Proved), 0), good.Inference, nil, nil),
		"proof of inference": form.Blob(r.Key("h0"), good.Proved, append(slices.Clone(good.Inference), 0), nil, nil),
	} {
		err := r.deliver(0, blob)
		if wire.ReasonOf(err) != wire.Reason_REASON_MALFORMED || r.Worker.Blobs.Holds(blobs.Evidence(form.Tally.Id, wire.Hash(blob))) {
			t.Errorf("a report with too long a %s is kept, or gives %v", part, err)
		}
	}
}

// Reports are public once they are vouched for, so one hospital can keep sending another's.
func TestAReportThatAnotherHospitalBringsDoesNotPutOffTheFetchOfTheNext(t *testing.T) {
	r := newRig(t)
	first := r.save()
	second := r.Save("ada", "sepsis", "another model")
	r.CatchUp()
	replayed, missed := r.Report(first, 0), r.Report(second, 0)
	r.Consortium.Accept(r.Vouch(1, &wire.Vouch{Reports: []*wire.ReportRef{{Tally: second, Seat: 0, Hash: r.Hold(missed)}}}))
	r.Await("its vouch", func() bool {
		lt.Must(0, r.deliver(1, replayed))
		return len(r.vouched(second)) > 0
	})
}

// A hospital has sent each member a report of its own, and a false one too. It is enough that all take the first of each.
func TestAMemberKeepsOnlyTheFirstOfAHospitalsRivalReports(t *testing.T) {
	c := lt.New(12)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, hospitals), "ada")
	r := rigOn(t, c)
	number := r.save()
	for member := uint32(1); member < 12; member++ {
		r.Consortium.Accept(r.Vouch(member, &wire.Vouch{
			Reports:      []*wire.ReportRef{{Tally: number, Seat: 0, Hash: r.Hold(r.Report(number, 0))}},
			FalseReports: []*wire.ReportRef{{Tally: number, Seat: 0, Hash: r.Hold(r.FalseReport(number, 0))}},
		}))
	}
	r.Await("it to join the first of each", func() bool {
		progress := r.progress(number)
		return slices.Contains(progress.Candidates[0].Vouchers, 0) && slices.Contains(progress.Accusations[0].Accusers, 0)
	})
	progress, id := r.progress(number), r.Tally(number).Id
	if r.Worker.Blobs.Holds(blobs.Evidence(id, progress.Candidates[10].Hash)) || r.Worker.Blobs.Holds(blobs.Evidence(id, progress.Accusations[10].Evidence)) {
		t.Error("it keeps the last of eleven too")
	}
}

// This member has missed the first hospital's report. A liar has named the second hospital's for that seat, and was first.
func TestAnotherSeatsReportHidesNoGoodOne(t *testing.T) {
	r := newRig(t)
	number := r.save()
	other := r.Report(number, 1)
	lt.Must(0, r.deliver(1, other))
	r.Consortium.Accept(r.Vouch(3, &wire.Vouch{Reports: []*wire.ReportRef{{Tally: number, Seat: 0, Hash: wire.Hash(other)}}}))
	r.Consortium.Accept(r.Vouches([]uint32{1, 2}, &wire.Vouch{Reports: []*wire.ReportRef{{Tally: number, Seat: 0, Hash: r.Hold(r.Report(number, 0))}}})...)
	r.Await("the good one to count", func() bool { return ledger.Counted(r.progress(number), 0) != nil })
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

// A liar can send a share for every tally in the queue, and each would be kept until that tally's seal.
func TestALargeShareIsKeptOnlyOnceItsTallyIsSealed(t *testing.T) {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Targets[0].Classes = strings.Split("abcdefghijklmnopqrstuvwxy", "")
	c.Launch(spec, slices.Repeat([]uint64{50}, hospitals), "ada")
	r := rigOn(t, c)
	number := r.save()
	early := r.Member.Member(1).Sign(r.Trust.ID, &wire.Share{Tally: number, Proved: make([]byte, 16<<10)})
	kept := weak.Make(early)
	r.TakeShare(r.Roster().Members[1], early)
	runtime.GC()
	if kept.Value() != nil {
		t.Error("it keeps the share")
	}
	r.sealWithout(number)
	r.CatchUp()
	r.decryptWith(number, 1, 2)
}

func TestAMemberThatIsBehindSharesWithoutTheChecksThatASealHasMadeMoot(t *testing.T) {
	r := stoppedProvingRig(t)
	r.Go(r.RunRowVerifier, r.Worker.Run)
	vouch, verdicts := new(wire.Vouch), make(chan error, hospitals)
	for seat := range uint32(hospitals) {
		report := r.proved(seat, true)
		vouch.Reports = append(vouch.Reports, r.Keep(r.number, seat, report))
		go func() { verdicts <- r.deliver(seat, report) }()
	}
	r.Await("the reports to wait for a core", func() bool { return r.WaitingInferences() == hospitals })
	r.Consortium.Accept(r.Vouches([]uint32{1, 2, 3}, vouch)...)
	r.CatchUp()
	r.decryptWith(r.number, 1, 2)
	for range hospitals {
		lt.Must(0, <-verdicts)
	}
	if r.HasVouchedForAReport(r.number) {
		t.Error("it vouched for a report whose proof of inference it had not checked")
	}
}
