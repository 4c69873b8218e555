package trial

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The scored form clips a number to the target's range, and rounds it to its scale. Neither makes another model of it.
func TestARegressionThatLeavesItsRangeOrHardlyVariesHasNotMoved(t *testing.T) {
	spec := must((&challenge.File{Name: "c", OrganiserKey: strings.Repeat("00", 32), Features: []string{"x"}, Noise: challenge.NoNoise(),
		Targets: []challenge.Target{{Label: "stay", Min: new(0.0), Max: new(30.0)}}}).Spec())
	random, sample := rand.New(rand.NewPCG(1, 2)), &records.Set{Schema: challenge.Schema(spec)}
	for range 1000 {
		sample.Features = append(sample.Features, float32(random.NormFloat64()))
	}
	for name, line := range map[string][2]float32{"often below": {5, 1}, "often above": {5, 29}, "within a few steps": {0.001, 7}} {
		b := onnx.NewBuilder()
		product := b.Op("Mul", []string{b.Input("x", onnx.DataType_FLOAT, 1), b.Constant(onnx.NewTensor(line[:1]))})
		b.Output(b.Op("Add", []string{product, b.Constant(onnx.NewTensor(line[1:]))}), onnx.DataType_FLOAT, 1)
		if r := must(try(t, spec, b.Model().Bytes(), sample, nil)); r.FarOff != nil {
			t.Errorf("%s: %v", name, r.FarOff)
		}
	}
}

func TestRisksThatOnlyTheRuntimeRoundsToZeroHaveNotMoved(t *testing.T) {
	table := target.Tables([]*wire.Target{target.Numbered(2, 8)})[0]
	for size, isFar := range map[float32]bool{1e-34: false, 1e-4: true} {
		own, scored := answers{risks: make([]float32, 200)}, answers{}
		for record := range 200 {
			scored.risks = append(scored.risks, size*float32(1+record))
		}
		if err := farApart(table, own, scored); (err != nil) != isFar {
			t.Errorf("risks of about %v: %v", size, err)
		}
	}
}
