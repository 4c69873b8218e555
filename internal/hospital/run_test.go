package hospital

import (
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
)

// Counting takes one core however many the run has. A slot that left it out would be missed, and hide nothing.
func TestASlotAllowsForCountingEveryTable(t *testing.T) {
	const records, classes, cores = 100_000, 31, 32
	m := &model.Model{Outputs: model.Outputs{Heads: []model.Head{{Classes: classes, AgainstRest: true}}}}
	b := budget{Plan: sandbox.Plan{Model: m, Cost: m.Outputs.ReadingCost(), Batch: model.MaxBatch, MostCores: cores}, records: records, slowness: 1}
	if counting := perCount * time.Duration(records*(1+classes)); b.slot(cores) < counting {
		t.Errorf("the slot is %v, and counting alone may take %v", b.slot(cores), counting)
	}
}
