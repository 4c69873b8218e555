package worker

import (
	"cmp"
	"context"

	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/ledger"
)

// An EarlyCoordinator is the [Coordinator] of a task whose submission is not saved yet.
type EarlyCoordinator interface {
	Coordinator
	// AwaitSaved returns what takes its place, and that of its form, once the ledger asks for the report on the same terms.
	AwaitSaved(ctx context.Context) (Coordinator, ledger.Form, error)
}

// QueueEarly is [Worker.Queue] for a proved model whose submission is only announced. The task commits to its results and asks for its coin.
// It draws no noise, encrypts nothing and tries nothing again before the ledger asks for its report.
func (w *Worker) QueueEarly(c EarlyCoordinator, form ledger.Form, set *recordset.Set, place schedule.Turn) (run func(ctx context.Context)) {
	t := &task{worker: w, coordinator: c, form: form, set: set, turn: place}
	modelMemory := t.queue()
	return func(ctx context.Context) {
		t.persist(ctx, modelMemory, func(ctx context.Context, modelMemory schedule.Room) error {
			err := t.score(ctx, modelMemory)
			return cmp.Or(t.awaitSaved(ctx), err)
		})
	}
}

// awaitSaved returns once the task has the coordinator and the form of a report that is owed.
func (t *task) awaitSaved(ctx context.Context) error {
	early, isEarly := t.coordinator.(EarlyCoordinator)
	if !isEarly {
		return nil
	}
	owed, form, err := early.AwaitSaved(ctx)
	if err != nil {
		return err
	}
	t.coordinator, t.form = owed, form
	owed.Reach(Running)
	return nil
}
