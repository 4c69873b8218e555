package worker

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/prover"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// proofMarginPercent lengthens a proof's time slots, since a core is slower when its neighbours are busy.
const proofMarginPercent = 120

// A proverSpeed says how this machine differs from the estimates of a proof's work. Without AVX-512 IFMA it takes
// over twice as long. It is learnt from proofs on made-up records, since the time of real ones is what slots hide.
type proverSpeed struct {
	// These are the best times so far for an estimate of one second, in nanoseconds, or 0: of proving, and of running
	// an integer model. One goroutine writes them.
	perSecond, evaluating atomic.Int64
}

// scale turns an estimate into the time that it is given here.
func (s *proverSpeed) scale(estimate time.Duration) time.Duration {
	perSecond := cmp.Or(time.Duration(s.perSecond.Load()), time.Second)
	return time.Duration(estimate.Seconds() * float64(perSecond) * proofMarginPercent / 100)
}

// slotFor returns the length of a step's time slot on so many cores. A machine that is quick at one integer model need not be
// so at another, and that time depends most on the records. So it is never given less than its estimate.
func (s *proverSpeed) slotFor(step step, cores int) time.Duration {
	evaluation := time.Duration(step.evaluation.Seconds() * float64(max(s.evaluating.Load(), int64(time.Second))) * proofMarginPercent / 100)
	return s.scale(step.On(cores)) + evaluation/time.Duration(cores)
}

func (s *proverSpeed) measure(ctx context.Context, shared *prover.Shared) error {
	process, err := shared.Get()
	if err != nil {
		return err
	}
	proving, evaluating, err := process.Rehearse(ctx)
	if err != nil {
		return err
	}
	for best, took := range map[*atomic.Int64]int64{&s.perSecond: int64(proving), &s.evaluating: int64(evaluating)} {
		best.Store(min(took, cmp.Or(best.Load(), took)))
	}
	return nil
}

// Expect has the shared prover map a set, so that the first proof on it need not wait for that.
func (w *Worker) Expect(set *recordset.Set) {
	if set.Integers == nil {
		return
	}
	if process, err := w.prover.Get(); err == nil {
		_ = process.Give(set) // the first task tries again, and says what is wrong
	}
}

// Rehearse measures the prover's speed. Call it once the hospital has records on which it may need a proof. A machine is
// often busy while its programs start, so it measures again after ever longer pauses, for some minutes.
func (w *Worker) Rehearse(ctx context.Context) {
	var err error
	growthPercent := time.Duration(150)
	if w.Cores() == 1 {
		growthPercent = 250 // each takes as long as one of its reports
	}
	for pause := 10 * time.Millisecond; pause < 2*time.Minute && (err == nil || errors.Is(err, prover.ErrLost)) && wait.For(ctx, pause); pause = pause * growthPercent / 100 {
		err = w.proverSpeed.measure(ctx, w.prover)
	}
	if err != nil && ctx.Err() == nil {
		w.log.Warn("could not time a proof on made-up records, so time slots may fit this machine badly", "reason", err)
	}
}
