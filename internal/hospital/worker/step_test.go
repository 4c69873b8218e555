package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A stepping hospital has a patient withdraw while its first report on a step waits to leave.
type stepping struct {
	withdrawing
	jobs   []Job
	inSlot func(slot int) // if set, is called in each time slot, counted from 1
}

func (c *stepping) Finalists(context.Context) ([]Job, error) { return c.jobs, nil }

// newStep returns the sums over three finalists, on 200 records with these features. The first round was sampled, but the hospital proved
// the second finalist exactly, as when it got no coin. No worker has seen any of that.
func newStep(t *testing.T, feature func(record int) float64) (*stepping, *recordset.Set) {
	spec, _ := riskOfX()
	spec.Targets[0].Loss = &wire.Loss{Rule: wire.Loss_RULE_BRIER, Steps: 10_000, Parts: 9}
	rows := "x,y\n"
	for record := range 200 {
		rows += fmt.Sprintf("%.2f,%s\n", feature(record), spec.Targets[0].Classes[record%2])
	}
	set := lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), ht.WriteFile(t, "records.csv", rows), form.TestPanel(spec.Name), spec))
	f := &form.Form{Consortium: ht.Consortium, Spec: spec, Enrolment: &wire.Enrolment{Key: ht.Key.Public(), Commitment: set.Commitment, Records: 200}, Key: tallytest.New(4, 3).Key}
	c := &stepping{withdrawing: withdrawing{form: f, withdrawn: []int{2}, stopped: ErrWithdrawal}}
	for i, operator := range []string{"Relu", "Neg", "Identity"} {
		b := onnx.NewBuilder()
		b.Output(b.Op("Sigmoid", []string{b.Op(operator, []string{b.Input("x", onnx.DataType_FLOAT, 1)})}), onnx.DataType_FLOAT, 1)
		entry := lt.Must(prepare.InBins(spec, b.Model().Bytes(), binningtest.Fixed(spec.Targets)))
		own := f.OfFinalist(&wire.Tally{
			Id: []byte(operator), Entered: 1, Proof: entry.Due(), Sampling: &wire.Sampling{Stride: 4, RareStride: 4}, ReportFormat: version.Reports.Newest(),
			Submission: &wire.Signed{Payload: wire.Encode(&wire.Submission{Model: wire.Hash(entry.File), Bins: entry.Bins})},
		})
		proved := []*form.Form{own, own.Exact(), own}[i]
		commitment := lt.Must(set.Integers.Commit(t.Context(), proved, entry.Proved, 1)).Commitment()
		own.Tally.Seal, own.Tally.Result = &wire.Seal{Cohort: []uint32{0}}, &wire.Result{Carried: &wire.Carried{Outcomes: [][]byte{wire.Hash(commitment)}}}
		c.jobs = append(c.jobs, Job{Coordinator: &withdrawing{file: entry.File}, Form: *own, Set: set})
	}
	finalists := lists.Map(c.jobs, func(j Job) *wire.Tally { return j.Form.Tally })
	f.Finalists = finalists
	f.SetTally(&wire.Tally{
		Id: wire.Hash(nil), Step: &wire.Step{Kind: wire.Step_KIND_SUMS, Top: 20, Finalists: []uint64{1, 2, 3}}, NoiseWidth: 900,
		Proof: form.StepProof(finalists), Sampling: &wire.Sampling{Stride: 1, RareStride: 1}, ReportFormat: version.Reports.Newest(),
	})
	return c, set
}

// answer makes the step's reports on a new worker, and returns the lengths of all its time slots.
func (c *stepping) answer(t *testing.T, set *recordset.Set) (slots []time.Duration) {
	var mu sync.Mutex
	w := lt.Must(New(t.Context(), &settings.Config{Cores: 1}, slog.New(slog.NewTextHandler(t.Output(), nil)), Hooks{Pace: func(slot time.Duration) (time.Duration, time.Duration) {
		mu.Lock()
		defer mu.Unlock()
		slots = append(slots, slot)
		if c.inSlot != nil {
			c.inSlot(len(slots))
		}
		return slot, 0
	}}))
	defer w.Close()
	asked := *c.form
	asked.Finalists = nil
	w.Queue(Job{Coordinator: c, Form: asked, Set: set})(t.Context())
	return slices.Sorted(slices.Values(slots))
}

