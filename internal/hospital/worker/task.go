package worker

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital/prover"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A task makes the report on one tally, and hands it to its coordinator.
type task struct {
	worker      *Worker
	coordinator Coordinator
	form        form.Form
	set         *recordset.Set
	place       Place    // or nil
	seed        [32]byte // of the ciphertexts' randomness

	// Once the task has started, only its own goroutine uses these.
	turn         schedule.Turn
	tier         schedule.Tier
	overruns     int // how many attempts have overrun
	attemptBegan time.Time
	failures     failures
	failingSince time.Time        // when the model was first blamed for those
	largeCircuit bool             // once admission has found that
	inRuntime    bool             // once a child has found that it cannot walk the model's trees
	proofWork    time.Duration    // estimated for one core here, once it is known
	room         schedule.Room    // of the attempt under way
	memory       *schedule.Permit // the same, if its model is heavy
	proof        *prover.Proof    // of the attempt under way, once its integer model is compiled
	ownProver    *prover.Process  // the same, if it does not share one
	hasProved    bool             // the same
	losses       int              // how many attempts have lost their prover
	lastNeed     int              // the bytes that it last reserved
	recalled     *recalled        // for a step of a centred round, once it has run the finalists
}

// persist starts over after any trouble with the machine, so that such trouble never becomes a count.
func (t *task) persist(ctx context.Context, modelMemory schedule.Room, attempt func(context.Context, schedule.Room) error) {
	for failures := 0; ; {
		t.attemptBegan = time.Now()
		err := attempt(ctx, modelMemory)
		if err == nil || ctx.Err() != nil {
			t.coordinator.Reach(Finished)
			return
		}
		if errors.Is(err, errGivenUp) {
			t.worker.log.Error("giving up on a model; a restart tries it again", "tally", t.form.Tally.Number, "reason", err)
			t.coordinator.Reach(Finished)
			return
		}
		t.startOver(err)
		if errors.Is(err, schedule.ErrChangedTier) || errors.Is(err, sandbox.ErrStarved) || errors.Is(err, ErrLineDown) {
			modelMemory = t.queue()
			continue
		}
		t.worker.log.Warn("could not report; will try again", "tally", t.form.Tally.Number, "reason", err)
		rest := wait.Backoff(failures, firstRetry, longestRetry)
		if errors.Is(err, errModelFails) {
			rest = restAfter(time.Since(t.failingSince))
		}
		if !wait.For(ctx, rest) {
			return
		}
		failures++
		modelMemory = t.queue()
	}
}

// startOver follows an attempt that has not delivered. A large run that has only moved to its tier keeps its place, since a machine has one for those.
func (t *task) startOver(err error) {
	t.coordinator.Reach(Waiting)
	t.noteLoss(err)
	if t.place != nil && (t.tier != schedule.Large || !errors.Is(err, schedule.ErrChangedTier)) {
		t.place.SetAside()
	}
}

// queue asks for room for the task's model in its tier.
func (t *task) queue() schedule.Room {
	if t.tier == schedule.Long && t.form.Tally.Proof != nil {
		return t.worker.scheduler.QueueLongProof(t.turn, t.form.Tally.Team, t.proofWork, t.slack)
	}
	return t.worker.scheduler.QueueForTier(t.tier, t.turn, &t.form, t.overruns)
}

// score makes one attempt at a report on a submission: it fetches the model, computes the report and hands it over.
// Every task takes the semaphores in the same order, so no two can deadlock: model memory, heavy memory, admission, outbox, cores, provers.
func (t *task) score(ctx context.Context, modelMemory schedule.Room) error {
	t.room = modelMemory
	defer t.leaveRoom()
	m, err := t.fetch(ctx)
	if err != nil {
		return err
	}
	if err := t.reserve(ctx, t.toCompute(m)); err != nil {
		return err
	}
	_, outbox, err := t.enterOutbox(ctx)
	if err != nil {
		return err
	}
	defer outbox.Release()
	draft, err := t.compute(ctx, m)
	if (err != nil || t.proof == nil) && ctx.Err() == nil && !errors.Is(err, schedule.ErrChangedTier) {
		err = cmp.Or(t.set.Verify(), err)
	}
	if err != nil {
		return err
	}
	t.leaveRoom()
	if t.place != nil {
		t.place.Leave()
	}
	return t.failedHere(ctx, t.handOver(ctx, draft))
}

