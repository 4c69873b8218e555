package ensemble_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	onnxruntime "github.com/yalue/onnxruntime_go"

	"github.com/tallyboard/tallyboard/internal/eval/ensemble"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
)

// Weights are negative as often as not, and some leaves have only zeros, so a class whose sum is zero often wins.
func TestTheRuntimeGivesTheSameWithoutZeros(t *testing.T) {
	const classes, leaves, records = 40, 64, 500
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(ort.Load())
	random := rand.New(rand.NewPCG(1, 2))
	features := make([]float32, 4*records)
	for i := range features {
		features[i] = random.Float32()
	}
	for _, transform := range []string{"NONE", "SOFTMAX", "LOGISTIC"} {
		for _, firstIsFull := range []bool{true, false} {
			b, trees := onnx.NewBuilder(), make([]onnx.Tree, 30)
			for n := range trees {
				for i := range 2*leaves - 1 {
					node := onnx.TreeNode{Feature: random.IntN(4), Threshold: random.Float32(), Left: 2*i + 1, Right: 2*i + 2}
					if i >= leaves-1 {
						node = onnx.TreeNode{Weights: make([]float32, classes)}
						node.Weights[random.IntN(classes)] = []float32{0, 0, -0.3, -0.7, -0.1, 0.1}[random.IntN(6)]
						if n == 0 && !firstIsFull {
							node.Weights = node.Weights[:1]
						}
					}
					trees[n] = append(trees[n], node)
				}
			}
			x := b.Input("x", onnx.DataType_FLOAT, 4)
			label, scores := b.Forest(x, trees, classes, transform)
			b.Output(label, onnx.DataType_INT64)
			b.Output(scores, onnx.DataType_FLOAT, classes)
			run := func() ([]int64, []float32) {
				session, err := onnxruntime.NewDynamicAdvancedSessionWithONNXData(b.Model().Bytes(), []string{x}, []string{label, scores}, nil)
				must(err)
				defer session.Destroy()
				input, err := onnxruntime.NewTensor(onnxruntime.NewShape(records, 4), features)
				must(err)
				outputs := make([]onnxruntime.Value, 2)
				must(session.Run([]onnxruntime.Value{input}, outputs))
				return slices.Clone(outputs[0].(*onnxruntime.Tensor[int64]).GetData()), slices.Clone(outputs[1].(*onnxruntime.Tensor[float32]).GetData())
			}
			wantLabels, wantScores := run()
			node := b.Model().Graph.Node[0]
			e, err := ensemble.Parse(node, 4)
			must(err)
			if dropped := e.DropZeros(node); (dropped > 60_000) != firstIsFull {
				t.Errorf("%s: %d weights are dropped", transform, dropped)
			}
			_, err = ensemble.Parse(node, 4)
			must(err)
			if labels, scores := run(); !slices.Equal(labels, wantLabels) || !slices.Equal(scores, wantScores) {
				t.Errorf("%s: the outputs have changed", transform)
			}
		}
	}
}
