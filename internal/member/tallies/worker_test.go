package tallies_test

import (
	"bytes"
	"log/slog"
	"runtime"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/model/modeltest"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving/admission"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/tallies"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const hospitals = 5

// A rig is member 0's worker, in a consortium of four with one open challenge.
type rig struct {
	*membertest.Member
	*tallies.Worker
	t *testing.T
}

func newRig(t *testing.T) rig {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), slices.Repeat([]uint64{10}, hospitals), "ada")
	return rigOn(t, c)
}

func rigOn(t *testing.T, c *lt.Consortium) rig {
	t.Parallel()
	return startRig(t, c)
}

func startRig(t *testing.T, c *lt.Consortium) rig {
	r := stoppedRig(t, c)
	r.start()
	return r
}

func (r rig) start() { r.Go(r.Worker.RunVerifiers, r.Worker.Run) }

// stoppedRig returns a rig whose worker's loops are not running yet.
func stoppedRig(t *testing.T, c *lt.Consortium) rig {
	m, log, fail := membertest.New(t, c), slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }
	keeper := lt.Must(blobs.Open(t.Context(), blobs.Config{Dir: t.TempDir(), Replica: m.Replica, Peers: m, Log: log, Fail: fail, Replicated: func(error) {}}))
	t.Cleanup(keeper.Close)
	w := lt.Must(tallies.New(t.Context(), tallies.Config{
		Replica: m.Replica, Peers: m, Submitter: m.Submitter, Blobs: keeper, Log: log, Cores: 2, Fail: fail, EaseBlocks: func(_, _ time.Duration) {},
	}))
	return rig{m, w, t}
}

func (r rig) save() uint64 {
	number := r.Save("ada", "sepsis", "model")
	r.CatchUp()
	return number
}

func (r rig) deliver(seat uint32, report []byte) error {
	return r.TakeReport(r.t.Context(), r.Key(lt.HospitalName(seat)).Public(), report, nil)
}

func (r rig) progress(number uint64) *wire.Progress { return lt.Must(r.View().Progress(number)) }

// vouched returns the reports that this member has vouched for on the ledger.
func (r rig) vouched(number uint64) (hashes [][]byte) {
	for _, c := range r.progress(number).Candidates {
		if slices.Contains(c.Vouchers, 0) {
			hashes = append(hashes, c.Hash)
		}
	}
	return hashes
}

// sealWithout has the other three members seal a tally, with reports that they hold.
func (r rig) sealWithout(number uint64) {
	vouch := new(wire.Vouch)
	for seat := range uint32(hospitals) {
		report := r.Report(number, seat)
		r.Hold(report)
		vouch.Reports = append(vouch.Reports, r.Keep(number, seat, report))
	}
	r.Consortium.Accept(r.Vouches([]uint32{1, 2, 3}, vouch)...)
}

func (r rig) sharesSent() (shares []*wire.Signed) {
	sent, _ := r.Sent()
	for _, message := range sent {
		if share := message.GetShare(); share != nil {
			shares = append(shares, share)
		}
	}
	return shares
}

func (r rig) accuses(number uint64, role wire.Role, accused uint32) bool {
	return slices.ContainsFunc(r.progress(number).Accusations, func(a *wire.Accusation) bool {
		return a.Role == role && a.Accused == accused && slices.Contains(a.Accusers, 0)
	})
}

// decryptWith hands the worker two peers' shares, and checks the counts that it then vouches for.
func (r rig) decryptWith(number uint64, peers ...uint32) {
	r.t.Helper()
	for _, id := range peers {
		r.TakeShare(r.Roster().Members[id], r.Share(number, id, r.Sum(number)))
	}
	r.Await("its claim", func() bool { return ledger.HasClaimed(r.progress(number), 0) })
	claim := r.progress(number).Claims[0]
	if want := r.Decryption(number).Counts; !slices.Equal(claim.Counts, want) {
		r.t.Errorf("it decrypts to %v, and the sum is %v", claim.Counts, want)
	}
	if !r.Worker.Blobs.Holds(blobs.Evidence(r.Tally(number).Id, claim.ShareSets[0])) {
		r.t.Error("it vouched for shares that are not on its disk")
	}
}

