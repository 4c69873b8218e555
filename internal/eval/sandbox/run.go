package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/eval/model"
)

// ErrOverrun means that a run has used all the processor time that it was allowed.
var ErrOverrun = errors.New("the model runs far longer than its cost says")

// lookEvery is how often a child's processor time is read.
const lookEvery = 50 * time.Millisecond

// A Run is one model in one child. Call Load, then Predict, then Close. After an error only Close
// may follow. Pause and Resume may be called from another goroutine at any time.
//
// Loading is apart from predicting because the child has no record yet, so the time that it takes
// cannot depend on the records and need not be hidden.
type Run struct {
	pool      *Pool
	request   *request
	features  *Features
	child     *process
	refilling sync.WaitGroup
	paused    atomic.Bool

	// Load sets these.
	forest  bool // package forest has taken the model's trees
	crashed bool
}

// Start takes a child that will run a model on so many cores.
func (p *Pool) Start(m *model.Model, features *Features, cores int) (*Run, error) {
	req, err := newRequest(m, features, cores)
	if err != nil {
		return nil, err
	}
	req.patience = patience
	return p.begin(req, features)
}

func (p *Pool) begin(req *request, features *Features) (*Run, error) {
	child, err := p.take()
	if err != nil {
		return nil, fmt.Errorf("sandbox: %w", err)
	}
	r := &Run{pool: p, request: req, features: features, child: child}
	r.refilling.Go(p.refill) // the run does not wait for its successor to be made
	return r, nil
}

// Load gives the child its model. It returns [ErrOverrun] once that has taken more processor time than
// limit, unless limit is 0.
func (r *Run) Load(ctx context.Context, limit time.Duration) error {
	return r.watch(ctx, limit, func() (err error) {
		r.forest, err = r.child.load(r.request)
		r.crashed = errors.Is(err, errModelCrashed)
		if r.crashed {
			return nil
		}
		return err
	})
}

// UsesForest reports whether the loaded model runs at its [model.Model.UsualCost], and not its full cost.
func (r *Run) UsesForest() bool { return r.forest }

// PadTo makes Predict keep the child's cores busy until it has used so much processor time. Other work on
// the machine then slows it alike whatever the records hold, which would not be so if it rested.
func (r *Run) PadTo(least time.Duration) { r.request.least = least }

// Predict gives the child the records, and returns what [Pool.Run] does. The limit is as for Load.
func (r *Run) Predict(ctx context.Context, limit time.Duration) (*Predictions, error) {
	if r.crashed {
		return allFailed(r.request), nil
	}
	var predictions *Predictions
	err := r.watch(ctx, limit, func() (err error) {
		predictions, err = r.child.predict(r.request, r.features)
		return err
	})
	if err != nil {
		return nil, err
	}
	return predictions, nil
}

// Pause takes the child off the processors until Resume. It keeps its memory.
func (r *Run) Pause() {
	r.paused.Store(true)
	_ = r.child.os.Signal(unix.SIGSTOP) // it may have finished
}

// Resume undoes Pause.
func (r *Run) Resume() {
	_ = r.child.os.Signal(unix.SIGCONT)
	r.paused.Store(false)
}

// Close ends the child. Nothing waits for its end, since even that needs a turn on a core.
func (r *Run) Close() {
	r.child.discard()
	r.refilling.Wait()
}

// watch waits for a step of the child's, but gives up if ctx ends or the child overruns or starves.
func (r *Run) watch(ctx context.Context, limit time.Duration, step func() error) error {
	began := r.child.cpuTime()
	done := make(chan error, 1)
	go func() { done <- step() }()

	// A child that has kept its priority and still makes no progress has hung.
	patience := r.pool.options.Timeout
	if r.child.priority == low {
		patience = cmp.Or(r.request.patience, patience)
	}
	fed, fedAt := began, time.Now() // its processor time when it was last seen to make progress
	looks := time.NewTicker(lookEvery)
	defer looks.Stop()
	for {
		select {
		case err := <-done:
			if err != nil {
				return fmt.Errorf("sandbox: %w", cmp.Or(ctx.Err(), err))
			}
			return nil
		case <-ctx.Done():
			return fmt.Errorf("sandbox: %w", ctx.Err())
		case <-looks.C:
		}
		switch used := r.child.cpuTime(); {
		case limit > 0 && used-began > limit:
			return ErrOverrun
		case r.paused.Load() || r.child.hasExited() || used-fed >= patience/leastShare:
			fed, fedAt = used, time.Now()
		case time.Since(fedAt) > patience:
			r.pool.insist()
			return ErrStarved
		}
	}
}
