// Package worker runs models on a hospital's records, counts and encrypts the results, and proves them.
//
// It has no identity key, no link to a member and no state on disk. Each task asks its [Coordinator] for what needs those.
package worker

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// IdleAfter is how long a hospital with no work keeps its sandboxes and its spare memory.
	IdleAfter = time.Minute
	// warmChildren lets a run follow a short one without waiting for a child to start.
	warmChildren = 3
)

// A Worker has one machine's cores, memory and sandboxes. It is safe for concurrent use.
type Worker struct {
	log         *slog.Logger
	hooks       Hooks
	pool        *sandbox.Pool
	slowness    float64 // of this machine, against the costs of models
	proverSpeed proverSpeed
	scheduler   *schedule.Scheduler
}

// Hooks let a test make a worker misbehave. Each may be nil.
type Hooks struct {
	Cost    func(*model.Model)
	Results ResultsSwap
	Noise   func(form *ledger.Form, noise []uint64)
	Pace    func(slot time.Duration) (length, delay time.Duration)
}

// A ResultsSwap returns what a hospital commits to, counts and proves in place of a model's true results.
type ResultsSwap func(ctx context.Context, tally *wire.Tally, results *proving.Results) (*proving.Results, error)

// New starts the sandboxes, and times this machine in one.
func New(ctx context.Context, cfg *settings.Config, log *slog.Logger, hooks Hooks) (*Worker, error) {
	pool, err := NewPool(cfg)
	if err != nil {
		return nil, err
	}
	w := &Worker{log: log, hooks: hooks, pool: pool, scheduler: schedule.New(cfg.UsableCores())}
	w.scheduler.Heavy.Capacity = cfg.HeavyBytes()
	w.slowness, err = pool.Slowness(ctx)
	if err != nil {
		pool.Close()
		return nil, err
	}
	return w, nil
}

// Slowness returns how many times longer a model takes here than its cost says.
func (w *Worker) Slowness() float64 { return w.slowness }

// Close ends the sandboxes.
func (w *Worker) Close() { w.pool.Close() }

// Queue gives a report its place in the order of work, at once. The caller must then call run, which keeps trying
// until the report is delivered, the model is given up or ctx ends.
func (w *Worker) Queue(c Coordinator, form ledger.Form, set *recordset.Set, place schedule.Turn) (run func(ctx context.Context)) {
	t := &task{worker: w, coordinator: c, form: form, set: set, turn: place}
	modelMemory := t.queue()
	return func(ctx context.Context) { t.run(ctx, modelMemory) }
}

// NewPool returns the sandboxes that the settings ask for.
func NewPool(cfg *settings.Config) (*sandbox.Pool, error) {
	pool, err := sandbox.NewPool(sandbox.Options{AllowUnconfined: cfg.RunModelsWithoutASandbox, Warm: min(cfg.UsableCores()+1, warmChildren), IdleTimeout: IdleAfter})
	if errors.Is(err, sandbox.ErrUnsupported) {
		return nil, fmt.Errorf("%w; move to a system that does, or accept the risk with run_models_without_a_sandbox = true", err)
	}
	return pool, err
}
