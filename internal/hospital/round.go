package hospital

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
)

// train is an attempt at a round of a training job. No code of the team's runs, so it needs no
// sandbox, and the counts follow from the identity key and the ledger, so it needs no audit record.
func (t *task) train(ctx context.Context, modelMemory room) error {
	modelMemory.release()
	plan, err := t.form.Plan()
	if err != nil {
		return err
	}
	statement, outbox, err := t.enterOutbox(ctx)
	if err != nil {
		return err
	}
	defer outbox.release()
	core := t.scheduler.queueToRun(t.turn, 0)
	defer core.release()
	if _, err := core.wait(ctx); err != nil {
		return err
	}
	if err := t.checkRound(); err != nil {
		return err
	}
	t.reach(running)
	counts, err := t.countRound(ctx, plan)
	if err != nil {
		return err
	}
	t.alterNoise(counts[plan.Decrypted(t.form.Tally.Round):])
	proved, err := t.form.Key.Report(statement, counts, nil)
	if err != nil {
		return err
	}
	core.release()
	t.reach(delivering)
	return t.deliver(ctx, t.form.Blob(t.key, proved, nil, nil))
}

// countRound returns a round's counts after a fixed processor time. A gradient takes longer the more records
// the model gets wrong, and on features that the team's scaling picks out, and anyone can time the report.
// If the team stops its job, the gradient stops as soon as the padding would, since the next task on its core would show when it had ended.
func (t *task) countRound(ctx context.Context, plan *training.Plan) (counts []uint64, err error) {
	defer t.set.read()()
	round, records := t.form.Tally, training.Records{Features: t.set.records.Features, Labels: t.set.records.Labels, Stop: ctx.Done()}
	err = padded(ctx, t.roundSlot(plan.Work(round.Round, len(records.Labels))), func() {
		counts = plan.Counts(round.Round, t.form.Job.Weights, records, t.key.Derive("training secret", t.form.Consortium, round.Id))
	})
	return counts, err
}

// roundSlot returns the length of a round's slot. A machine's slowness is that of its vector instructions, which a gradient
// does not use. So it stretches the slot only to half of the stall time, or the padding alone could make a hospital absent.
func (t *task) roundSlot(work time.Duration) time.Duration {
	usual, stall := float64(work)*costMargin, time.Duration(t.form.Spec.StallMs)*time.Millisecond
	return time.Duration(max(usual, min(usual*t.slowness, float64(stall/2))))
}

// checkRound holds a round against the operator's settings as they are now, which the ledger may
// not have yet, and against what the ledger proves to have been spent.
func (t *task) checkRound() error {
	round, job := t.form.Tally, t.form.Job
	d, _ := t.duties.get()
	seats, _ := t.seats.get()
	seat := seats.ready(round.Panel)
	if seat == nil || !bytes.Equal(round.Id, ledger.RoundID(job.Id, round.Round, job.Weights)) {
		return errors.New("the round is not for these records, or not for its job's weights")
	}
	if objection := ledger.Objects(seat.policy, job, ledger.DutyOn(d.record, round.Panel).GetSpent()); objection != "" {
		return fmt.Errorf("staying out of the job %x: %s", job.Id, objection)
	}
	return nil
}
