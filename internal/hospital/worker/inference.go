package worker

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/proving/modelprover"
	"github.com/tallyboard/tallyboard/internal/hospital/prover"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// mostSharedLosses is how often a task may be in the shared prover when that is lost. It may be the cause, so it then gets one of its own.
const mostSharedLosses = 2

// compile gives the task its proof. The shared prover takes only a small circuit. A file of 70 kB can multiply out to hundreds of megabytes,
// whatever its proof costs, so any other begins again in the long tier, in a prover of its own.
func (t *task) compile(ctx context.Context, spec *wire.ChallengeSpec, file []byte) (err error) {
	process := t.ownProver
	switch {
	case process != nil:
	case t.largeCircuit || t.losses >= mostSharedLosses:
		t.ownProver, err = t.worker.spare.Take(t.worker.ownProverFor(t.set))
		process = t.ownProver
	default:
		process, err = t.worker.prover.Get()
	}
	if err != nil {
		return err
	}
	// On a prover's only thread, compiling beside another task's time slot would take longer by that one's true time, and so show it.
	if t.ownProver == nil && t.worker.prover.Cores == 1 {
		core := t.worker.scheduler.QueueForCores(t.turn, 1, 1)
		defer core.Release()
		if _, err := core.Wait(ctx); err != nil {
			return err
		}
	}
	admission := prover.Admission{Spec: spec, Tally: t.form.Tally, File: file, OnlySmall: !t.largeCircuit, Losses: t.losses}
	if t.recalled != nil {
		admission.Step = &t.form
	}
	t.proof, err = process.Admit(ctx, t.set, admission)
	if errors.Is(err, proving.ErrLarge) {
		t.largeCircuit = true
		t.moveTo(schedule.Long)
		return schedule.ErrChangedTier
	}
	return err
}

// noteLoss counts an attempt that has lost its prover.
func (t *task) noteLoss(err error) {
	if errors.Is(err, prover.ErrLost) {
		t.losses++
	}
	if t.losses >= mostSharedLosses {
		t.moveTo(schedule.Long)
	}
}

// computeProved is compute for a report with a proof of inference. It holds no core while it waits for its coin.
//
// Nothing of it is kept on disk. A hospital that restarts at any point, or gives the task to another machine, makes the same commitment again,
// so the members give it the same coin.
func (t *task) computeProved(ctx context.Context) (*Draft, error) {
	draft, err := t.proveFor(ctx, &t.form)
	if !errors.Is(err, ErrNoCoin) || t.form.Exact() == nil {
		return draft, err
	}
	t.worker.log.Warn("proving every record, since this hospital can get no coin", "tally", t.form.Tally.Number, "reason", err)
	return t.proveFor(ctx, t.form.Exact())
}

// proveFor makes a report whose proof of inference has a form's strides.
func (t *task) proveFor(ctx context.Context, f *form.Form) (_ *Draft, err error) {
	falsifyEvery, isSampled := 0, form.IsSampled(f.Tally.Sampling)
	if falsify := t.worker.hooks.Falsify; falsify != nil {
		falsifyEvery, err = falsify(t.form.Tally, isSampled)
	}
	if err != nil {
		return nil, err
	}
	work, err := t.proof.Work(ctx, f)
	if err != nil {
		return nil, err
	}
	if t.moveTo(t.tierForProof(work.Total())) {
		return nil, schedule.ErrChangedTier
	}
	var (
		digest []byte
		draft  Draft
	)
	cores, commit := proofCores{task: t, pauser: t.proof}, step{"commit_results", work.Commit, work.Evaluation, true}
	err = cores.run(ctx, commit, func(ctx context.Context, cores int) (err error) {
		digest, err = t.proof.Commit(ctx, f, cores, t.worker.proverSpeed.slotFor(commit, 1), falsifyEvery)
		return err
	})
	cores.release()
	if err != nil {
		return nil, err
	}

	var sample coin.Value
	seedApart := tallyprover.SeedApart(t.seed)
	both, either := errgroup.WithContext(ctx)
	if asker := t.coordinator; isSampled {
		both.Go(func() (err error) {
			sample, draft.Coin, err = asker.TossCoin(either, digest)
			return err
		})
	}
	both.Go(func() error {
		lender, isLent := t.coordinator.(Lender)
		if !isLent {
			return t.awaitSaved(ctx)
		}
		owed, seed, err := lender.Seed(ctx)
		if err == nil {
			t.form, seedApart = owed, seed
		}
		return err
	})
	if err := both.Wait(); err != nil {
		return nil, err
	}
	if err := t.proof.Begin(ctx, f, sample, seedApart); err != nil {
		return nil, err
	}
	err = t.runStages(ctx, work, &draft)
	t.hasProved = err == nil
	return &draft, err
}

// runStages gives a draft its results and their proof.
func (t *task) runStages(ctx context.Context, work modelprover.Work, draft *Draft) error {
	if t.tier == schedule.Ordinary {
		open := t.worker.scheduler.QueueToOpenProof(t.turn)
		defer open.Release()
		if _, err := open.Wait(ctx); err != nil {
			return err
		}
	}
	cores := proofCores{task: t, pauser: t.proof}
	defer cores.release()
	for stage := range inferenceprover.Stages {
		s := step{stageNames[stage], work.Stages[stage], 0, stage != inferenceprover.Opening}
		err := cores.run(ctx, s, func(ctx context.Context, cores int) (err error) {
			draft.Results, draft.Inference, err = t.proof.Stage(ctx, cores, t.worker.proverSpeed.slotFor(s, 1))
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

var stageNames = [inferenceprover.Stages]string{"prove_inference", "fold_proof", "open_proof"}

// compiling is about what a long proof takes however few records it has.
const compiling = time.Second

// expectedProof estimates the work of a task's proof of inference from the ledger alone, so that a costly model
// is neither compiled nor held in memory while it waits for its tier. It is 0 if no proof is due.
func (t *task) expectedProof() time.Duration {
	tally := t.form.Tally
	if tally.Proof == nil {
		return 0
	}
	records := form.ProvedRecords(t.form.Spec, tally.Sampling, uint64(t.set.Records.Len()))
	return time.Duration(tally.Proof.Cost) * time.Duration(records) / 2 // a proof takes under half of its cost
}

// tierForProof returns the earliest tier that allows a proof with so much estimated work.
func (t *task) tierForProof(estimate time.Duration) schedule.Tier {
	if time.Duration(t.form.Tally.Proof.GetCost()) > schedule.LargeCircuit || t.worker.scheduler.IsLongProof(t.worker.proverSpeed.scale(estimate)) {
		return schedule.Long
	}
	return schedule.Ordinary
}
