package recordset

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// O6: version 2 raised some costs, and hospitals then refused what version 1 had saved.
func TestOnlyAModelOfVersion1IsExcusedFromTodaysCosts(t *testing.T) {
	pool := lt.Must(sandbox.NewPool(sandbox.Options{}))
	defer pool.Close()
	b := onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, 1)
	for range 20 {
		x = b.Op("Sigmoid", []string{x})
	}
	b.Output(x, onnx.DataType_FLOAT, 1)
	spec := ht.Spec("sepsis")
	spec.MaxModelCost, spec.Targets[0].Bins = 1, 0
	for figures := range uint32(4) {
		if _, err := Admit(t.Context(), pool, spec, &wire.Tally{Figures: figures}, b.Model().Bytes()); (err == nil) != (figures <= 1) {
			t.Errorf("a model of version %d: %v", figures, err)
		}
	}
}
