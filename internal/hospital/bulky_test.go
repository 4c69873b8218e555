package hospital

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Eight ordinary runs go at once, and each of this model's threads computes 128 MiB of constants.
func TestRunsThatComputeLargeConstantsGoOneAtATime(t *testing.T) {
	pool := must(sandbox.NewPool(sandbox.Options{}))
	defer pool.Close()
	set := setOf(t, "sepsis", "0,well", "1,ill")
	h := &hospital{log: slog.New(slog.DiscardHandler), pool: pool, slowness: 1, scheduler: newScheduler(64), duties: new(latest[*duties])}
	h.duties.set(&duties{record: new(wire.Hospital)})
	for constants, want := range map[int]tier{0: ordinary, 8: long} {
		b := onnx.NewBuilder()
		for range constants {
			b.Op("ConstantOfShape", []string{b.Constant(onnx.NewTensor([]int64{4 << 20}, 1))})
		}
		b.Output(b.Op("Neg", []string{b.Input("x", onnx.DataType_FLOAT, 1)}), onnx.DataType_FLOAT, 1)
		m := subject{sandboxed: must(model.Admit(b.Model().Bytes(), model.TaskOf(set.spec))), layout: must(ledger.LayoutWith(set.spec, binningtest.Fixed(set.spec.Targets)))}
		k := &task{hospital: h, set: set, form: ledger.Form{Spec: set.spec, Tally: new(wire.Tally)}}
		if _, err := k.count(t.Context(), m); k.tier != want || errors.Is(err, errChangedTier) != (want == long) {
			t.Errorf("with %d constants, the run is in tier %d, and gave %v", constants, k.tier, err)
		}
	}
}
