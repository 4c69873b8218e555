package modelprover_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/coin/coinprover"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/proving/modelprover"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func must[T any](value T, err error) T { return ledgertest.Must(value, err) }

// The arrivals of every scene.
const (
	linear = iota
	network
	forest
	deepNetwork
)

// A scene is one challenge of the benchmark's, with two hospitals and a model of each kind.
type scene struct {
	*synth.World
	spec *wire.ChallengeSpec
}

func newScene(classes, ciphertexts, size int, change func(*challenge.File)) scene {
	c := workload.Challenge{Name: "sepsis", Classes: classes, Features: 3, Ciphertexts: ciphertexts, ProveInference: true}
	return sceneOf(c, size, []workload.Model{
		{Kind: workload.Linear}, {Kind: workload.MLP, Hidden: []int{4}}, {Kind: workload.Trees, Trees: 3, Depth: 3}, {Kind: workload.MLP, Hidden: []int{2, 2}},
	}, change)
}

func sceneOf(c workload.Challenge, size int, models []workload.Model, change func(*challenge.File)) scene {
	return sceneAt(c, []int{size, size}, models, change)
}

// sceneAt has a hospital of each size.
func sceneAt(c workload.Challenge, sizes []int, models []workload.Model, change func(*challenge.File)) scene {
	plan := &workload.Plan{TestRecords: sizes, Workload: &workload.Workload{Challenges: []workload.Challenge{c}, Models: models}}
	for i, m := range plan.Models {
		plan.Arrivals = append(plan.Arrivals, workload.Arrival{Model: m, Original: i})
	}
	world := synth.New(plan)
	file := must(world.Challenge(0))
	file.OrganiserKey = strings.Repeat("00", 32)
	change(file)
	return scene{world, must(file.Spec())}
}

func (s scene) model(arrival int) *proving.Model {
	return must(prepare.InBins(s.spec, s.Model(arrival), nil)).Proved
}

func TestCountsAreThoseOfTheBenchmarksOwnEvaluator(t *testing.T) {
	for classes, ciphertexts := range map[int]int{2: 132, 4: 16} {
		s := newScene(classes, ciphertexts, 3000, func(*challenge.File) {})
		set := s.TestSet(0, 0)
		testSet := must(modelprover.NewTestSet(t.Context(), nil, nil, s.spec, new(wire.Enrolment), must(challenge.Integers(s.spec, set)), set.Labels, [32]byte{}, 1))
		for _, arrival := range []int{linear, network, forest} {
			job := must(s.Job(0, func() []byte { return s.Model(arrival) }, nil))
			job.Sets = []*records.Set{set}
			if got, want := must(testSet.Count(s.model(arrival))), must(clear.CountAll(t.Context(), []clear.Job{job}))[0].Counts; !slices.Equal(got, want) {
				t.Errorf("model %d of %d classes gives %v, and in the clear %v", arrival, classes, got, want)
			}
		}
	}
}

// A hospital has enrolled, and can make reports.
type hospital struct {
	*modelprover.TestSet
	form     form.Form
	anchors  []tally.Opening
	features *inference.Enrolment
	members  []*tally.KeyShare
}

