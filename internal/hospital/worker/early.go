package worker

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// An EarlyCoordinator is the [Coordinator] of a task whose submission is not saved yet.
type EarlyCoordinator interface {
	Coordinator
	// AwaitSaved returns what takes its place, and that of its form, once the ledger asks for the report on the same terms.
	AwaitSaved(ctx context.Context) (Coordinator, form.Form, error)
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
