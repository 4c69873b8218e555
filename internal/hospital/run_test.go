package hospital

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/ledger"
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

// The ledger holds a score for good once K hospitals blame its model, so none may do so for a fault of its own.
func TestOnlyAFailureInTheSandboxBlamesTheModel(t *testing.T) {
	h := &hospital{duties: new(latest[*duties])}
	asked := &duties{record: new(wire.Hospital), owed: map[uint64]*wire.Tally{}}
	h.duties.set(asked)
	taskOn := func(number uint64) *task {
		asked.owed[number] = &wire.Tally{Number: number}
		return &task{hospital: h, form: ledger.Form{Tally: asked.owed[number], Spec: new(wire.ChallengeSpec)}}
	}
	refused := taskOn(1)
	for range 3 {
		_ = refused.failedHere(t.Context(), errors.New("refusing a model that the members admitted"))
	}
	_ = taskOn(2).claimFailure(time.Now())
	_ = taskOn(3).claimOverrun()
	if working, _ := h.claims.unheard(asked); !slices.Equal(working.Failures, []uint64{1}) || !slices.Equal(working.Overruns, []uint64{2, 3}) {
		t.Errorf("it claims %v", working)
	}
}