// enrol puts every third record in the second subgroup, if there is one.
func (s scene) enrol(t testing.TB, c *tallytest.Consortium, index int, stride uint32) *hospital {
	set, panel := s.TestSet(0, index), form.TestPanel(s.spec.Name)
	kinds := slices.Clone(set.Labels)
	for i := 0; i < len(kinds) && s.spec.RareClasses != nil; i += 2 {
		kinds[i] = 0
	}
	for i := 0; i < len(kinds) && s.spec.Groupings != nil; i += 3 {
		kinds[i] += len(s.spec.Targets[0].Classes)
	}
	e := &wire.Enrolment{Seat: uint32(index), Key: []byte{byte(index), byte(index >> 8)}, Records: uint64(set.Len())}
	statement, counts := must(form.EnrolmentStatement(nil, panel, s.spec, e)), must(form.Layout(s.spec).EnrolmentCounts(kinds))
	for _, anchor := range must(c.Key.CheckEnrolment(statement, must(tallyprover.Enrol(c.Key, statement, counts, [32]byte{1})))) {
		e.Anchors = append(e.Anchors, anchor.Ciphertext[:]...)
	}
	saved := &wire.Tally{Id: []byte{1}, Panel: panel, Proof: &wire.ProofDue{Version: version.IntegerModels.Newest()}, Sampling: &wire.Sampling{Stride: stride, RareStride: stride}}
	saved.Submission = &wire.Signed{Payload: wire.Encode(&wire.Submission{Bins: new(wire.Bins)})}
	h := &hospital{
		TestSet: must(modelprover.NewTestSet(t.Context(), nil, nil, s.spec, e, must(challenge.Integers(s.spec, set)), kinds, [32]byte{2}, 1)),
		form:    form.Form{Spec: s.spec, Enrolment: e, Key: c.Key, Tally: saved},
		anchors: tallyprover.Openings(c.Key, statement, counts, [32]byte{1}),
		members: c.Shares,
	}
	e.FeatureCommitments = wire.Hash(h.FeatureCommitments())
	h.features = must(proving.NewCache().Features(&h.form, func() ([]byte, error) { return h.FeatureCommitments(), nil }))
	return h
}

// toss returns the coin of a toss from so many members' shares.
func (h *hospital) toss(toss *coin.Toss, members int) (coin.Value, *wire.Coin) {
	var sent []tally.SentShare
	for _, m := range h.members[:members] {
		sent = append(sent, tally.SentShare{Member: m.Member(), Bytes: must(coinprover.Share(toss, m))})
	}
	toss = toss.Needing(members)
	shares, _ := toss.CheckShares(sent)
	value, proof, err := toss.Combine(shares)
	return value, &wire.Coin{Sharing: form.Sharing(h.form.Key), Proof: must(proof, err)}
}

// A cheat changes what an honest hospital would do. The zero value changes nothing.
type cheat struct {
	falseResults bool
	falseEvery   int         // record, where not every result is false
	encrypted    []uint64    // in place of the counts that it proves; they must be possible
	form         *form.Form  // whose coin it takes
	digest       []byte      // likewise
	shares       int         // in place of a quorum
	sample       *coin.Value // in place of the coin that it shows
}

func (h *hospital) report(t *testing.T, m *proving.Model, c cheat) proving.Sent {
	encrypt := func(counts []uint64) []byte {
		return must(tallyprover.SeededReport(h.form.Key, must(h.form.Statement()), counts, h.anchors, [32]byte{3}))
	}
	results := must(h.Commit(t.Context(), &h.form, m, 1))
	if c.falseResults || c.falseEvery > 0 {
		results = must(results.Falsified(t.Context(), max(c.falseEvery, 1)))
	}
	report := &wire.Report{TallyId: h.form.Tally.Id, Proved: encrypt(results.Counts)}
	var sample coin.Value
	if form.IsSampled(h.form.Tally.Sampling) {
		if c.digest == nil {
			c.digest = results.Digest()
		}
		sample, report.Coin = h.toss(must(cmp.Or(c.form, &h.form).Toss(form.Sharing(h.form.Key), c.digest)), cmp.Or(c.shares, 5))
	}
	report.Inference = must(results.Prove(t.Context(), *cmp.Or(c.sample, &sample), [32]byte{3}, 1))
	if c.encrypted != nil {
		report.Proved = encrypt(c.encrypted)
	}
	if form.FormatOf(h.form.Tally).ByHash {
		report.Attachment = wire.Hash(nil) // its blob would have been checked against this
	}
	return proving.Sent{Form: &h.form, Model: m, Features: h.features, Report: report, Row: must(h.form.Sent(report, h.form.Enrolment.Key))}
}

