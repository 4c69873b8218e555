package e2e

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model/modeltest"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// All records are from one distribution. The model gives a rule's answer in a batch of at most 64 records, and 0.5 in a larger one.
// The counts are exact so that luck has no part. Noise hides one patient, and not all of a hospital's.
func TestNoModelPicksOutAHospitalByItsNumberOfRecords(t *testing.T) {
	const small = 64
	sets := setsOfSizes(small, 200, 300, 400, 500)
	k := taskOf("sepsis", sets)
	c := start(t, setup{tasks: []*task{k}})

	b := onnx.NewBuilder()
	number := func(value float32) string { return b.Constant(onnx.NewTensor([]float32{value})) }
	rule := b.Op("Gather", []string{b.Input("x", onnx.DataType_FLOAT, features), b.Constant(onnx.NewTensor([]int64{3}, 1))}, onnx.Int("axis", 1))
	isSmall := b.Op("Less", []string{modeltest.SenseBatch(b, rule), number(100)})
	b.Output(b.Op("Where", []string{isSmall, rule, number(0.5)}), onnx.DataType_FLOAT, 1)
	status, err := c.Client.Submit(c.ctx, c.Teams[0].Key, k.file.Name, b.Model().Bytes(), "")
	ok(t, err)
	r, err := c.Client.Wait(c.ctx, status.ID, nil)
	ok(t, err)

	h := r.Score.Histogram
	right, wrong := h[0][0]+h[1][len(h[0])-1], h[1][0]+h[0][len(h[0])-1]
	// A runtime that rounds in another way may pick out every record, which shows nothing.
	if picked := right + wrong; picked == small {
		t.Errorf("one score gave the smallest hospital's accuracy, as %.2f", float64(right)/float64(picked))
	}
}
