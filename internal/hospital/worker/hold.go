package worker

import (
	"context"
	"errors"

	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
)

// withHold calls one attempt's work with an empty hold. It returns ErrChangedTier if the attempt had to give way.
func (t *task) withHold(ctx context.Context, work func(context.Context, *schedule.Hold) error) error {
	ctx, giveWay := context.WithCancelCause(ctx)
	defer giveWay(nil)
	rank := schedule.Firm
	switch {
	case t.form.Tally.Proof != nil: // how soon a proof stops could show how far it had come
	case t.tier == schedule.Overrun:
		rank = schedule.LastOfAll
	case t.tier == schedule.Large && t.restarts < mostRestarts:
		rank = schedule.Restartable
	}
	h := t.worker.scheduler.Heavy.NewHold(rank, giveWay)
	defer func() { h.ReleaseAfter(t.childEnded) }()
	err := work(ctx, h)
	if err != nil && errors.Is(context.Cause(ctx), schedule.ErrGaveWay) {
		t.restarts++
		t.worker.log.Warn("a run must begin again, since another model needs its memory; a higher heavy_models_mib would let both go on", "tally", t.form.Tally.Number)
		return schedule.ErrChangedTier
	}
	return err
}

// need makes sure of the memory for a task's next step. If that would take waiting, the task starts again and waits before it
// fetches its model. An ordinary one does so in the long tier, where it keeps no light model from its turn.
func (t *task) need(h *schedule.Hold, bytes int) error {
	if h.Grow(bytes) {
		return nil
	}
	t.needs = max(t.needs, bytes)
	t.moveTo(schedule.Long)
	return schedule.ErrChangedTier
}
