package model_test

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/model/modeltest"
)

func TestWorkForABatchIsSharedOnlyAmongItsRecords(t *testing.T) {
	task := model.Task{Shape: []int{modeltest.Features}, Classes: 2}
	if _, err := model.Admit(modeltest.PerBatch(1040), task); err == nil || !strings.Contains(err.Error(), "too costly") {
		t.Errorf("a model that takes 6 ms for each record got: %v", err)
	}
	task.MaxCost = 1 << 40
	m, err := model.Admit(modeltest.PerBatch(1040), task)
	if err != nil || uint64(m.Batch)*m.Cost < 1040*1040*1040*25/1000 {
		t.Errorf("the cost of a batch does not cover its one product: %+v, %v", m, err)
	}
}