// check returns the verdicts on inference.
func check(sent []proving.Sent) (errs []error) {
	for _, v := range proving.Check(sent) {
		errs = append(errs, v.Inference)
	}
	return errs
}

// The proof of inference leaves its claim about the ciphertexts to the row proof's check. A hospital that encrypts
// other counts and proves inference on those very ciphertexts is caught by nothing else.
func TestCountsThatOnlyTheCiphertextsGiveAway(t *testing.T) {
	s := newScene(2, 4, 60, func(*challenge.File) {})
	h, m := s.enrol(t, tallytest.New(7, 5), 0, 1), s.model(network)
	good, untrue, broken := h.report(t, m, cheat{}), h.report(t, m, cheat{}), h.report(t, m, cheat{})
	results, other := must(h.Commit(t.Context(), &h.form, m, 1)).Unchecked(), must(h.Count(s.model(linear)))
	untrue.Report.Proved = must(tallyprover.SeededReport(h.form.Key, must(h.form.Statement()), other, h.anchors, [32]byte{3}))
	results.Counts = other
	untrue.Report.Inference = must(results.Prove(t.Context(), coin.Value{}, [32]byte{3}, 1))
	broken.Report.Proved[len(broken.Report.Proved)-32] ^= 1

	v := proving.Check([]proving.Sent{good, untrue, broken})
	if v[0].Report == nil || v[0].Row != nil || v[0].Inference != nil {
		t.Errorf("the verdict on a good report is %v", v[0])
	}
	if v[1].Report == nil || v[1].Row != nil || !errors.Is(v[1].Inference, proving.ErrFalse) || !errors.Is(v[1].Inference, inference.ErrCounts) {
		t.Errorf("the verdict on a good row proof of false counts is %v", v[1])
	}
	if v[2].Report != nil || v[2].Row == nil || v[2].Inference == nil {
		t.Errorf("the verdict on a false row proof is %v", v[2])
	}
}

func TestRootsChangeNoVerdict(t *testing.T) {
	s := newScene(2, 4, 60, func(*challenge.File) {})
	h, m := s.enrol(t, tallytest.New(7, 5), 0, 1), s.model(network)
	good, lie, noPoint := h.report(t, m, cheat{}), h.report(t, m, cheat{falseResults: true}), h.report(t, m, cheat{})
	ofNoPoint := proving.Roots(noPoint.Report)
	noPoint.Report.Proved[31] |= 0x80
	sent := []proving.Sent{good, lie, noPoint}
	want := fmt.Sprint(check(sent))
	for i := range sent {
		own := proving.Roots(sent[i].Report)
		if most := 4 + len(sent[i].Report.Proved) + len(sent[i].Report.Inference); len(own) > most {
			t.Errorf("report %d has %d bytes of roots, of at most %d", i, len(own), most)
		}
		for kind, roots := range [][]byte{own, own[:len(own)/2], own[:3], proving.Roots(good.Report), ofNoPoint, slices.Repeat([]byte{0xff}, 99), make([]byte, 1<<16)} {
			sent[i].Roots = roots
			if got := fmt.Sprint(check(sent)); got != want {
				t.Errorf("report %d with roots of kind %d: the verdicts are %s, and without them %s", i, kind, got, want)
			}
		}
	}
}

