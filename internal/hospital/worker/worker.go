// Package worker runs models on a hospital's records, counts and encrypts the results, and proves them.
//
// A team's model runs only in a confined child process: an unproved one in a sandbox, and an integer model in a prover.
// A worker has no identity key, no link to a member and no state on disk. Each task asks its [Coordinator] for what needs those.
package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital/prover"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// IdleAfter is how long a hospital with no work keeps its sandboxes and its spare memory.
	IdleAfter = time.Minute
	// warmChildren lets a run follow a short one without waiting for a child to start.
	warmChildren = 3
	// timingPatience is how long a start waits to hear that the sandboxes work. They have the lowest priority, so on a busy machine
	// that can take minutes, and proofs need none.
	timingPatience = 2 * time.Second
)

// A Worker has one machine's cores, memory and sandboxes. It is safe for concurrent use.
type Worker struct {
	log         *slog.Logger
	hooks       Hooks
	pool        *sandbox.Pool
	prover      *prover.Shared
	spare       prover.Spare
	slowness    float64       // of this machine, against the costs of models
	timed       chan struct{} // is closed once that is set; nil if a test has set it
	timing      sync.WaitGroup
	stopTiming  context.CancelFunc
	proverSpeed proverSpeed
	scheduler   *schedule.Scheduler
}

// Hooks let a test make a worker misbehave. Each may be nil.
type Hooks struct {
	Cost    func(*model.Model)                    // alters the costs of each model that is to run in the sandbox
	Falsify Falsifier                             // says which of a proved model's results the hospital lies about
	Noise   func(form *form.Form, noise []uint64) // alters the noise that has been drawn for a report
	// Pace changes the time slot of each step of an ordinary proof, and adds a delay to the work in it.
	Pace func(slot time.Duration) (length, delay time.Duration)
	// OutboxBytes, unless it is 0, replaces the bound on reports that the ledger has yet to count.
	OutboxBytes int
}

// A Falsifier says that a hospital is to commit to a false result for every nth record, or with 0 for none.
type Falsifier func(tally *wire.Tally, isSampled bool) (n int, _ error)

// New starts the sandboxes, and begins to time this machine in one.
func New(ctx context.Context, cfg *settings.Config, log *slog.Logger, hooks Hooks) (*Worker, error) {
	pool, err := NewPool(cfg)
	if err != nil {
		return nil, err
	}
	w := &Worker{log: log, hooks: hooks, pool: pool, prover: NewProver(cfg), scheduler: schedule.New(cfg.UsableCores())}
	w.scheduler.Heavy.Capacity = cfg.HeavyBytes()
	if hooks.OutboxBytes != 0 {
		w.scheduler.SetOutbox(hooks.OutboxBytes)
	}
	ctx, w.stopTiming = context.WithCancel(ctx)
	w.timed = make(chan struct{})
	unfit := make(chan error, 1)
	w.timing.Go(func() { w.timeMachine(ctx, unfit) })
	select {
	case err := <-unfit:
		w.Close()
		return nil, err
	case <-w.timed:
	case <-time.After(timingPatience):
	}
	return w, nil
}

// timeMachine sets the slowness, however many tries that takes. It passes on its first failure.
func (w *Worker) timeMachine(ctx context.Context, unfit chan<- error) {
	defer w.pool.Release() // most hospitals run only integer models
	for failures := 0; ; failures++ {
		slowness, err := w.pool.Slowness(ctx)
		if err == nil {
			w.slowness = slowness
			w.log.Info("timed this machine", "slowness", fmt.Sprintf("%.1f", slowness))
			close(w.timed)
			return
		}
		if failures == 0 {
			unfit <- err
		}
		if !wait.For(ctx, wait.Backoff(failures, firstRetry, longestRetry)) {
			return
		}
		w.log.Warn("could not time this machine, and runs no unproved model and no training until it has", "reason", err)
	}
}

// awaitTiming must precede any use of the slowness.
func (w *Worker) awaitTiming(ctx context.Context) error {
	if w.timed == nil {
		return nil
	}
	if !wait.On(ctx, w.timed) {
		return ctx.Err()
	}
	return nil
}

// Cores returns how many cores it runs models on.
func (w *Worker) Cores() int { return w.scheduler.Cores.Capacity }

// Close ends the sandboxes and the provers that no task has to itself.
func (w *Worker) Close() {
	w.stopTiming()
	w.timing.Wait()
	w.pool.Close()
	w.prover.Close()
	w.spare.Close()
}

// NewProver returns the shared prover that the settings ask for.
func NewProver(cfg *settings.Config) *prover.Shared {
	o := prover.Options{Cores: cfg.Threads(), UsualBytes: int64(cfg.HeavyBytes()), MostBytes: max(prover.MostBytes, cfg.MemoryMiB.Bytes())}
	o.GarbageBytes, o.MostGarbageBytes = cfg.GarbageBytes()
	return &prover.Shared{Options: o}
}

// ownProverFor returns the limits of a prover that has one task.
func (w *Worker) ownProverFor(set *recordset.Set) prover.Options {
	o := w.prover.Options
	o.GarbageBytes = o.MostGarbageBytes
	o.UsualBytes, o.MostBytes = largeCircuitBytes, prover.MostBytes+4*int64(set.PredictionsBytes())
	return o
}

// NewPool returns the sandboxes that the settings ask for.
func NewPool(cfg *settings.Config) (*sandbox.Pool, error) {
	pool, err := sandbox.NewPool(sandbox.Options{AllowUnconfined: cfg.RunModelsWithoutASandbox, Warm: min(cfg.UsableCores()+1, warmChildren), IdleTimeout: IdleAfter})
	if errors.Is(err, sandbox.ErrUnsupported) {
		return nil, fmt.Errorf("%w; move to a system that does, or accept the risk with run_models_without_a_sandbox = true", err)
	}
	return pool, err
}
