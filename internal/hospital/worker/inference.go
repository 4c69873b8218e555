package worker

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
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
	if t.tier == schedule.Ordinary {
		defer t.worker.scheduler.BeginProof(work.Total())()
	}
	defer t.set.Read()()
	var results *proving.Results
	err = t.onCores(ctx, "commit_results", work, work.Commit, func(ctx context.Context, cores int) (err error) {
		results, err = t.set.Integers.Commit(ctx, form, m, cores)
		return err
	})
	if swap := t.worker.hooks.Results; err == nil && swap != nil {
		results, err = swap(ctx, t.form.Tally.Number, results)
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
	both.Go(func() (err error) {
		report, err = t.encrypt(either, results.Counts)
		return err
	})
	if ledger.IsSampled(form.Tally.Sampling) {
		both.Go(func() (err error) {
			sample, tossed, err = t.coordinator.TossCoin(either, results.Digest())
			return err
		})
	}
	if err := both.Wait(); err != nil {
		return nil, err
	}

	err = t.onCores(ctx, "prove_inference", work, work.Prove, func(ctx context.Context, cores int) (err error) {
		report.Inference, err = results.Prove(ctx, sample, report.Encrypted, report.Kept.Counts, [auditlog.SeedSize]byte(report.Kept.Seed), cores)
		return err
	})
	if err != nil {
		return nil, err
	}
	report.Coin = tossed
	return report, nil
}

// onCores waits for cores, and runs one step of a proof on them in a time slot. The request for the coin
// follows the first step and the report the second, so neither shows how long the records really took.
func (t *task) onCores(ctx context.Context, name string, whole proving.Work, step proving.Step, run func(ctx context.Context, cores int) error) error {
	if t.tier != schedule.Ordinary {
		return t.onYieldedCores(ctx, name, step, run)
	}
	permit := t.worker.scheduler.QueueToProveInference(t.turn, whole.Total(), t.worker.proverSpeed.scale(step.Parallel))
	defer permit.Release()
	queued := steps.Time("queue")
	cores, err := permit.Wait(ctx)
	queued()
	if err != nil {
		return err
	}
	t.coordinator.Reach(Running)
	defer steps.Time(name)()
	length, delay := t.worker.proverSpeed.slotFor(step, cores), time.Duration(0)
	if pace := t.worker.hooks.Pace; pace != nil {
		length, delay = pace(length)
	}
	return schedule.InSlot(ctx, length, func() error {
		time.Sleep(delay)
		return run(ctx, cores)
	})
}

// onYieldedCores is onCores for a long proof, which takes all the cores and pauses whenever other work waits for them.
func (t *task) onYieldedCores(ctx context.Context, name string, step proving.Step, run func(ctx context.Context, cores int) error) error {
	gate, cores := new(parallel.Gate), t.worker.scheduler.Cores.Capacity
	y := t.worker.scheduler.NewYielder(gate, t.tier, t.turn, t.nearlyStalled)
	defer y.Release()
	t.coordinator.Reach(Running)
	defer steps.Time(name)()
	return schedule.RunSlot(ctx, t.worker.proverSpeed.slotFor(step, cores), func() error { return run(parallel.WithGate(ctx, gate), cores) }, y.Advance)
}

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
	return time.Duration(tally.Proof.Cost) * time.Duration(records)
}

// tierForProof returns the earliest tier that allows a proof with so much estimated work.
func (t *task) tierForProof(estimate time.Duration) schedule.Tier {
	if time.Duration(t.form.Tally.Proof.GetCost()) > schedule.LargeCircuit || t.worker.scheduler.IsLongProof(t.worker.proverSpeed.scale(estimate)) {
		return schedule.Long
	}
	return schedule.Ordinary
}
