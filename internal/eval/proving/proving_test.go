package proving_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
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
	plan := &workload.Plan{TestRecords: []int{size, size}, Workload: &workload.Workload{
		Challenges: []workload.Challenge{{Name: "sepsis", Classes: classes, Features: 3, Ciphertexts: ciphertexts, ProveInference: true}},
		Models: []workload.Model{
			{Kind: workload.Linear}, {Kind: workload.MLP, Hidden: []int{4}}, {Kind: workload.Trees, Trees: 3, Depth: 3}, {Kind: workload.MLP, Hidden: []int{2, 2}},
		},
	}}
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
	return must(proving.Admit(s.spec, s.Model(arrival), nil)).Proved
}

func TestCountsAreThoseOfTheBenchmarksOwnEvaluator(t *testing.T) {
	for classes, ciphertexts := range map[int]int{2: 132, 4: 16} {
		s := newScene(classes, ciphertexts, 3000, func(*challenge.File) {})
		set := s.TestSet(0, 0)
		testSet := proving.NewTestSet(nil, s.spec, nil, must(challenge.Integers(s.spec, set)), set.Labels, [32]byte{})
		for _, arrival := range []int{linear, network, forest} {
			job := must(s.Job(0, func() []byte { return s.Model(arrival) }))
			job.Sets = []*records.Set{set}
			if got, want := must(testSet.Count(s.model(arrival))), must(clear.CountAll(t.Context(), []clear.Job{job}))[0].Counts; !slices.Equal(got, want) {
				t.Errorf("model %d of %d classes gives %v, and in the clear %v", arrival, classes, got, want)
			}
		}
	}
}

// A hospital has enrolled, and can make reports.
type hospital struct {
	*proving.TestSet
	form    ledger.Form
	anchors []tally.Opening
	columns *proving.Columns
}

// enrol puts every third record in the second subgroup, if there is one.
func (s scene) enrol(t *testing.T, key *tally.Key, index int) *hospital {
	set, panel := s.TestSet(0, index), ledger.TestPanel(s.spec.Name)
	kinds := slices.Clone(set.Labels)
	for i := 0; i < len(kinds) && s.spec.Groupings != nil; i += 3 {
		kinds[i] += len(s.spec.Classes)
	}
	e := &wire.Enrolment{Key: []byte{byte(index)}, Records: uint64(set.Len())}
	statement, counts := must(ledger.EnrolmentStatement(nil, panel, s.spec, e)), must(ledger.Layout(s.spec).EnrolmentCounts(kinds))
	for _, anchor := range must(key.CheckEnrolment(statement, must(key.Enrol(statement, counts, [32]byte{1})))) {
		e.Anchors = append(e.Anchors, anchor.Ciphertext[:]...)
	}
	h := &hospital{
		TestSet: proving.NewTestSet(nil, s.spec, e, must(challenge.Integers(s.spec, set)), kinds, [32]byte{2}),
		form:    ledger.Form{Spec: s.spec, Enrolment: e, Key: key, Tally: &wire.Tally{Id: []byte{1}, Panel: panel, Proof: new(wire.ProofDue)}},
		anchors: key.Openings(statement, counts, [32]byte{1}),
	}
	blob := must(h.Columns(t.Context(), 1))
	e.Columns = wire.Hash(blob)
	h.columns = must(proving.NewVerified(nil).CheckOne(s.spec, e, blob))
	return h
}

// report is an honest one on m, but for the counts that it encrypts, which must be possible.
func (h *hospital) report(t *testing.T, m *proving.Model, encrypted []uint64) proving.Sent {
	encrypt := func(counts []uint64) []byte {
		return must(h.form.Key.SeededReport(must(h.form.Statement()), counts, h.anchors, [32]byte{3}))
	}
	counts := must(h.Count(m))
	proof := must(h.Prove(t.Context(), &h.form, m, encrypt(counts), counts, [32]byte{3}, 1))
	report := &wire.Report{TallyId: h.form.Tally.Id, Proved: encrypt(encrypted), Inference: proof}
	return proving.Sent{Form: &h.form, Model: m, Columns: h.columns, Row: must(h.form.Sent(report, h.form.Enrolment.Key)), Inference: proof}
}

