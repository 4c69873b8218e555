package hospital

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/monitor"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var steps = monitor.NewSteps("hospital")

// A stage is how far a task has come.
type stage int32

const (
	waiting stage = iota
	running
	delivering
	finished
)

// A task makes and delivers the report on one tally. The dispatcher ends it when the ledger no longer asks.
type task struct {
	*hospital
	form   ledger.Form
	set    *recordSet
	turn   turn
	cancel context.CancelFunc
	stage  atomic.Int32
}

func (j *task) reached() stage { return stage(j.stage.Load()) }
func (j *task) reach(s stage)  { j.stage.Store(int32(s)) }

// run starts over after any trouble, which therefore never becomes a count (rule 7).
func (j *task) run(ctx context.Context, modelMemory *permit) {
	attempt := j.score
	if j.form.Job != nil {
		attempt = j.train
	}
	for failures := 0; ; failures++ {
		err := attempt(ctx, modelMemory)
		if err == nil || ctx.Err() != nil {
			j.reach(finished)
			return
		}
		j.reach(waiting)
		j.log.Warn("could not report; will try again", "tally", j.form.Tally.Number, "reason", err)
		if !wait.For(ctx, backoff(failures, 250*time.Millisecond, 15*time.Second)) {
			return
		}
		modelMemory = j.scheduler.queueToFetch(j.turn, &j.form)
	}
}

// score is an attempt at a submission. It passes the semaphores in one order, model memory, admission, outbox, long proofs,
// cores, provers, so no two tasks wait for each other.
func (j *task) score(ctx context.Context, modelMemory *permit) error {
	defer modelMemory.release()
	m, err := j.fetch(ctx, modelMemory)
	if err != nil {
		return err
	}
	_, outbox, err := j.enterOutbox(ctx)
	if err != nil {
		return err
	}
	defer outbox.release()
	blob, kept, err := j.compute(ctx, m)
	if err != nil {
		return err
	}
	modelMemory.release()
	if err := j.auditLog.keep(wire.Hash(blob), kept); err != nil {
		// Trying again would hold every score up for the stall time, and trust a sync that follows a failed one.
		j.fail(fmt.Errorf("noting a report for audits; check that the disk is sound and has room, then restart: %w", err))
		return err
	}
	j.reach(delivering)
	return j.deliver(ctx, blob)
}

// enterOutbox waits for room for the report, and returns what it must prove.
func (j *task) enterOutbox(ctx context.Context) (*tally.Statement, *permit, error) {
	statement, err := j.form.Statement()
	if err != nil {
		return nil, nil, err
	}
	outbox := j.scheduler.queueToReport(j.turn, len(statement.Bounds), j.form.Tally.Proof != nil)
	if _, err := outbox.wait(ctx); err != nil {
		outbox.release()
		return nil, nil, err
	}
	return statement, outbox, nil
}

func (j *task) fetch(ctx context.Context, modelMemory *permit) (none subject, _ error) {
	defer steps.Time("fetch")()
	if _, err := modelMemory.wait(ctx); err != nil {
		return none, err
	}
	file, err := j.fetchModel(ctx, j.form.Tally)
	if err != nil {
		return none, err
	}
	units := modelUnits(len(file), j.form.Spec)
	defer modelMemory.shrink(units)
	admission := j.scheduler.queueToAdmit(j.turn, units)
	defer admission.release()
	if _, err := admission.wait(ctx); err != nil {
		return none, err
	}
	return j.set.admit(j.form.Tally, file)
}

func (j *task) compute(ctx context.Context, m subject) (blob []byte, kept auditRecord, err error) {
	if m.proved != nil {
		return j.computeProved(ctx, m.proved)
	}
	permit := j.scheduler.queueToRun(j.turn, j.set.work(m.sandboxed))
	defer permit.release()
	queued := steps.Time("queue")
	cores, err := permit.wait(ctx)
	if queued(); err != nil {
		return nil, kept, err
	}
	j.reach(running)
	ran := steps.Time("run")
	counts, err := j.set.count(ctx, j.pool, m, cores)
	ran()
	if err != nil {
		return nil, kept, err
	}
	permit.release()
	defer steps.Time("prove")()
	prover := j.scheduler.queueToProve(j.turn)
	defer prover.release()
	if _, err := prover.wait(ctx); err != nil {
		return nil, kept, err
	}
	return j.set.report(&j.form, j.key, counts)
}

// deliver sends the same bytes for as long as the ledger shows them owed.
// An acknowledgement proves nothing: the member may have lied, or lost its vouch in a restart.
func (j *task) deliver(ctx context.Context, blob []byte) error {
	for rounds := 0; ; rounds++ {
		delivered := steps.Time("deliver")
		err := j.broadcaster.deliver(ctx, blob)
		if delivered(); err != nil {
			return err
		}
		// Many members take longer to count a report, and each round costs a copy for every one.
		first := max(4*time.Second, time.Duration(len(j.members))*150*time.Millisecond)
		if !wait.For(ctx, backoff(rounds, first, max(15*time.Second, 2*first))) {
			return ctx.Err()
		}
		if d, _ := j.duties.get(); d.owed[j.form.Tally.Number] == nil {
			return nil
		}
	}
}
