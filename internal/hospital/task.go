package hospital

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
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
	cancel context.CancelFunc
	stage  atomic.Int32

	// Once the task has started, only its own goroutine uses these.
	turn     turn
	lane     lane
	overruns int // how many attempts have overrun
}

func (t *task) reached() stage { return stage(t.stage.Load()) }
func (t *task) reach(s stage)  { t.stage.Store(int32(s)) }

// run starts over after any trouble with the machine, so that such trouble never becomes a count.
func (t *task) run(ctx context.Context, modelMemory *permit) {
	attempt := t.score
	if t.form.Job != nil {
		attempt = t.train
	}
	for failures := 0; ; {
		err := attempt(ctx, modelMemory)
		if err == nil || ctx.Err() != nil {
			t.reach(finished)
			return
		}
		t.reach(waiting)
		if errors.Is(err, errChangedLane) || errors.Is(err, sandbox.ErrStarved) {
			modelMemory = t.scheduler.queueForLane(t)
			continue
		}
		t.log.Warn("could not report; will try again", "tally", t.form.Tally.Number, "reason", err)
		if !wait.For(ctx, wait.Backoff(failures, 250*time.Millisecond, 15*time.Second)) {
			return
		}
		failures++
		modelMemory = t.scheduler.queueForLane(t)
	}
}

// score is an attempt at a submission. It passes the semaphores in one order, model memory, admission, outbox,
// cores, provers, so no two tasks wait for each other.
func (t *task) score(ctx context.Context, modelMemory *permit) error {
	defer modelMemory.release()
	m, err := t.fetch(ctx, modelMemory)
	if err != nil {
		return err
	}
	_, outbox, err := t.enterOutbox(ctx)
	if err != nil {
		return err
	}
	defer outbox.release()
	blob, kept, err := t.compute(ctx, m)
	if err != nil {
		return err
	}
	modelMemory.release()
	if err := t.auditLog.keep(wire.Hash(blob), kept); err != nil {
		// Trying again would hold every score up for the stall time, and trust a sync that follows a failed one.
		t.fail(fmt.Errorf("writing to the audit log; check that the disk is sound and has room, then restart: %w", err))
		return err
	}
	t.reach(delivering)
	return t.deliver(ctx, blob)
}

// enterOutbox waits for room for the report, and returns what it must prove.
func (t *task) enterOutbox(ctx context.Context) (*tally.Statement, *permit, error) {
	statement, err := t.form.Statement()
	if err != nil {
		return nil, nil, err
	}
	outbox := t.scheduler.queueToReport(t.turn, len(statement.Bounds), t.form.Tally.Proof != nil)
	if _, err := outbox.wait(ctx); err != nil {
		outbox.release()
		return nil, nil, err
	}
	return statement, outbox, nil
}

func (t *task) fetch(ctx context.Context, modelMemory *permit) (none subject, _ error) {
	defer steps.Time("fetch")()
	if _, err := modelMemory.wait(ctx); err != nil {
		return none, err
	}
	if t.laneFor(0) == overrun && t.moveTo(overrun) {
		return none, errChangedLane
	}
	if t.moveTo(t.laneForProof(t.expectedProof())) {
		return none, errChangedLane
	}
	file, err := t.fetchModel(ctx, t.form.Tally)
	if err != nil {
		return none, err
	}
	units := modelUnits(len(file), t.form.Spec)
	defer modelMemory.shrink(units)
	admission := t.scheduler.queueToAdmit(t.turn, units)
	defer admission.release()
	if _, err := admission.wait(ctx); err != nil {
		return none, err
	}
	if m, err := admit(t.form.Spec, t.form.Tally, file); err == nil {
		return m, nil
	}
	// The members may have raised the limits on a model since this hospital read the terms.
	view, err := t.read(ctx, &wire.Query{About: &wire.Query_Challenge{Challenge: t.form.Spec.Name}})
	if err != nil {
		return none, err
	}
	amended, err := view.Challenge(t.form.Spec.Name)
	if err != nil {
		return none, err
	}
	return admit(amended.Spec, t.form.Tally, file)
}

func (t *task) compute(ctx context.Context, m subject) (blob []byte, kept auditRecord, err error) {
	if m.proved != nil {
		return t.computeProved(ctx, m.proved)
	}
	counts, err := t.count(ctx, m)
	if err != nil {
		return nil, kept, err
	}
	defer steps.Time("prove")()
	prover := t.scheduler.queueToProve(t.turn)
	defer prover.release()
	if _, err := prover.wait(ctx); err != nil {
		return nil, kept, err
	}
	return t.set.report(&t.form, t.key, t.withNoise(counts))
}

// withNoise returns all that a report encrypts: the true counts, and then their noise if the tally has any.
func (t *task) withNoise(counts []uint64) []uint64 {
	noise := t.form.Noise(t.key, counts)
	for _, option := range t.options {
		if option.noise != nil {
			option.noise(&t.form, noise)
		}
	}
	return slices.Concat(counts, noise)
}

// deliver sees a report to the members, for as long as the ledger shows it owed.
func (t *task) deliver(ctx context.Context, blob []byte) error {
	number := t.form.Tally.Number
	return t.broadcaster.deliver(ctx, number, blob, func() bool {
		d, _ := t.duties.get()
		return d.owed[number] != nil
	})
}
