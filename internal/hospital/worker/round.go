package worker

import (
	"context"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
)

// train is an attempt at a round of a training job. No code of the team's runs, so it needs no
// sandbox, and the counts follow from the identity key and the ledger, so it needs no note for an audit.
func (t *task) train(ctx context.Context, modelMemory schedule.Room) error {
	modelMemory.Release()
	if err := t.worker.awaitTiming(ctx); err != nil {
		return err
	}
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
	sum, err := t.sumRound(ctx, plan)
	if err == nil {
		err = t.set.Verify()
	}
	if err != nil {
		return err
	}
	core.Release()
	return t.deliver(ctx, func(withdrawn []int) (*Report, error) {
		counts, err := t.countRound(ctx, plan, sum, withdrawn)
		if err != nil {
			return nil, err
		}
		t.alterNoise(counts[plan.Decrypted(t.form.Tally.Round):])
		proved, err := tallyprover.Report(t.form.Key, statement, counts, nil)
		return &Report{Encrypted: proved, Withdrawn: withdrawn}, err
	})
}

// sumRound returns the sum of all the records' gradients after a fixed processor time. A gradient takes longer the more records
// the model gets wrong, and on features that the team's scaling picks out, and anyone can time the report.
// If the team stops its job, the gradient stops as soon as the padding would, since the next task on its core would show when it had ended.
func (t *task) sumRound(ctx context.Context, plan *training.Plan) (sum training.Sum, err error) {
	round := t.form.Tally.Round
	if round == 0 {
		return nil, nil
	}
	defer t.set.Read()()
	records := training.Records{Features: t.set.Records.Features, Labels: t.set.Records.Labels, Stop: ctx.Done()}
	err = schedule.Padded(ctx, t.roundSlot(plan.Work(round, len(records.Labels))), func() { sum = plan.Sum(t.form.Job.Weights, records) })
	return sum, err
}

// countRound takes the withdrawn records off that sum and draws the noise, in the time that the most of them would need.
func (t *task) countRound(ctx context.Context, plan *training.Plan, sum training.Sum, withdrawn []int) (counts []uint64, err error) {
	defer t.set.Read()()
	round, records := t.form.Tally.Round, training.Records{Features: t.set.Records.Features, Labels: t.set.Records.Labels, Withdrawn: withdrawn}
	err = schedule.Padded(ctx, t.roundSlot(plan.Work(round, t.set.MostWithdrawn())), func() {
		counts = plan.CountsFrom(sum, round, t.form.Job.Weights, records, t.coordinator.(KeyHolder).RoundSecret())
	})
	return counts, err
}

// roundSlot returns the length of a round's slot. A machine's slowness is that of its vector instructions, which a gradient
// does not use. So it stretches the slot only to half of the stall time, or the padding alone could make a hospital absent.
func (t *task) roundSlot(work time.Duration) time.Duration {
	usual, stall := float64(work)*costMargin, time.Duration(t.form.Spec.StallMs)*time.Millisecond
	return time.Duration(max(usual, min(usual*t.worker.slowness, float64(stall/2))))
}