func TestOnlyTheTrueCountsAreProved(t *testing.T) {
	key := must(ledgertest.New(4).View().Key(1))
	for name, s := range map[string]scene{
		"no bins": newScene(2, 4, 60, func(*challenge.File) {}),
		"three classes, subgroups and a lane for each record": newScene(3, 9, 60, func(f *challenge.File) {
			f.PerRecord, f.Subgroups = true, []challenge.Grouping{{Column: "sex", Values: []string{"female", "male"}}}
		}),
	} {
		h, other, m := s.enrol(t, key, 0), s.enrol(t, key, 1), s.model(network)
		good := h.report(t, m, must(h.Count(m)))
		falseCounts := h.report(t, m, must(h.Count(s.model(linear))))
		otherModel, otherRecords, otherTally := good, good, good
		otherModel.Model, otherRecords.Columns = s.model(linear), other.columns
		otherTally.Row.Statement = must(other.form.Statement())
		errs := proving.Check([]proving.Sent{good, falseCounts, otherModel, otherRecords, otherTally})
		if errs[0] != nil || slices.ContainsFunc(errs[1:], func(err error) bool { return !errors.Is(err, proving.ErrFalse) }) {
			t.Errorf("%s: the verdicts are %q", name, errs)
		}
		if _, err := h.form.Sent(&wire.Report{TallyId: h.form.Tally.Id, Proved: good.Row.Bytes}, h.form.Enrolment.Key); err == nil {
			t.Errorf("%s: a report with no proof of inference was taken", name)
		}
	}
}

func TestColumnsOpenOnlyToTheirOwnRecords(t *testing.T) {
	s := newScene(2, 8, 20, func(*challenge.File) {})
	set, e := s.TestSet(0, 0), &wire.Enrolment{Records: 20}
	testSet := func(change func(features []int32, labels []int)) *proving.TestSet {
		features, labels := must(challenge.Integers(s.spec, set)), slices.Clone(set.Labels)
		change(features, labels)
		return proving.NewTestSet(nil, s.spec, e, features, labels, [32]byte{1})
	}
	columns := must(testSet(func([]int32, []int) {}).Columns(t.Context(), 1))
	for name, change := range map[string]func([]int32, []int){
		"the same":        func([]int32, []int) {},
		"another feature": func(features []int32, _ []int) { features[7]++ },
		"another label":   func(_ []int32, labels []int) { labels[19] ^= 1 },
	} {
		if opens := must(testSet(change).Opens(t.Context(), columns, 1)); opens != (name == "the same") {
			t.Errorf("%s: %v", name, opens)
		}
	}
}

func TestAdmission(t *testing.T) {
	s := newScene(2, 132, 1, func(*challenge.File) {})
	s.spec.MaxProofCost = s.model(linear).Due.Cost
	for arrival, reason := range map[int]string{deepNetwork: "more than one hidden layer", network: "its proof would cost"} {
		s.spec.Inference = wire.Inference_INFERENCE_PROVABLE
		if a := must(proving.Admit(s.spec, s.Model(arrival), nil)); a.Due() != nil || !strings.Contains(a.Why.Error(), reason) {
			t.Errorf("where proofs are optional: %v", a.Why)
		}
		s.spec.Inference = wire.Inference_INFERENCE_REQUIRED
		if _, err := proving.Admit(s.spec, s.Model(arrival), nil); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("where they are required: %v", err)
		}
	}

	file := s.Model(linear)
	saved := &wire.Tally{Proof: proto.CloneOf(s.model(linear).Due), Submission: &wire.Signed{Payload: wire.Encode(&wire.Submission{Model: wire.Hash(file)})}}
	must(proving.ModelOf(s.spec, saved, file))
	saved.Proof.IntegerModel[0] ^= 1
	if _, err := proving.ModelOf(s.spec, saved, file); err == nil {
		t.Error("a file was taken for another integer model than it gives")
	}
}