func TestAModelIsAdmittedStoredRelayedAndVouchedFor(t *testing.T) {
	r := newRig(t)
	good := r.Request("ada", "sepsis", membertest.Model(1))
	for reason, request := range map[wire.Reason]*wire.SubmitRequest{
		wire.Reason_REASON_BAD_MODEL: r.Request("ada", "sepsis", []byte("no model")),
		wire.Reason_REASON_MALFORMED: {Submission: good.Submission, Model: membertest.Model(2)},
		wire.Reason_REASON_WRONG_DAY: {Submission: r.Submission("ada", "sepsis", "tomorrow's", ledger.Day(r.At.TimeMs)+1)},
	} {
		if _, err := r.Admit(request, false); wire.ReasonOf(err) != reason {
			t.Errorf("want %v, got %v", reason, err)
		}
	}
	for range 2 {
		lt.Must(0, r.Worker.Accept(t.Context(), lt.Must(r.Admit(good, false))))
	}
	r.Await("its vouch", func() bool { return len(lt.Must(r.View().Agenda()).Offers) == 1 })
	if _, relayed := r.Sent(); len(relayed) != 1 || !r.Worker.Blobs.Holds(blobs.Model(wire.Hash(good.Model))) {
		t.Errorf("it relayed the model %d times, or did not store it", len(relayed))
	}
}

// Admit runs in one of the few turns that every request needs, and in several of those at once.
func TestALargeCircuitIsNotBuiltInAnOrdinaryTurn(t *testing.T) {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Inference, spec.Scales, spec.MaxProofCost, spec.MaxModelCost = wire.Inference_INFERENCE_PROVABLE, []*wire.Scale{{High: 100}}, 25e6, 150_000
	spec.LongPages = true // as the rules admit it
	c.Launch(spec, slices.Repeat([]uint64{10}, hospitals), "ada")
	entry := lt.Must(prepare.InBins(spec, modeltest.ManyUnits(1, 120, 1), nil))
	before := allocated()
	whole := lt.Must(admission.Admit(spec, entry.File, entry.Bins))
	inFull := allocated() - before

	r := startRig(t, c)
	before = allocated()
	offer := lt.Must(r.Admit(r.Request("ada", "sepsis", entry.File), false))
	if used := allocated() - before; used > inFull/2 {
		t.Errorf("it allocated %d bytes, and a whole admission takes %d", used, inFull)
	}
	lt.Must(0, r.Worker.Accept(t.Context(), offer))
	r.Await("its vouch", func() bool { return len(lt.Must(r.View().Agenda()).Offers) == 1 })
	if got := lt.Must(r.View().Agenda()).Offers[0].Proof; !proto.Equal(got, whole.Due()) {
		t.Errorf("it vouched for the proof %v, want %v", got, whole.Due())
	}
}

// allocated counts for the whole process, so a test that uses it cannot be parallel.
func allocated() uint64 {
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return stats.TotalAlloc
}

func TestAModelThatNeverCameIsFetchedAndVouchedFor(t *testing.T) {
	r := newRig(t)
	request := r.Request("ada", "sepsis", membertest.Model(1))
	r.Hold(request.Model)
	r.Consortium.Accept(r.Vouches([]uint32{1, 2}, &wire.Vouch{Offers: []*wire.OfferRef{{Submission: request.Submission}}, ClockMs: r.At.TimeMs})...)
	r.Await("the submission to be saved", func() bool { return lt.Must(r.View().Agenda()).Tallies == 1 })
}

func TestReportsAreVouchedForAndNoShareLeavesBeforeTheSeal(t *testing.T) {
	r := newRig(t)
	number, vouch := r.save(), new(wire.Vouch)
	for seat := range uint32(hospitals) {
		report := r.Report(number, seat)
		vouch.Reports = append(vouch.Reports, r.Keep(number, seat, report))
		lt.Must(0, r.deliver(seat, report))
	}
	second := r.Report(number, 0)
	lt.Must(0, r.deliver(0, second))
	r.Await("its vouches", func() bool { return len(r.vouched(number)) == hospitals })
	if r.Worker.Blobs.Holds(blobs.Evidence(r.Tally(number).Id, wire.Hash(second))) || len(r.sharesSent()) > 0 {
		t.Fatal("it stored a seat's second report, or shared before the seal")
	}

	r.Consortium.Accept(r.Vouches([]uint32{1, 2}, vouch)...)
	r.Await("its share", func() bool { return len(r.sharesSent()) > 0 })
	r.decryptWith(number, 1, 2)
}

// The seal names another report of seat 0 than this member has summed, and four that it never got.
func TestTheSumIsOfExactlyTheSealedReports(t *testing.T) {
	r := newRig(t)
	number := r.save()
	lt.Must(0, r.deliver(0, r.Report(number, 0)))
	r.sealWithout(number)
	r.CatchUp()
	r.decryptWith(number, 2, 3)
}