func TestOnlyTheTrueCountsAreProved(t *testing.T) {
	c := tallytest.New(7, 5)
	for name, s := range map[string]scene{
		"no bins":               newScene(2, 4, 60, func(*challenge.File) {}),
		"bins and a rare class": newScene(2, 20, 600, func(f *challenge.File) { f.RareClasses, f.RareShare = f.Classes[1:], 0.5 }),
		"three classes, subgroups and a lane for each record": newScene(3, 9, 60, func(f *challenge.File) {
			f.PerRecord, f.Subgroups = true, []challenge.Grouping{{Column: "sex", Values: []string{"female", "male"}}}
		}),
	} {
		for _, stride := range []uint32{1, 7} {
			h, other, m := s.enrol(t, c, 0, stride), s.enrol(t, c, 1, stride), s.model(network)
			good := h.report(t, m, cheat{})
			otherModel, otherRecords, otherTally, otherStride := good, good, good, good
			otherModel.Model, otherRecords.Features = s.model(linear), other.features
			otherTally.Form, otherStride.Form = h.formWith(func(t *wire.Tally) { t.Id = []byte{2} }), h.formWith(func(t *wire.Tally) { t.Sampling.Stride++ })
			bad := map[string]proving.Sent{
				"another model": otherModel, "other records": otherRecords, "another tally": otherTally, "another stride": otherStride,
				"false counts":  h.report(t, m, cheat{encrypted: must(h.Count(s.model(linear)))}),
				"false results": h.report(t, m, cheat{falseResults: true}),
			}
			if stride > 1 {
				bad["a sample of its own choice"] = h.report(t, m, cheat{sample: &coin.Value{1}})
				bad["the coin of another commitment"] = h.report(t, m, cheat{digest: wire.Hash(nil)})
				bad["the coin of another seat"] = h.report(t, m, cheat{form: &other.form})
				bad["the coin of another tally"] = h.report(t, m, cheat{form: otherTally.Form})
				bad["a coin with too many shares"] = h.report(t, m, cheat{shares: 6})
			}
			for lie, sent := range bad {
				if errs := check([]proving.Sent{good, sent}); errs[0] != nil || !errors.Is(errs[1], proving.ErrFalse) {
					t.Errorf("%s, at stride %d, with %s: the verdicts are %q", name, stride, lie, errs)
				}
			}
			for lack, report := range map[string]*wire.Report{
				"no proof of inference":           {Coin: good.Report.Coin},
				"a coin missing, or one to spare": {Inference: good.Report.Inference, Coin: map[uint32]*wire.Coin{1: {}}[stride]},
			} {
				report.TallyId, report.Proved = h.form.Tally.Id, good.Report.Proved
				if _, err := h.form.Sent(report, h.form.Enrolment.Key); err == nil {
					t.Errorf("%s, at stride %d: a report with %s was taken", name, stride, lack)
				}
			}
		}
	}
}

func (h *hospital) formWith(change func(*wire.Tally)) *form.Form {
	form := h.form
	form.Tally = proto.CloneOf(form.Tally)
	change(form.Tally)
	return &form
}

func TestAReportWithoutACoinMustProveEveryRecord(t *testing.T) {
	s := newScene(2, 4, 60, func(*challenge.File) {})
	h, m := s.enrol(t, tallytest.New(7, 5), 0, 7), s.model(linear)
	h.form = *h.formWith(func(t *wire.Tally) {
		t.Proof = &wire.ProofDue{Version: t.Proof.Version, MostRecords: uint32(h.form.Enrolment.Records)}
	})
	exact := *h
	exact.form = *h.form.Exact()
	good, untrue, sampled := exact.report(t, m, cheat{}), exact.report(t, m, cheat{falseResults: true}), h.report(t, m, cheat{sample: new(coin.Value)})
	good.Form, untrue.Form, sampled.Report.Coin = &h.form, &h.form, nil
	if errs := check([]proving.Sent{good, untrue, sampled}); errs[0] != nil || !errors.Is(errs[1], proving.ErrFalse) || !errors.Is(errs[2], proving.ErrFalse) {
		t.Errorf("the verdicts on an exact proof, a false one and one on a sample without a coin are %q", errs)
	}
	if _, err := h.form.Sent(good.Report, h.form.Enrolment.Key); err != nil {
		t.Errorf("an exact proof that fits: %v", err)
	}
	if _, err := h.formWith(func(t *wire.Tally) { t.Proof.MostRecords-- }).Sent(good.Report, h.form.Enrolment.Key); err == nil {
		t.Error("an exact proof on more records than fit was taken")
	}
}

