package teamcmd

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/prepare"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/eval/trial"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// W535.
func TestATimeoutInTheTrialHasAReasonAndIsNotBlamedOnTheMachine(t *testing.T) {
	spec := ledgertest.New(1).Spec("sepsis")
	set := &records.Set{Schema: challenge.Schema(spec)}
	width := set.Schema.Width()
	set.Features = make([]float32, width)
	b := onnx.NewBuilder()
	sum := b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, width), b.Constant(onnx.NewTensor(make([]float32, width), width, 1))})
	b.Output(b.Op("Sigmoid", []string{sum}), onnx.DataType_FLOAT, 1)

	ctx, cancel := (&cli.Remote{Timeout: time.Nanosecond}).Limit(t.Context())
	defer cancel()
	<-ctx.Done()
	a := &app{&cli.App{Ran: true}}
	_, err := a.try(ctx, ledgertest.Must(prepare.Convert(spec, b.Model().Bytes())), sample{set: set}, trial.Options{})
	if f := a.FailureOf(err); f == nil || f.Reason != "unreachable" || !strings.Contains(f.Error, "a longer --timeout") {
		t.Errorf("got %+v", f)
	}
}