func TestAReportThatOnlyOthersGotIsFetchedAndAFalseOneAccused(t *testing.T) {
	r := newRig(t)
	number := r.save()
	if err := r.deliver(0, r.FalseReport(number, 0)); wire.ReasonOf(err) != wire.Reason_REASON_BAD_PROOF {
		t.Errorf("a false report gives %v", err)
	}
	ref := func(seat uint32, report []byte) []*wire.ReportRef {
		return []*wire.ReportRef{{Tally: number, Seat: seat, Hash: r.Hold(report)}}
	}
	missed := ref(1, r.Report(number, 1))
	r.Consortium.Accept(r.Vouch(1, &wire.Vouch{Reports: missed, FalseReports: slices.Concat(ref(2, r.FalseReport(number, 2)), ref(3, r.Report(number, 3)))}))
	r.Await("its vouch and its accusations", func() bool {
		return len(r.vouched(number)) > 0 && r.accuses(number, wire.Role_ROLE_HOSPITAL, 0) && r.accuses(number, wire.Role_ROLE_HOSPITAL, 2)
	})
	if vouched := r.vouched(number); len(vouched) != 1 || !bytes.Equal(vouched[0], missed[0].Hash) || r.accuses(number, wire.Role_ROLE_HOSPITAL, 3) {
		t.Error("it vouched for a false report, or joined the accusation of a good one")
	}
}

// The others have sealed a false report, as only more than f liars could. The rule on decryption holds even so.
func TestAMemberSharesOnlyOnceItHasCheckedEveryReport(t *testing.T) {
	r := newRig(t)
	bad := r.save()
	good := r.Save("ada", "sepsis", "another model")
	r.CatchUp()
	for _, number := range []uint64{bad, good} {
		vouch := new(wire.Vouch)
		for seat := range uint32(hospitals) {
			report := r.Report(number, seat)
			if number == bad && seat == 0 {
				report = r.FalseReport(number, seat)
			}
			r.Hold(report)
			vouch.Reports = append(vouch.Reports, r.Keep(number, seat, report))
		}
		r.Consortium.Accept(r.Vouches([]uint32{1, 2, 3}, vouch)...)
		r.CatchUp()
	}
	r.decryptWith(good, 1, 2)
	for _, signed := range r.sharesSent() {
		if lt.Must(wire.Decode[wire.Share](signed.Payload)).Tally == bad {
			t.Error("it shared a sum with a false report in it")
		}
	}
}

func TestFalseSharesAreAccusedAndLeftOut(t *testing.T) {
	r := newRig(t)
	number := r.save()
	r.sealWithout(number)
	r.CatchUp()
	r.TakeShare(r.Roster().Members[1], r.FalseShare(number, 1, r.Sum(number)))
	r.TakeShare(r.Roster().Members[2], r.Share(number, 2, r.Sum(number)))
	r.Await("its accusation", func() bool { return r.accuses(number, wire.Role_ROLE_MEMBER, 1) })
	r.decryptWith(number, 3)

	// A liar may send each member another share, so this one checks what the others were sent.
	evidence := r.Hold(wire.Encode(r.FalseShare(number, 3, r.Sum(number))))
	r.Consortium.Accept(r.Vouch(2, &wire.Vouch{FalseShares: []*wire.ShareRef{{Tally: number, Member: 3, Hash: evidence}}}))
	r.Await("it to join the accusation", func() bool { return r.accuses(number, wire.Role_ROLE_MEMBER, 3) })
}

func TestAShareIsMadeAgainOnlyForAPublishedTally(t *testing.T) {
	r := newRig(t)
	number := r.save()
	if _, err := r.RemakeShare(t.Context(), number); err == nil {
		t.Fatal("it shared a tally that is still collecting")
	}
	r.sealWithout(number)
	r.Consortium.Accept(r.Vouches([]uint32{1, 2, 3}, &wire.Vouch{Decryptions: []*wire.Decryption{r.Decryption(number)}})...)
	r.CatchUp()
	remade, sum := lt.Must(r.RemakeShare(t.Context(), number)), r.Sum(number)
	share := lt.Must(form.VerifyShare(r.Trust.ID, r.Roster(), r.Tally(number), sum, remade.Share))
	if _, errs := sum.CheckShares([]tally.SentShare{share}); errs[0] != nil {
		t.Error(errs[0])
	}
}

func TestItDealsInKeyGeneration(t *testing.T) {
	r := rigOn(t, lt.Found(4, 3))
	r.Await("the key", func() bool {
		for _, id := range r.Everyone()[1:] {
			if entry := r.Dealing(id); entry != nil && r.Dealing(0) == nil {
				r.Block(entry)
			}
		}
		return lt.Must(r.View().Roster()).KeyEpoch > 0
	})
}