// enterOutbox waits for room in the outbox, which bounds the memory of reports that the ledger has yet to count.
// It returns what the report must prove.
func (t *task) enterOutbox(ctx context.Context) (*tally.Statement, *schedule.Permit, error) {
	statement, err := t.form.Statement()
	if err != nil {
		return nil, nil, err
	}
	outbox := t.worker.scheduler.QueueToReport(t.turn, len(statement.Bounds), t.form.Tally.Proof != nil, t.set.ResultsBytes())
	if _, err := outbox.Wait(ctx); err != nil {
		outbox.Release()
		return nil, nil, err
	}
	return statement, outbox, nil
}

func (t *task) fetch(ctx context.Context) (none recordset.Subject, _ error) {
	defer steps.Time("fetch")()
	t.resumeClaim()
	if t.isLarge() && t.moveTo(schedule.Large) {
		return none, schedule.ErrChangedTier
	}
	if _, err := t.room.Wait(ctx); err != nil {
		return none, err
	}
	if t.tierFor(0) == schedule.Overrun && t.moveTo(schedule.Overrun) {
		return none, schedule.ErrChangedTier
	}
	t.proofWork = t.worker.proverSpeed.scale(t.expectedProof()) + compiling
	if t.moveTo(t.tierForProof(t.expectedProof())) {
		return none, schedule.ErrChangedTier
	}
	file, err := t.model(ctx)
	if err != nil {
		return none, err
	}
	units := schedule.ModelUnits(len(file), t.form.Spec)
	defer t.room.Shrink(units)
	if err := t.reserve(ctx, t.toAdmit(file)); err != nil {
		return none, err
	}
	if !t.isLarge() { // for no ordinary model must wait for a large one's admission
		admission := t.worker.scheduler.QueueToAdmit(t.turn, units)
		defer admission.Release()
		if _, err := admission.Wait(ctx); err != nil {
			return none, err
		}
	}
	m, err := t.admit(ctx, t.form.Spec, file)
	if err == nil || ctx.Err() != nil || errors.Is(err, schedule.ErrChangedTier) || errors.Is(err, prover.ErrLost) {
		return m, t.failedHere(ctx, err)
	}
	if _, isRefused := errors.AsType[sandbox.Refusal](err); !isRefused && t.form.Tally.Proof == nil {
		return none, t.failedInSandbox(ctx, err)
	}
	// The members may have raised the limits on a model since this hospital read the terms.
	amended, err := t.coordinator.Terms(ctx)
	if err != nil {
		return none, err
	}
	m, err = t.admit(ctx, amended, file)
	return m, t.failedHere(ctx, err)
}

// admit returns an unproved model, or gives the task its proof.
func (t *task) admit(ctx context.Context, spec *wire.ChallengeSpec, file []byte) (recordset.Subject, error) {
	if t.form.Tally.Proof != nil {
		return recordset.Subject{}, t.compile(ctx, spec, file)
	}
	return recordset.Admit(ctx, t.worker.pool, spec, t.form.Tally, file)
}

func (t *task) compute(ctx context.Context, m recordset.Subject) (_ *Draft, err error) {
	if t.form.Tally.Proof != nil {
		draft, err := t.computeProved(ctx)
		return draft, t.failedHere(ctx, err)
	}
	draft := new(Draft)
	for _, run := range m.Runs() {
		draft.Results, err = t.count(ctx, run)
		if err != nil {
			return nil, err
		}
	}
	return draft, nil
}
