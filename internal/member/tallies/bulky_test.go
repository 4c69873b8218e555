package tallies

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The forest's file has 7 MiB, and its proof costs less than a large one's. Reports on twenty such would hold nearly 2 GiB that nothing counts.
func TestADeepForestIsCheckedInTheLargeRoom(t *testing.T) {
	const features, leaves = 32, 1 << 11
	random, b, trees := rand.New(rand.NewPCG(1, 0)), onnx.NewBuilder(), make([]onnx.Tree, 70)
	for n := range trees {
		for i := range 2*leaves - 1 {
			node := onnx.TreeNode{Feature: random.IntN(features), Threshold: float32(random.IntN(1000)), Left: 2*i + 1, Right: 2*i + 2}
			if i >= leaves-1 {
				risk := random.Float32()
				node = onnx.TreeNode{Weights: []float32{(1 - risk) / float32(len(trees)), risk / float32(len(trees))}}
			}
			trees[n] = append(trees[n], node)
		}
	}
	_, scores := b.Forest(b.Input("x", onnx.DataType_FLOAT, features), trees, 2, "NONE")
	b.Output(scores, onnx.DataType_FLOAT, 2)
	spec := lt.New(4).Spec("sepsis")
	spec.Features, spec.Scales = make([]string, features), slices.Repeat([]*wire.Scale{{High: 1000}}, features)
	spec.Inference, spec.MaxProofCost, spec.MaxModelBytes = wire.Inference_INFERENCE_REQUIRED, 25_000_000, 16<<20
	admission := lt.Must(proving.Admit(spec, b.Model().Bytes(), nil))

	cache, tally := newModelCache(), &wire.Tally{Id: []byte("deep"), Proof: admission.Due()}
	cache.add(tally.Id, admission.Proved)
	cache.Remove(string(tally.Id))
	if !cache.needsLargeRoom(tally) {
		t.Errorf("each report can hold a model of %d MiB outside the budget", admission.Proved.Bytes()>>20)
	}
}
