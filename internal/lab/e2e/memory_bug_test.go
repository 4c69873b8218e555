package e2e

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// packedColumns multiplies by some constant columns of 1 MiB, each in four kinds of node. Admission charges six times
// a column's size, once. The runtime keeps a copy for each kind of node, widened to 16 columns: 64 times its size.
func packedColumns(features, columns int) []byte {
	const rows = 1 << 18
	b := onnx.NewBuilder()
	x := b.Input("x", onnx.DataType_FLOAT, features)
	op := func(name string, inputs ...string) string { return b.Op(name, inputs) }
	list := func(values ...int64) string { return b.Constant(onnx.NewTensor(values, len(values))) }
	filled := func(shape string, value float32) string {
		return b.Op("ConstantOfShape", []string{shape}, onnx.TensorValue("value", onnx.NewTensor([]float32{value}, 1)))
	}
	// The row hangs on the input's shape, so the runtime does not fold the products away.
	ones := op("Div", op("Gather", op("Shape", x), list(1, 1)), list(int64(features), int64(features)))
	row := filled(op("Mul", ones, list(1, rows)), 1)
	other := op("Abs", row)
	var products []string
	for i := range columns {
		column := filled(list(rows, 1), float32(i+1)/rows)
		products = append(products, op("MatMul", row, column), op("Gemm", row, column), op("Relu", op("Gemm", other, column)),
			op("Mul", op("MatMul", other, column), b.Constant(onnx.NewTensor([]float32{2}))))
	}
	first := op("Abs", b.Op("Gather", []string{x, list(0)}, onnx.Int("axis", 1)))
	b.Output(op("Div", first, op("Max", products...)), onnx.DataType_FLOAT, 1)
	return b.Model().Bytes()
}

// The terms are the defaults, with noise, but for admitting unproved models and their cost. No hospital has any fault.
func TestAModelThatOutgrowsItsSandboxMakesNoHospitalAbsent(t *testing.T) {
	const hospitals = 12
	k := newTask("sepsis", hospitals).withNoise(300, 600)
	k.file.Inference, k.file.DefaultScale = challenge.InferenceProvable, &challenge.Scale{Min: -8, Max: 8, Decimals: new(0)}
	k.file.MaxModelCost = 10_000_000 // the model computes its columns again for each record
	c := start(t, setup{tasks: []*task{k}})
	cohortOf := func(number int) []int {
		// One hospital is a second slower than the rest, as a larger one would be.
		c.Hospitals[0].Pause()
		s := c.submitAs(1, k.linear(number))
		time.Sleep(time.Second)
		c.Hospitals[0].Resume()
		ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
		defer cancel()
		status, err := c.Client.WaitPublished(ctx, s.id, nil)
		if err != nil {
			return nil
		}
		return c.cohort(status.Score)
	}
	t.Logf("before: an honest score covers %v", cohortOf(0))

	file := packedColumns(features, 8)
	bad, err := c.Client.Submit(c.ctx, c.Teams[0].Key, k.file.Name, file, "")
	ok(t, err)
	time.Sleep(80 * time.Second) // the stall time is 60 s
	status, err := c.Client.Status(c.ctx, bad.ID)
	ok(t, err)
	t.Logf("after 80 s the model of %d bytes is %s: %s; %s", len(file), status.Stage, status.WaitsFor, status.Held)
	absent := func() (count int) {
		for h := range hospitals {
			if _, isAbsent := c.presence(k, h); isAbsent {
				count++
			}
		}
		return count
	}
	if count := absent(); count > 0 {
		t.Errorf("%d of %d healthy hospitals are absent", count, hospitals)
	}
	for number := 1; number <= 5; number++ {
		if cohort := cohortOf(number); !slices.Equal(cohort, upTo(hospitals)) {
			t.Errorf("another team's honest score covers hospitals %v", cohort)
		}
	}
	_, panel, err := c.Client.Challenge(c.ctx, k.file.Name)
	ok(t, err)
	t.Logf("%d are still absent; cells %v, patches %v", absent(), panel.Cells, panel.Patches)
}
