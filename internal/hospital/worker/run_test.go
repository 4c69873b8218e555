package worker

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Counting takes one core however many the run has. A slot that left it out would be missed, and hide nothing.
func TestASlotAllowsForCountingEveryTable(t *testing.T) {
	const records, classes, cores = 100_000, 31, 32
	m := &model.Model{Outputs: model.Outputs{Heads: []model.Head{{Classes: classes, AgainstRest: true}}}}
	b := timeBound{Plan: sandbox.Plan{Model: m, Cost: m.Outputs.ReadingCost(), Batch: model.MaxBatch, MostCores: cores}, records: records, slowness: 1}
	if counting := perCount * time.Duration(records*(1+classes)); b.slot(cores) < counting {
		t.Errorf("the slot is %v, and counting alone may take %v", b.slot(cores), counting)
	}
}

// P920. A thread runs a blank record and then a real one, so a slot for one was missed or kept by what that one held.
func TestASlotAllowsForTheBlankRecordsOfPadding(t *testing.T) {
	m := &model.Model{Cost: 1e9, Uneven: true, UnevenCost: 1e8}
	for _, c := range []struct{ records, cores, calls int }{{4, 8, 2}, {4, 4, 2}, {16, 1, 17}, {1600, 4, 425}} {
		b := timeBound{Plan: sandbox.Plan{Model: m, Cost: m.Cost, Uneven: true, Batch: 1, MostCores: c.cores}, records: c.records, slowness: 1}
		if got := int(b.slot(c.cores) / b.perRecord()); got < c.calls || got > c.calls+1 || b.padding() != b.perRecord()*time.Duration(c.records) {
			t.Errorf("%+v: the slot is for %d calls, and the padding %v", c, got, b.padding())
		}
	}
}

func TestNoModelIsTriedForEver(t *testing.T) {
	task := &task{coordinator: new(fakeCoordinator), worker: new(Worker)}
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
	if claimed := task.told().inSandbox.Load(); claimed == 0 || rested < time.Hour {
		t.Errorf("it was given up after %v, with %d claims", rested, claimed)
	}
}

// The ledger holds a score for good once K hospitals blame its model, so none may do so for a fault of its own.
func TestOnlyAFailureInTheSandboxBlamesTheModel(t *testing.T) {
	newTask := func() *task {
		return &task{coordinator: new(fakeCoordinator), worker: new(Worker), form: form.Form{Tally: new(wire.Tally), Spec: new(wire.ChallengeSpec)}}
	}
	refused, failed, overran := newTask(), newTask(), newTask()
	for range 3 {
		_ = refused.failedHere(t.Context(), errors.New("refusing a model that the members admitted"))
	}
	_ = failed.claimFailure(time.Now())
	_ = overran.claimOverrun()
	for k, want := range map[*task][2]int32{refused: {0, 1}, failed: {1, 0}, overran: {1, 0}} {
		if got := [2]int32{k.told().inSandbox.Load(), k.told().outside.Load()}; got != want {
			t.Errorf("its claims in the sandbox and outside are %v, want %v", got, want)
		}
	}
}
