package tallies_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAModelThatCannotSeeOneInputsPaddingIsRefused(t *testing.T) {
	t.Parallel()
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.Features, spec.Scales, spec.Inference = nil, nil, wire.Inference_INFERENCE_OFF
	for _, name := range []string{"vitals", "note"} {
		spec.Inputs = append(spec.Inputs, &wire.Input{Name: name, Shape: []uint32{9}, MinShape: []uint32{1}})
	}
	c.Launch(spec, slices.Repeat([]uint64{10}, hospitals), "ada")
	b, sums := onnx.NewBuilder(), []string(nil)
	for _, name := range []string{"vitals", "note", "note_valid"} {
		sums = append(sums, b.Op("ReduceSum", []string{b.Input(name, onnx.DataType_FLOAT, 9)}))
	}
	b.Output(b.Op("Sum", sums), onnx.DataType_FLOAT, 1)
	r := stoppedRig(t, c)
	_, err := r.Admit(r.Request("ada", "sepsis", b.Model().Bytes()), false)
	if !strings.Contains(fmt.Sprint(err), "vitals_valid") {
		t.Errorf("got %v", err)
	}
}
