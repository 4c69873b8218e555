package worker

import (
	"errors"
	"log/slog"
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

// Eight ordinary runs go at once, and each of this model's threads computes 128 MiB of constants.
func TestRunsThatComputeLargeConstantsGoOneAtATime(t *testing.T) {
	pool := lt.Must(sandbox.NewPool(sandbox.Options{}))
	defer pool.Close()
	set := recordsettest.Of(t, "sepsis", "0,well", "1,ill")
	h := &Worker{log: slog.New(slog.DiscardHandler), pool: pool, slowness: 1, scheduler: schedule.New(64)}
	for constants, want := range map[int]schedule.Tier{0: schedule.Ordinary, 8: schedule.Long} {
		b := onnx.NewBuilder()
		for range constants {
			b.Op("ConstantOfShape", []string{b.Constant(onnx.NewTensor([]int64{4 << 20}, 1))})
		}
		b.Output(b.Op("Neg", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
		m := recordset.Subject{Sandboxed: lt.Must(model.Admit(b.Model().Bytes(), model.TaskOf(set.Spec))), Layout: lt.Must(form.LayoutWith(set.Spec, binningtest.Fixed(set.Spec.Targets)))}
		k := &task{coordinator: new(fakeCoordinator), worker: h, set: set, form: form.Form{Spec: set.Spec, Tally: new(wire.Tally)}}
		if _, err := k.count(t.Context(), m); k.tier != want || errors.Is(err, schedule.ErrChangedTier) != (want == schedule.Long) {
			t.Errorf("with %d constants, the run is in tier %d, and gave %v", constants, k.tier, err)
		}
	}
}
