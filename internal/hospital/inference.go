package hospital

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A subject is the model that a report is about. It is either sandboxed or proved.
type subject struct {
	layout    counts.Layout // with the submission's bins
	sandboxed *model.Model
	// An integer model is data and no program, so it needs no sandbox.
	proved *proving.Model
}

// putOnScales commits to the features as integers, and returns them as models that are not proved see them.
// The records keep their own, by which an overlap with a set on other scales is found.
func (s *recordSet) putOnScales(ctx context.Context, key *identity.Key, consortium []byte, cores int) ([]float32, error) {
	integers, values, err := s.rounded()
	if err != nil {
		return nil, err
	}
	defer s.read()()
	e := &wire.Enrolment{Key: key.Public(), Commitment: s.commitment, Records: uint64(s.records.Len())}
	s.integers, err = proving.NewTestSet(ctx, consortium, s.spec, e, integers, s.kinds, key.Derive("feature seed", consortium, []byte(s.panel)), cores)
	if err != nil {
		return nil, err
	}
	s.featureCommitments = s.integers.FeatureCommitments()
	return values, nil
}

// admit repeats the members' admission, which the hospital does not take on trust.
func admit(spec *wire.ChallengeSpec, t *wire.Tally, file []byte) (subject, error) {
	return admitWith(proving.ModelOf, spec, t, file)
}

func admitWith(modelOf func(*wire.ChallengeSpec, *wire.Tally, []byte) (*proving.Model, error), spec *wire.ChallengeSpec, t *wire.Tally, file []byte) (m subject, err error) {
	m.layout, err = ledger.LayoutOf(spec, t)
	if err != nil {
		return subject{}, err
	}
	if t.Proof != nil {
		m.proved, err = modelOf(spec, t, file)
	} else {
		m.sandboxed, err = model.Admit(file, model.TaskOf(spec))
		if err == nil {
			m.sandboxed = m.sandboxed.OnlyToRun()
		}
	}
	if err != nil {
		return subject{}, fmt.Errorf("refusing a model that the members admitted; check that all run the same version: %w", err)
	}
	return m, nil
}

// computeProved is compute for a report with a proof of inference. It holds no core while it waits for its coin.
//
// Nothing of it is kept on disk. A hospital that restarts at any point makes the same commitment again,
// so the members give it the same coin.
func (t *task) computeProved(ctx context.Context, m *proving.Model) (blob []byte, kept auditRecord, err error) {
	blob, kept, err = t.proveFor(ctx, &t.form, m)
	if !errors.Is(err, errConflict) || t.form.Exact() == nil {
		return blob, kept, err
	}
	t.log.Warn("proving every record, since this hospital can get no coin", "tally", t.form.Tally.Number, "reason", err)
	return t.proveFor(ctx, t.form.Exact(), m)
}

// proveFor makes a report whose proof of inference has a form's strides.
func (t *task) proveFor(ctx context.Context, form *ledger.Form, m *proving.Model) (blob []byte, kept auditRecord, err error) {
	work, err := m.Work(t.set.records.Len(), form.Tally.Sampling)
	if err != nil {
		return nil, kept, err
	}
	if t.moveTo(t.tierForProof(work.Total())) {
		return nil, kept, errChangedTier
	}
	if t.tier == ordinary {
		defer t.scheduler.beginProof(work.Total())()
	}
	defer t.set.read()()
	var results *proving.Results
	err = t.onCores(ctx, "commit_results", work, work.Commit, func(ctx context.Context, cores int) (err error) {
		results, err = t.set.integers.Commit(ctx, form, m, cores)
		return err
	})
	for _, option := range t.options {
		if err == nil && option.results != nil {
			results, err = option.results(ctx, t.form.Tally.Number, results)
		}
	}
	if err != nil {
		return nil, kept, err
	}

	// The counts are encrypted while the request for the coin is on its way.
	var (
		proved, proof []byte
		sample        coin.Value
		tossed        *wire.Coin
	)
	both, either := errgroup.WithContext(ctx)
	both.Go(func() error {
		return t.inProversTurn(either, func() (err error) {
			proved, kept, err = t.set.encrypt(&t.form, t.withNoise(results.Counts))
			return err
		})
	})
	if ledger.IsSampled(form.Tally.Sampling) {
		both.Go(func() (err error) {
			sample, tossed, err = t.tossCoin(either, results.Digest())
			return err
		})
	}
	if err := both.Wait(); err != nil {
		return nil, kept, err
	}

	err = t.onCores(ctx, "prove_inference", work, work.Prove, func(ctx context.Context, cores int) (err error) {
		proof, err = results.Prove(ctx, sample, proved, kept.Counts, [seedSize]byte(kept.Seed), cores)
		return err
	})
	if err != nil {
		return nil, kept, err
	}
	return t.form.Blob(t.key, proved, proof, tossed), kept, nil
}

// onCores waits for cores, and runs one step of a proof on them in a time slot. The request for the coin
// follows the first step and the report the second, so neither shows how long the records really took.
func (t *task) onCores(ctx context.Context, name string, whole proving.Work, step proving.Step, run func(ctx context.Context, cores int) error) error {
	if t.tier != ordinary {
		return t.onYieldedCores(ctx, name, step, run)
	}
	permit := t.scheduler.queueToProveInference(t.turn, whole.Total(), t.proverSpeed.scale(step.Parallel))
	defer permit.release()
	queued := steps.Time("queue")
	cores, err := permit.wait(ctx)
	queued()
	if err != nil {
		return err
	}
	t.reach(running)
	defer steps.Time(name)()
	length, delay := t.proverSpeed.slotFor(step, cores), time.Duration(0)
	for _, option := range t.options {
		if option.pace != nil {
			length, delay = option.pace(length)
		}
	}
	return inSlot(ctx, length, func() error {
		time.Sleep(delay)
		return run(ctx, cores)
	})
}

// onYieldedCores is onCores for a long proof, which takes all the cores and pauses whenever other work waits for them.
func (t *task) onYieldedCores(ctx context.Context, name string, step proving.Step, run func(ctx context.Context, cores int) error) error {
	gate, cores := new(parallel.Gate), t.scheduler.cores.capacity
	y := t.scheduler.newYielder(gate, t.tier, t.turn, t.nearlyStalled)
	defer y.release()
	t.reach(running)
	defer steps.Time(name)()
	return runSlot(ctx, t.proverSpeed.slotFor(step, cores), func() error { return run(parallel.WithGate(ctx, gate), cores) }, y.advance)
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
	records := ledger.ProvedRecords(t.form.Spec, tally.Sampling, uint64(t.set.records.Len()))
	return time.Duration(tally.Proof.Cost) * time.Duration(records)
}

// tierForProof returns the earliest tier that allows a proof with so much estimated work.
func (t *task) tierForProof(estimate time.Duration) tier {
	if time.Duration(t.form.Tally.Proof.GetCost()) > largeCircuit || t.scheduler.isLongProof(t.proverSpeed.scale(estimate)) {
		return long
	}
	return ordinary
}
