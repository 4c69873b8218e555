package hospital

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// No model is known that fails so. The error stands for a bug in the evaluator or the prover. Time is simulated.
func TestAProvedModelThatKeepsFailingIsNotTriedForEver(t *testing.T) {
	spec := must((&challenge.File{
		Name: "sepsis", OrganiserKey: strings.Repeat("00", 32), Features: []string{"x"}, Label: "y", Classes: []string{"well", "ill"},
		Noise: challenge.NoNoise(), DefaultScale: &challenge.Scale{Max: 1},
	}).Spec())
	set := must(loaderOf(testKey).load(t.Context(), writeFile(t, "records.csv", "x,y\n0,well\n1,ill\n"), ledger.TestPanel(spec.Name), spec))
	b := onnx.NewBuilder()
	b.Output(b.Op("Sigmoid", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
	m := subject{proved: must(proving.Admit(spec, b.Model().Bytes(), binningtest.Fixed(spec.Targets))).Proved}

	synctest.Test(t, func(t *testing.T) {
		tries := 0
		failing := WithResults(func(context.Context, uint64, *proving.Results) (*proving.Results, error) {
			tries++
			return nil, errors.New("a bug")
		})
		h := &hospital{options: []Option{failing}, log: slog.New(slog.DiscardHandler), scheduler: newScheduler(1)}
		k := &task{hospital: h, set: set, form: ledger.Form{Spec: spec, Tally: &wire.Tally{Proof: m.proved.Due, Sampling: &wire.Sampling{Stride: 1, RareStride: 1}}, Enrolment: new(wire.Enrolment)}}
		ctx, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
		defer cancel()
		began := time.Now()
		k.persist(ctx, h.scheduler.queueForTier(k), func(ctx context.Context, modelMemory room) error {
			defer modelMemory.release()
			_, _, err := k.compute(ctx, m)
			return err
		})
		if took := time.Since(began); ctx.Err() != nil || took < time.Hour || tries < 3 || tries > 200 {
			t.Errorf("it was tried %d times in %v", tries, took)
		}
	})
}
