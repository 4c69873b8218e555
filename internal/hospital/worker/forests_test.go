package worker

import (
	"errors"
	"log/slog"
	"math"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Otherwise one threshold of NaN would keep the cores of an ordinary run for eight times as long as it asked for them.
func TestAForestThatCannotBeWalkedQueuesAgainAtItsFullCost(t *testing.T) {
	pool := lt.Must(sandbox.NewPool(sandbox.Options{}))
	defer pool.Close()
	set := recordsettest.Of(t, "sepsis", "0,well", "1,ill")
	h := &Worker{log: slog.New(slog.DiscardHandler), pool: pool, slowness: 1, scheduler: schedule.New(1)}
	for threshold, want := range map[float64]error{0.5: nil, math.NaN(): schedule.ErrChangedTier} {
		b := onnx.NewBuilder()
		stump := onnx.Tree{{Threshold: float32(threshold), Left: 1, Right: 2}, {Weights: []float32{0}}, {Weights: []float32{0.01}}}
		_, scores := b.Forest(b.Input("x", onnx.DataType_FLOAT, 1), slices.Repeat([]onnx.Tree{stump}, 100), 2, "NONE")
		b.Output(scores, onnx.DataType_FLOAT, 2)
		m := recordset.Subject{Sandboxed: lt.Must(model.Admit(b.Model().Bytes(), model.TaskOf(set.Spec))), Layout: lt.Must(form.LayoutWith(set.Spec, binningtest.Fixed(set.Spec.Targets)))}
		k := &task{coordinator: new(fakeCoordinator), worker: h, set: set, form: form.Form{Spec: set.Spec, Tally: new(wire.Tally)}}
		attempt := func() (err error) {
			// On a full machine a child may starve, and the task then starts it again at once.
			for err = sandbox.ErrStarved; errors.Is(err, sandbox.ErrStarved); {
				_, err = k.count(t.Context(), m)
			}
			return err
		}
		if err := attempt(); !errors.Is(err, want) {
			t.Errorf("with the threshold %v, the first attempt gave %v", threshold, err)
		}
		if err := attempt(); err != nil || k.inRuntime != (want != nil) {
			t.Errorf("with the threshold %v, the second was left to the runtime: %v, and gave %v", threshold, k.inRuntime, err)
		}
	}
}
