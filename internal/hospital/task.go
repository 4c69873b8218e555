package hospital

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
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
	turn         turn
	tier         tier
	overruns     int // how many attempts have overrun
	attemptBegan time.Time
	failures     failures
	failingSince time.Time       // when the model was first blamed for those
	needs        int             // of the heavy memory, once an attempt has found too little
	toCompile    int             // the least that its circuit is known to need
	restarts     int             // how many attempts have given their memory up
	parts        *parts          // of a large run, once it goes in those
	childEnded   <-chan struct{} // of its last run, or nil
	proofWork    time.Duration   // estimated for one core here, once it is known

	setBack time.Duration // in the tier of long proofs, whose lock guards it
}

func (t *task) reached() stage { return stage(t.stage.Load()) }
func (t *task) reach(s stage)  { t.stage.Store(int32(s)) }

func (t *task) run(ctx context.Context, modelMemory room) {
	attempt := t.score
	if t.form.Job != nil {
		attempt = t.train
	}
	t.persist(ctx, modelMemory, attempt)
}

// persist starts over after any trouble with the machine, so that such trouble never becomes a count.
func (t *task) persist(ctx context.Context, modelMemory room, attempt func(context.Context, room) error) {
	for failures := 0; ; {
		t.attemptBegan = time.Now()
		err := attempt(ctx, modelMemory)
		if err == nil || ctx.Err() != nil {
			t.reach(finished)
			return
		}
		if errors.Is(err, errGivenUp) {
			t.log.Error("giving up on a model; a restart tries it again", "tally", t.form.Tally.Number, "reason", err)
			t.reach(finished)
			return
		}
		t.reach(waiting)
		if errors.Is(err, errChangedTier) || errors.Is(err, sandbox.ErrStarved) {
			modelMemory = t.scheduler.queueForTier(t)
			continue
		}
		t.log.Warn("could not report; will try again", "tally", t.form.Tally.Number, "reason", err)
		rest := wait.Backoff(failures, firstRetry, longestRetry)
		if errors.Is(err, errModelFails) {
			rest = restAfter(time.Since(t.failingSince))
		}
		if !wait.For(ctx, rest) {
			return
		}
		failures++
		modelMemory = t.scheduler.queueForTier(t)
	}
}

// score makes one attempt at a report on a submission: it fetches the model, computes the report, logs it and delivers it.
// Every task takes the semaphores in the same order, so no two can deadlock: model memory, heavy memory, admission, outbox, cores, provers.
func (t *task) score(ctx context.Context, modelMemory room) error {
	defer modelMemory.release()
	var (
		outbox *permit
		blob   []byte
		kept   auditRecord
	)
	err := inRoom(ctx, modelMemory, func(ctx context.Context) error {
		return t.withHold(ctx, func(ctx context.Context, heavy *hold) error {
			m, err := t.fetch(ctx, modelMemory, heavy)
			if err != nil {
				return err
			}
			if err := t.need(heavy, t.toCompute(m)); err != nil {
				return err
			}
			heavy.shrink(t.toCompute(m))
			_, outbox, err = t.enterOutbox(ctx)
			if err != nil {
				return err
			}
			blob, kept, err = t.compute(ctx, m)
			return err
		})
	})
	if outbox != nil {
		defer outbox.release()
	}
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
	return t.failedHere(ctx, t.deliver(ctx, blob))
}

// enterOutbox waits for room in the outbox, which bounds the memory of reports that the ledger has yet to count.
// It returns what the report must prove.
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

