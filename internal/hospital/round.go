package hospital

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
)

// train is an attempt at a round of a training job. No code of the team's runs, so it needs no
// sandbox, and the counts follow from the identity key and the ledger, so it needs no audit record.
func (j *task) train(ctx context.Context, modelMemory *permit) error {
	modelMemory.release()
	plan, err := j.form.Plan()
	if err != nil {
		return err
	}
	statement, outbox, err := j.enterOutbox(ctx)
	if err != nil {
		return err
	}
	defer outbox.release()
	core := j.scheduler.queueToRun(j.turn, 0)
	defer core.release()
	if _, err := core.wait(ctx); err != nil {
		return err
	}
	if err := j.checkRound(); err != nil {
		return err
	}
	j.reach(running)
	t, records := j.form.Tally, training.Records{Features: j.set.records.Features, Labels: j.set.records.Labels}
	counts := plan.Counts(t.Round, j.form.Job.Weights, records, j.key.Derive("training secret", j.form.Consortium, t.Id))
	runtime.KeepAlive(j.set)
	proved, err := j.form.Key.Report(statement, counts, nil)
	if err != nil {
		return err
	}
	core.release()
	j.reach(delivering)
	return j.deliver(ctx, j.form.Blob(j.key, proved, nil))
}

// checkRound holds a round against the operator's settings as they are now, which the ledger may
// not have yet, and against what the ledger proves to have been spent.
func (j *task) checkRound() error {
	t, job := j.form.Tally, j.form.Job
	d, _ := j.duties.get()
	seats, _ := j.seats.get()
	seat := seats.ready(t.Panel)
	if seat == nil || !bytes.Equal(t.Id, ledger.RoundID(job.Id, t.Round, job.Weights)) {
		return errors.New("the round is not for these records, or not for its job's weights")
	}
	if objection := ledger.Objects(seat.policy, job, ledger.DutyOn(d.record, t.Panel).GetSpent()); objection != "" {
		return fmt.Errorf("staying out of the job %x: %s", job.Id, objection)
	}
	return nil
}
