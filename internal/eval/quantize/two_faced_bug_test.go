package quantize

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// A third logit takes part in a softmax, and is then dropped. Where it is large, the other two are equal in a float32,
// so the file gives class 0 to whichever patients the team likes. The integer model does not have that logit at all.
func TestALogitThatIsDroppedAfterASoftmaxCannotChangeTheFilesClass(t *testing.T) {
	for _, op := range []string{"Softmax", "LogSoftmax"} {
		t.Run(op, func(t *testing.T) {
			checkAgreesIfProved(t, func(g graph) string {
				logits := g.op("Add", g.op("MatMul", g.x, g.matrix(2, 0.3, -0.71, -1e12, 0.9, 0.13, 0)), g.list(0, 0, -1e10))
				return g.Op("Gather", []string{g.op(op, logits), g.Constant(onnx.NewTensor([]int64{0, 1}, 2))}, onnx.Int("axis", 1))
			})
		})
	}
}

func checkAgreesIfProved(t *testing.T, scores func(graph) string) {
	g := graph{Builder: onnx.NewBuilder()}
	g.x = g.Input("x", float, 2)
	g.Output(g.Op("ArgMax", []string{scores(g)}, onnx.Int("axis", 1)), onnx.DataType_INT64, 1)
	content := g.Model().Bytes()
	m, err := inBins(must(model.Admit(content, model.Task{Shape: []int{2}, Heads: model.Classifier(2)})), scales, nil)
	if err != nil {
		return
	}
	const records = 2000
	features, evaluator, differ := randomRecords(records), m.Integer.Evaluator(), 0
	for i, label := range run(t, content, features, 2)[0] {
		if outcomeOf(t, evaluator, scales, features[2*i:][:2]) != int(label) {
			differ++
		}
	}
	if differ > records/100 {
		t.Errorf("it is proved, and the file gives another class than is scored to %d of %d records", differ, records)
	}
}