func falling(record int) float64 { return 1 - float64(record)/200 }

// P3451, P3452.
func TestAStepNeedsNothingKeptAndDrawsTheSameNoiseAgain(t *testing.T) {
	c, set := newStep(t, falling)
	c.answer(t, set)
	c.answer(t, set)
	if len(c.reports) != 3 || !slices.Equal(c.reports[0].Inference, c.reports[1].Inference) {
		t.Fatalf("it made %d reports, or a withdrawal began the proof again", len(c.reports))
	}
	// P982. The last two leave out the same patients, which must not show.
	for piece := range slices.Chunk(c.reports[1].Encrypted, 32) {
		if len(piece) == 32 && bytes.Contains(c.reports[2].Encrypted, piece) {
			t.Fatal("two reports have a part in common")
		}
	}
	f := c.form
	features := lt.Must(inference.ParseEnrolment(form.Schema(f.Spec), 200, lt.Must(set.Enrolment(f.Key, 0)).FeatureCommitments))
	for i, r := range c.reports {
		report, _, err := form.ParseReport(f.Consortium, f.Blob(ht.Key, r.Encrypted, r.Inference, nil, r.Note, r.Outcomes...))
		lt.Must(0, err)
		sent := proving.Sent{Form: f, Model: lt.Must(proving.StepModel(f)), Features: features, Report: report, Row: lt.Must(f.Sent(report, f.Enrolment.Key))}
		if err := proving.Check([]proving.Sent{sent})[0].Inference; err != nil {
			t.Errorf("report %d: %v", i, err)
		}
	}
	noise := lists.Map(c.counts, func(counts []uint64) []uint64 { return f.Noise(ht.Key, counts) })
	if slices.Equal(noise[0], noise[1]) || !slices.Equal(noise[1], noise[2]) || !slices.Equal(c.counts[1], c.counts[2]) {
		t.Errorf("before a withdrawal, after it and after a restart, the noise is %v", noise)
	}
}

// P3453. On the second set the finalists agree, so no patient loses any weight.
func TestAStepsTimeSlotsFollowFromPublicFacts(t *testing.T) {
	var slots [][]time.Duration
	for _, feature := range []func(int) float64{falling, func(int) float64 { return 0 }} {
		c, set := newStep(t, feature)
		slots = append(slots, c.answer(t, set))
	}
	const runs, ofTheStep = 4, 3
	if len(slots[0]) != runs+ofTheStep || !slices.Equal(slots[0], slots[1]) {
		t.Errorf("the slots are %v", slots)
	}
}

// P860. Nobody withdraws, or a patient does so as the proof ends and another while the report waits to leave.
func TestAWithdrawalDuringAStepAddsNoTimeSlot(t *testing.T) {
	quiet, set := newStep(t, falling)
	quiet.withdrawn = []int{0, 2}
	want := quiet.answer(t, set)
	c, set := newStep(t, falling)
	c.withdrawn, c.inSlot = nil, func(slot int) {
		if slot == len(want) {
			c.withdrawn = []int{2}
		}
	}
	if got := c.answer(t, set); !slices.Equal(got, want) {
		t.Errorf("the slots are %v, and otherwise %v", got, want)
	}
	if len(c.reports) != 2 || !slices.Equal(c.reports[0].Withdrawn, []int{2}) || !slices.Equal(c.counts[1], quiet.counts[0]) {
		t.Errorf("it made %d reports, with %v and not %v", len(c.reports), c.counts, quiet.counts)
	}
}

func TestAFinalistThatGivesOtherBinsIsNotAnsweredFor(t *testing.T) {
	c, _ := newStep(t, falling)
	w := lt.Must(New(t.Context(), new(settings.Config), slog.New(slog.DiscardHandler), Hooks{}))
	defer w.Close()
	c.jobs[0].Form.Tally.Result.Carried.Outcomes[0][0] ^= 1
	k := w.newTask(c.jobs[0])
	if _, _, err := k.recall(t.Context(), k.queue()); !errors.Is(err, errOtherBins) {
		t.Errorf("it gives %v", err)
	}
}
