package worker

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// At a withdrawing hospital one patient withdraws once the model has come, and another while the first report waits to leave.
type withdrawing struct {
	fakeCoordinator
	file      []byte
	fetches   int
	withdrawn []int
	reports   []*Report
	counts    [][]uint64 // of each
	form      *form.Form
	stopped   error // why the first report goes no further
}

func (c *withdrawing) Model(context.Context) ([]byte, error) {
	c.fetches++
	if c.withdrawn == nil {
		c.withdrawn = []int{2}
	}
	return c.file, nil
}

func (c *withdrawing) Withdrawn() []int { return c.withdrawn }

func (c *withdrawing) Noise(counts []uint64) []uint64 {
	c.counts = append(c.counts, counts)
	return c.form.Noise(ht.Key, counts)
}

func (c *withdrawing) Deliver(_ context.Context, report *Report) error {
	c.reports, c.withdrawn = append(c.reports, report), []int{0, 2}
	if !slices.Equal(report.Withdrawn, c.withdrawn) {
		return c.stopped
	}
	return nil
}

// P780.
func TestAReportLeavesOutLateWithdrawalsWithoutAnotherRun(t *testing.T) {
	reportAroundWithdrawals(t, ErrWithdrawal)
}

// P982.
func TestAReportThatIsMadeAgainRepeatsNoCiphertext(t *testing.T) {
	for _, reports := range reportAroundWithdrawals(t, ErrLineDown) {
		for piece := range slices.Chunk(reports[0].Encrypted, 32) {
			if len(piece) == 32 && bytes.Contains(reports[1].Encrypted, piece) {
				t.Fatal("a member that gets both reports can tell that their hospital did not restart")
			}
		}
	}
}

func TestALineThatStaysDownIsNotBlamedOnTheModel(t *testing.T) {
	k := &task{failures: failures{count: 1000, lasted: time.Hour}}
	if err := k.failedHere(t.Context(), ErrLineDown); err != ErrLineDown {
		t.Errorf("it gives %v", err)
	}
}

// reportAroundWithdrawals checks and returns the two reports that a withdrawing hospital makes on a model, proved and unproved.
func reportAroundWithdrawals(t *testing.T, stopped error) (pairs [][]*Report) {
	spec, b := riskOfX()
	entry, key := lt.Must(prepare.InBins(spec, b.Model().Bytes(), binningtest.Fixed(spec.Targets))), tallytest.New(4, 3).Key
	set := lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), ht.WriteFile(t, "records.csv", "x,y\n0,well\n1,ill\n0.5,ill\n"), form.TestPanel(spec.Name), spec))
	enrol := lt.Must(set.Enrolment(key, 0))
	e := &wire.Enrolment{Key: ht.Key.Public(), Commitment: enrol.Commitment, Records: enrol.Records}
	for _, anchor := range lt.Must(key.CheckEnrolment(lt.Must(form.EnrolmentStatement(ht.Consortium, enrol.Panel, spec, e)), enrol.ClassCounts)) {
		e.Anchors = append(e.Anchors, anchor.Ciphertext[:]...)
	}
	features := lt.Must(inference.ParseEnrolment(form.Schema(spec), 3, enrol.FeatureCommitments))
	w := lt.Must(New(t.Context(), new(settings.Config), slog.New(slog.NewTextHandler(t.Output(), nil)), Hooks{}))
	defer w.Close()

	var lastSeed [32]byte
	for due, file := range map[*wire.ProofDue][]byte{entry.Due(): entry.File, nil: b.Model().Bytes()} {
		submission := &wire.Signed{Payload: wire.Encode(&wire.Submission{Model: wire.Hash(file), Bins: entry.Bins})}
		form := form.Form{Consortium: ht.Consortium, Spec: spec, Enrolment: e, Key: key}
		form.Tally = &wire.Tally{Id: wire.Hash(nil), Submission: submission, Proof: due, Sampling: &wire.Sampling{Stride: 1, RareStride: 1}, NoiseWidth: 63, ReportFormat: 2}
		c := &withdrawing{file: file, form: &form, stopped: stopped}
		k := w.newTask(Job{Coordinator: c, Form: form, Set: set})
		err, attempts := k.score(t.Context(), k.queue()), 1
		if due != nil && errors.Is(err, ErrLineDown) {
			err, attempts = k.score(t.Context(), k.queue()), 2
		}
		if err != nil || c.fetches != attempts || len(c.reports) != 2 {
			t.Fatalf("it fetched the model %d times for %d reports: %v", c.fetches, len(c.reports), err)
		}
		for i, r := range c.reports {
			var remaining uint64
			for _, count := range lt.Must(form.Layout()).Remaining(c.counts[i]) {
				remaining += count
			}
			report := &wire.Report{TallyId: form.Tally.Id, NoiseWidth: 63, Proved: r.Encrypted, Inference: r.Inference}
			row := lt.Must(form.Sent(report, e.Key))
			_, errs := key.CheckReports([]tally.SentReport{row})
			if due != nil {
				errs[0] = proving.Check([]proving.Sent{{Form: &form, Model: entry.Proved, Features: features, Report: report, Row: row}})[0].Inference
			}
			if remaining != uint64(2-i) || errs[0] != nil || (attempts == 1 && !bytes.Equal(r.Inference, c.reports[0].Inference)) {
				t.Errorf("report %d counts %d records, or has a new proof of inference, or fails: %v", i, remaining, errs[0])
			}
		}
		seed := lt.Must(set.OpenNote(&form, c.reports[0].Note)).Seed
		if seed == lastSeed {
			t.Error("a second task has the first one's seed")
		}
		lastSeed = seed
		pairs = append(pairs, c.reports)
	}
	return pairs
}

// riskOfX returns terms with one feature, and a model for them.
func riskOfX() (*wire.ChallengeSpec, *onnx.Builder) {
	spec := lt.Must((&challenge.File{
		Name: "sepsis", OrganiserKey: strings.Repeat("00", 32), Features: []string{"x"}, Label: "y", Classes: []string{"well", "ill"},
		Noise: challenge.NoNoise(), DefaultScale: &challenge.Scale{Max: 1},
	}).Spec())
	b := onnx.NewBuilder()
	b.Output(b.Op("Sigmoid", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	spec.Noise = &wire.Noise{Withdrawals: 3}
	return spec, b
}
