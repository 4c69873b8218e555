package worker

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
)

// train is an attempt at a round of a training job. No code of the team's runs, so it needs no
// sandbox, and the counts follow from the identity key and the ledger, so it needs no audit record.
func (t *task) train(ctx context.Context, modelMemory schedule.Room) error {
	modelMemory.Release()
	plan, err := t.form.Plan()
	if err != nil {
		return err
	}
	statement, outbox, err := t.enterOutbox(ctx)
	if err != nil {
		return err
	}
	defer outbox.Release()
	core := t.worker.scheduler.QueueToRun(t.turn, 0)
	defer core.Release()
	if _, err := core.Wait(ctx); err != nil {
		return err
	}
	if err := t.coordinator.(KeyHolder).CheckRound(); err != nil {
		return err
	}
	t.coordinator.Reach(Running)
	counts, err := t.countRound(ctx, plan)
	if err != nil {
		return err
	}
	t.alterNoise(counts[plan.Decrypted(t.form.Tally.Round):])
	proved, err := t.form.Key.Report(statement, counts, nil)
	if err != nil {
		return err
	}
	core.Release()
	return t.coordinator.Deliver(ctx, &Report{Encrypted: proved})
}

// countRound returns a round's counts after a fixed processor time. A gradient takes longer the more records
// the model gets wrong, and on features that the team's scaling picks out, and anyone can time the report.
// If the team stops its job, the gradient stops as soon as the padding would, since the next task on its core would show when it had ended.
func (t *task) countRound(ctx context.Context, plan *training.Plan) (counts []uint64, err error) {
	defer t.set.Read()()
	round, records := t.form.Tally, training.Records{Features: t.set.Records.Features, Labels: t.set.Records.Labels, Withdrawn: t.set.Withdrawn, Stop: ctx.Done()}
	err = schedule.Padded(ctx, t.roundSlot(plan.Work(round.Round, len(records.Labels))), func() {
		counts = plan.Counts(round.Round, t.form.Job.Weights, records, t.coordinator.(KeyHolder).RoundSecret())
	})
	return counts, err
}

// roundSlot returns the length of a round's slot. A machine's slowness is that of its vector instructions, which a gradient
// does not use. So it stretches the slot only to half of the stall time, or the padding alone could make a hospital absent.
func (t *task) roundSlot(work time.Duration) time.Duration {
	usual, stall := float64(work)*costMargin, time.Duration(t.form.Spec.StallMs)*time.Millisecond
	return time.Duration(max(usual, min(usual*t.worker.slowness, float64(stall/2))))
}
