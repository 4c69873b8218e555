package model_test

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/modeltest"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

func TestWorkForABatchIsSharedOnlyAmongItsRecords(t *testing.T) {
	task := model.Task{Shape: []int{modeltest.Features}, Heads: model.Classifier(2)}
	if _, err := model.Admit(modeltest.PerBatch(1040), task); err == nil || !strings.Contains(err.Error(), "too costly") {
		t.Errorf("a model that takes 6 ms for each record got: %v", err)
	}
	task.MaxCost = 1 << 40
	m, err := model.Admit(modeltest.PerBatch(1040), task)
	if err != nil || uint64(m.Batch)*m.Cost < 1040*1040*1040*25/1000 {
		t.Errorf("the cost of a batch does not cover its one product: %+v, %v", m, err)
	}
}

func TestWhichModelsAreUneven(t *testing.T) {
	trait := modeltest.Trait(0)
	for name, c := range map[string]struct {
		file   []byte
		uneven bool
	}{
		"a network":  {trait.Gated("Relu", 256, 1), false},
		"branches":   {trait.Gated("PRelu", 256, 1), true},
		"a library":  {trait.Gated("Pow", 256, 1), true},
		"signs":      {trait.Gated("Sign", 256, 1), true},
		"logarithms": {trait.Gated("LogSoftmax", 256, 1), true},
		"trees":      {trait.Unbalanced(1, 2), true},
	} {
		m, err := model.Admit(c.file, model.Task{Shape: []int{modeltest.Features}, Heads: model.Classifier(2)})
		if err != nil || m.Uneven != c.uneven {
			t.Errorf("%s: want uneven to be %t; the error is %v", name, c.uneven, err)
		}
	}
}

// Categories can be chosen to share one bucket of the runtime's hash table. A step along it takes a nanosecond or more.
func TestACategoryIsChargedAScanOfItsTable(t *testing.T) {
	const count = 1000
	b, categories := onnx.NewBuilder(), onnx.Ints("cats_int64s")
	for i := range int64(count) {
		categories.Ints = append(categories.Ints, i)
	}
	x := b.Input("x", onnx.DataType_FLOAT, 1)
	b.Op(onnx.DomainML+".OneHotEncoder", []string{x}, categories)
	b.Output(x, onnx.DataType_FLOAT, 1)
	if m, err := model.Admit(b.Model().Bytes(), model.Task{Shape: []int{1}, Heads: model.Classifier(2)}); err != nil || m.Cost < 2*count {
		t.Errorf("got %+v, %v", m, err)
	}
}

// The runtime took 135 to 200 ns for each of these 256 blocks, however few numbers were in one.
func TestASumOverAMiddleAxisPaysForEachBlock(t *testing.T) {
	for _, op := range []string{"ReduceSum", "ReduceMean"} {
		cost := func(axes ...int64) uint64 {
			b := onnx.NewBuilder()
			b.Model().OpsetImport[0].Version = 12
			x := b.Op(op, []string{b.Input("x", onnx.DataType_FLOAT, 256, 2, 2)}, onnx.Ints("axes", axes...))
			b.Output(b.Op("ReduceMax", []string{b.Op("Flatten", []string{x})}, onnx.Ints("axes", 1)), onnx.DataType_FLOAT, 1)
			m, err := model.Admit(b.Model().Bytes(), model.Task{Shape: []int{256, 2, 2}, Heads: model.Classifier(2)})
			if err != nil {
				t.Fatal(err)
			}
			return m.Cost
		}
		if middle, last := cost(2), cost(2, 3); middle < 256*135 || last > 256*30 {
			t.Errorf("%s costs %d over a middle axis, and %d over the last two", op, middle, last)
		}
	}
}

// The runtime took nearly 6 ns for each of these 256 results, though each is of one number.
func TestANormPaysForEachResult(t *testing.T) {
	for _, op := range []string{"ReduceL1", "ReduceL2", "ReduceSumSquare"} {
		b := onnx.NewBuilder()
		b.Model().OpsetImport[0].Version = 12
		x := b.Op(op, []string{b.Input("x", onnx.DataType_FLOAT, 1, 256)}, onnx.Ints("axes", 1), onnx.Int("keepdims", 0))
		b.Output(b.Op("ReduceMax", []string{x}, onnx.Ints("axes", 1)), onnx.DataType_FLOAT, 1)
		m, err := model.Admit(b.Model().Bytes(), model.Task{Shape: []int{1, 256}, Heads: model.Classifier(2)})
		if err != nil || m.Cost < 256*6 {
			t.Errorf("%s gives %+v, %v", op, m, err)
		}
	}
}