// At a threshold below the quorum, t shares give the coin. They must not prove it, or a hospital could get two.
func TestACoinIsProvedOnlyByAQuorum(t *testing.T) {
	s := newScene(2, 4, 60, func(*challenge.File) {})
	h, m := s.enrol(t, tallytest.New(12, 7), 0, 7), s.model(linear)
	if errs := check([]proving.Sent{h.report(t, m, cheat{shares: 9}), h.report(t, m, cheat{shares: 8})}); errs[0] != nil || !errors.Is(errs[1], proving.ErrFalse) {
		t.Errorf("the verdicts on nine shares and on eight are %q", errs)
	}
}

func TestCommitmentsFollowFromTheRecordsAndTheSeed(t *testing.T) {
	s := newScene(2, 8, 20, func(*challenge.File) {})
	set, m := s.TestSet(0, 0), s.model(linear)
	form := &form.Form{Enrolment: &wire.Enrolment{Records: 20}, Tally: &wire.Tally{Sampling: &wire.Sampling{Stride: 2, RareStride: 2}}}
	commit := func(change func(features []int32, labels []int), cores int) (features, results string) {
		integers, labels := must(challenge.Integers(s.spec, set)), slices.Clone(set.Labels)
		change(integers, labels)
		testSet := must(modelprover.NewTestSet(t.Context(), nil, nil, s.spec, form.Enrolment, integers, labels, [32]byte{1}, cores))
		return string(testSet.FeatureCommitments()), string(must(testSet.Commit(t.Context(), form, m, cores)).Digest())
	}
	features, results := commit(func([]int32, []int) {}, 1)
	for name, change := range map[string]func([]int32, []int){
		"the same":        func([]int32, []int) {},
		"another feature": func(features []int32, _ []int) { features[7]++ },
		"another label":   func(_ []int32, labels []int) { labels[19] ^= 1 },
	} {
		if f, r := commit(change, 3); (f == features) != (name == "the same") || (r == results) != (name == "the same") {
			t.Errorf("%s: the features' commitments are the same: %t; the results': %t", name, f == features, r == results)
		}
	}
}

func TestTooManyRareRecordsCannotBeEnrolled(t *testing.T) {
	s := newScene(2, 4, 2000, func(f *challenge.File) { f.RareClasses, f.RareShare = f.Classes[1:], 0.02 })
	set := s.TestSet(0, 0)
	_, err := modelprover.NewTestSet(t.Context(), nil, nil, s.spec, new(wire.Enrolment), must(challenge.Integers(s.spec, set)), set.Labels, [32]byte{}, 1)
	if err == nil || !strings.Contains(err.Error(), "may make up 2%") {
		t.Errorf("got %v", err)
	}
}

func quotient(features int) []byte {
	b := onnx.NewBuilder()
	first := b.Op("Gather", []string{b.Input("x", onnx.DataType_FLOAT, features), b.Constant(onnx.NewTensor([]int64{0}, 1))}, onnx.Int("axis", 1))
	b.Output(b.Op("Sigmoid", []string{b.Op("Div", []string{first, first})}), onnx.DataType_FLOAT, 1)
	return b.Model().Bytes()
}

// saved returns the tally of an arrival's model, and the file that was submitted.
func (s scene) saved(arrival int) (*wire.Tally, []byte) {
	e := must(prepare.InBins(s.spec, s.Model(arrival), nil))
	return &wire.Tally{Proof: e.Due(), Submission: &wire.Signed{Payload: wire.Encode(&wire.Submission{Model: wire.Hash(e.File), Bins: e.Bins})}}, e.File
}

// A program with a lower estimate saved the model, which it found to be just within the limit.
func TestASavedModelOutlastsARiseInItsCostPastTheLimit(t *testing.T) {
	s := newScene(2, 132, 1, func(*challenge.File) {})
	saved, file := s.saved(linear)
	due := saved.Proof
	due.Cost--
	s.spec.Inference, s.spec.MaxProofCost = wire.Inference_INFERENCE_REQUIRED, due.Cost
	if _, err := proving.ModelOf(s.spec, saved, file); err != nil {
		t.Error(err)
	}
	if _, err := prepare.InBins(s.spec, file, nil); err == nil {
		t.Error("a new submission got past the limit")
	}
	s.spec.MaxProofCost /= 3
	if _, err := proving.ModelOf(s.spec, saved, file); err == nil {
		t.Error("a hospital would take any cost on trust")
	}
}

