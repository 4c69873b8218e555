package worker

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/hospital/auditlog"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// computeProved is compute for a report with a proof of inference. It holds no core while it waits for its coin.
//
// Nothing of it is kept on disk. A hospital that restarts at any point makes the same commitment again,
// so the members give it the same coin.
func (t *task) computeProved(ctx context.Context, m *proving.Model) (*Report, error) {
	report, err := t.proveFor(ctx, &t.form, m)
	if !errors.Is(err, ErrNoCoin) || t.form.Exact() == nil {
		return report, err
	}
	t.worker.log.Warn("proving every record, since this hospital can get no coin", "tally", t.form.Tally.Number, "reason", err)
	return t.proveFor(ctx, t.form.Exact(), m)
}

// proveFor makes a report whose proof of inference has a form's strides.
func (t *task) proveFor(ctx context.Context, form *ledger.Form, m *proving.Model) (*Report, error) {
	work, err := m.Work(t.set.Records.Len(), form.Tally.Sampling)
	if err != nil {
		return nil, err
	}
	if t.moveTo(t.tierForProof(work.Total())) {
		return nil, schedule.ErrChangedTier
	}
	defer t.set.Read()()
	var results *proving.Results
	cores := proofCores{task: t}
	err = cores.run(ctx, step{"commit_results", work.Commit, work.Evaluation, true}, func(ctx context.Context, cores int) (err error) {
		results, err = t.set.Integers.Commit(ctx, form, m, cores)
		return err
	})
	cores.release()
	if swap := t.worker.hooks.Results; err == nil && swap != nil {
		results, err = swap(ctx, t.form.Tally, results)
	}
	if err != nil {
		return nil, err
	}

	// The counts are encrypted while the request for the coin is on its way.
	var (
		report *Report
		sample coin.Value
		tossed *wire.Coin
	)
	both, either := errgroup.WithContext(ctx)
	both.Go(results.Prepare)
	if asker := t.coordinator; ledger.IsSampled(form.Tally.Sampling) {
		both.Go(func() (err error) {
			sample, tossed, err = asker.TossCoin(either, results.Digest())
			return err
		})
	}
	both.Go(func() (err error) {
		if err := t.awaitSaved(ctx); err != nil {
			return err
		}
		report, err = t.encrypt(either, results.Counts)
		return err
	})
	if err := both.Wait(); err != nil {
		return nil, err
	}

	if t.tier == schedule.Ordinary {
		open := t.worker.scheduler.QueueToOpenProof(t.turn)
		defer open.Release()
		if _, err := open.Wait(ctx); err != nil {
			return nil, err
		}
	}
	defer cores.release()
	report.Inference, err = results.ProveIn(func(stage inference.Stage, run func(context.Context, int) error) error {
		return cores.run(ctx, step{stageNames[stage], work.Stages[stage], 0, stage != inference.Opening}, run)
	}, sample, report.Encrypted, report.Kept.Counts, [auditlog.SeedSize]byte(report.Kept.Seed))
	if err != nil {
		return nil, err
	}
	report.Coin = tossed
	return report, nil
}

var stageNames = [inference.Stages]string{"prove_inference", "fold_proof", "open_proof"}

// compiling is about what a long proof takes however few records it has.
const compiling = time.Second

// expectedProof estimates the work of a task's proof of inference from the ledger alone, so that a costly model
// is neither compiled nor held in memory while it waits for its tier. It is 0 if no proof is due.
func (t *task) expectedProof() time.Duration {
	tally := t.form.Tally
	if tally.Proof == nil {
		return 0
	}
	records := ledger.ProvedRecords(t.form.Spec, tally.Sampling, uint64(t.set.Records.Len()))
	return time.Duration(tally.Proof.Cost) * time.Duration(records) / 2 // a proof takes under half of its cost
}

// tierForProof returns the earliest tier that allows a proof with so much estimated work.
func (t *task) tierForProof(estimate time.Duration) schedule.Tier {
	if time.Duration(t.form.Tally.Proof.GetCost()) > schedule.LargeCircuit || t.worker.scheduler.IsLongProof(t.worker.proverSpeed.scale(estimate)) {
		return schedule.Long
	}
	return schedule.Ordinary
}