func (t *task) fetch(ctx context.Context, modelMemory room, heavy *hold) (none subject, _ error) {
	defer steps.Time("fetch")()
	t.resumeClaim()
	if t.isLarge() && t.moveTo(large) {
		return none, errChangedTier
	}
	if _, err := modelMemory.wait(ctx); err != nil {
		return none, err
	}
	if t.tierFor(0) == overrun && t.moveTo(overrun) {
		return none, errChangedTier
	}
	t.proofWork = t.proverSpeed.scale(t.expectedProof()) + compiling
	if t.moveTo(t.tierForProof(t.expectedProof())) {
		return none, errChangedTier
	}
	if t.tier != ordinary {
		submission, _ := ledger.SubmissionOf(t.form.Tally)
		if err := heavy.wait(ctx, max(t.needs, leastToAdmit*int(submission.GetModelBytes()))); err != nil {
			return none, err
		}
	}
	file, err := t.fetchModel(ctx, t.form.Tally)
	if err != nil {
		return none, err
	}
	units := modelUnits(len(file), t.form.Spec)
	defer modelMemory.shrink(units)
	if !t.isLarge() { // for no ordinary model must wait for a large one's admission
		admission := t.scheduler.queueToAdmit(t.turn, units)
		defer admission.release()
		if _, err := admission.wait(ctx); err != nil {
			return none, err
		}
	}
	if m, err := t.admit(t.form.Spec, file, heavy); err == nil || errors.Is(err, errChangedTier) {
		return m, err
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
	m, err := t.admit(amended.Spec, file, heavy)
	return m, t.failedHere(ctx, err)
}

// An admission takes at least leastToAdmit times the size of its file. Compiling a circuit takes up to so much more, by its limits.
const (
	leastToAdmit                                  = 3
	toCompileSmall, toCompileMedium, toCompileAny = 20 << 20, 160 << 20, 640 << 20
)

// admit compiles only a small circuit in the ordinary tier. A file of 70 kB can multiply out to hundreds of megabytes,
// whatever its proof costs, so any other moves to the long tier. There it is tried within wider limits, each with its memory.
func (t *task) admit(spec *wire.ChallengeSpec, file []byte, heavy *hold) (m subject, err error) {
	toParse := len(file) + model.AdmissionBytes(file)
	for _, try := range []struct {
		modelOf func(*wire.ChallengeSpec, *wire.Tally, []byte) (*proving.Model, error)
		bytes   int
	}{{proving.SmallModelOf, toCompileSmall}, {proving.MediumModelOf, toCompileMedium}, {proving.ModelOf, toCompileAny}} {
		if try.bytes < t.toCompile {
			continue
		}
		if err := t.need(heavy, toParse+try.bytes); err != nil {
			return m, err
		}
		m, err = admitWith(try.modelOf, spec, t.form.Tally, file)
		if !errors.Is(err, proving.ErrLarge) {
			break
		}
		t.toCompile = try.bytes + 1
		if t.moveTo(long) {
			return m, errChangedTier
		}
	}
	return m, err
}

// toCompute estimates the memory of a model's run or proof. Ordinary runs share the cores, so each counts as having one.
func (t *task) toCompute(m subject) int {
	if m.proved != nil {
		return m.proved.ProverBytes() + t.set.predictionsBytes()
	}
	threads := 1
	if t.tier != ordinary {
		plan := t.pool.Plan(m.sandboxed)
		threads = min(t.scheduler.cores.capacity, plan.MostCores, ceilDiv(t.set.records.Len(), plan.Batch))
	}
	return m.sandboxed.Resident(threads) + t.set.predictionsBytes()
}

func (t *task) compute(ctx context.Context, m subject) (blob []byte, kept auditRecord, err error) {
	if m.proved != nil {
		blob, kept, err = t.computeProved(ctx, m.proved)
		return blob, kept, t.failedHere(ctx, err)
	}
	counts, err := t.count(ctx, m)
	if err != nil {
		return nil, kept, err
	}
	err = t.inProversTurn(ctx, func() (err error) {
		blob, kept, err = t.set.report(&t.form, t.key, t.withNoise(counts))
		return err
	})
	return blob, kept, err
}

// inProversTurn waits for a turn at encrypting counts and making their row proof. That takes the same time
// whatever the counts are, so it needs no time slot.
func (t *task) inProversTurn(ctx context.Context, encrypt func() error) error {
	defer steps.Time("prove")()
	prover := t.scheduler.queueToProve(t.turn)
	defer prover.release()
	if _, err := prover.wait(ctx); err != nil {
		return err
	}
	return encrypt()
}

// withNoise returns all that a report encrypts: the true counts, and then their noise if the tally has any.
func (t *task) withNoise(counts []uint64) []uint64 {
	noise := t.form.Noise(t.key, counts)
	t.alterNoise(noise)
	return slices.Concat(counts, noise)
}

// alterNoise applies any [WithNoise].
func (t *task) alterNoise(noise []uint64) {
	for _, option := range t.options {
		if option.noise != nil {
			option.noise(&t.form, noise)
		}
	}
}

// deliver sends a report to the members, and keeps trying for as long as the ledger shows that it is owed.
func (t *task) deliver(ctx context.Context, blob []byte) error {
	number := t.form.Tally.Number
	return t.broadcaster.deliver(ctx, number, blob, func() bool {
		d, _ := t.duties.get()
		return d.owed[number] != nil
	})
}
