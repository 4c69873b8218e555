package hospital

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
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

func TestNoModelIsTriedForEver(t *testing.T) {
	task := &task{hospital: new(hospital)}
	task.form.Tally = &wire.Tally{Team: "ada"}
	var rested time.Duration
	for began := time.Now(); !errors.Is(task.claimFailure(began.Add(rested)), errGivenUp); {
		rest := restAfter(rested)
		if rested < 10*time.Minute && rest > time.Minute {
			t.Fatalf("trouble with the machine for %v holds a score for %v more", rested, rest)
		}
		rested += rest
		if rested > 24*time.Hour {
			t.Fatalf("it is still tried after %v", rested)
		}
	}
	if claimed, _ := task.claims.tallies.get(); len(claimed) == 0 || rested < time.Hour {
		t.Errorf("it was given up after %v, with %d claims", rested, len(claimed))
	}
}