func TestAdmission(t *testing.T) {
	s := newScene(2, 132, 1, func(*challenge.File) {})
	s.spec.MaxProofCost = must(prepare.Convert(s.spec, s.Model(linear))).ProofCost
	for reason, file := range map[string][]byte{"it divides by": quotient(len(s.spec.Features)), "its proof would cost": s.Model(network)} {
		s.spec.Inference = wire.Inference_INFERENCE_PROVABLE
		if a := must(prepare.Convert(s.spec, file)); a.Integer != nil || !strings.Contains(a.Why.Error(), reason) {
			t.Errorf("where proofs are optional: %v", a.Why)
		}
		s.spec.Inference = wire.Inference_INFERENCE_REQUIRED
		if _, err := prepare.InBins(s.spec, file, nil); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("where they are required: %v", err)
		}
	}

	saved, file := s.saved(linear)
	must(proving.ModelOf(s.spec, saved, file))
	saved.Proof.Cost++
	if _, err := proving.ModelOf(s.spec, saved, file); err != nil {
		t.Errorf("a receipt must outlast a change in how costs are estimated: %v", err)
	}
	saved.Proof.IntegerModel[0] ^= 1
	if _, err := proving.ModelOf(s.spec, saved, file); err == nil {
		t.Error("a file was taken for another integer model than it gives")
	}
	saved.Proof.Version++
	if _, err := proving.ModelOf(s.spec, saved, file); !errors.As(err, new(*version.TooOld)) {
		t.Errorf("an integer model of a later version must ask for an upgrade, and gave %v", err)
	}
}

// A member that is a block behind has not seen the sharing under which an honest hospital got its coin.
// If it called that report false, f liars could join it and put the hospital on record.
func TestACoinFromASharingThatIsNotKnownYetIsNoLie(t *testing.T) {
	s := newScene(2, 4, 60, func(*challenge.File) {})
	h := s.enrol(t, tallytest.New(7, 5), 0, 7)
	sent, behind := h.report(t, s.model(linear), cheat{}), h.form
	earlier := slices.Clone(h.form.Key.Bytes())
	earlier[0]-- // the low byte of its epoch
	behind.Key = must(tally.ParseKey(earlier))

	row, err := behind.Sent(sent.Report, behind.Enrolment.Key)
	if err == nil {
		sent.Form, sent.Row = &behind, row
		err = check([]proving.Sent{sent})[0]
	}
	if errors.Is(err, proving.ErrFalse) || wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND {
		t.Errorf("the verdict of a member that is behind is %q", err)
	}
}

func TestAModelOfVersion1GetsTodaysProofOnItsOldEnrolment(t *testing.T) {
	s := newScene(2, 4, 60, func(*challenge.File) {})
	h, m := s.enrol(t, tallytest.New(7, 5), 0, 1), s.model(linear)
	h.form.Tally.Proof.Version, h.form.Tally.ReportFormat = 1, version.Reports.Newest()
	sent := h.report(t, m, cheat{})
	if err := check([]proving.Sent{sent})[0]; err != nil {
		t.Errorf("today's proof: %v", err)
	}
	h.form.Tally.ReportFormat = 3
	if err := check([]proving.Sent{sent})[0]; !errors.Is(err, proving.ErrFalse) {
		t.Errorf("today's proof, where version 1's is due: %v", err)
	}
	if _, err := must(h.Commit(t.Context(), &h.form, m, 1)).Prove(t.Context(), coin.Value{}, [32]byte{}, 1); !errors.Is(err, inference.ErrStatement) {
		t.Errorf("making version 1's proof: %v", err)
	}
}
