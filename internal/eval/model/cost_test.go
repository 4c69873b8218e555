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
		"a network": {trait.Gated("Relu", 256, 1), false},
		"branches":  {trait.Gated("PRelu", 256, 1), true},
		"a library": {trait.Gated("Pow", 256, 1), true},
		"trees":     {trait.Unbalanced(1, 2), true},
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
