// Package sandbox runs other people's models on a hospital's records.
//
// They need ONNX Runtime, which we assume that a model can crash or take over.
//
// So each run happens in a process of its own: a fresh copy of this program, with the runtime loaded, which gives
// up its rights before it is sent a model. It can then compute, and talk to its parent, and nothing else.
// It is never sent labels, true masks or a second model, and whatever it prints is discarded.
//
//  1. Make one [Pool] for the process, and one [Features] for each set.
//  2. Call [Pool.Run] for each model that [Pool.Admit] or package model has admitted. A caller that must
//     limit, pause or time the run calls [Pool.Plan] and [Pool.Start] instead.
//
// Denormal numbers are read and written as zero, but for a model from [model.Model.Unguarded].
//
// What a model does wrong is a prediction that has failed. What the machine
// does wrong is an error, and the caller should try again.
package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
)

// Options configure a [Pool]. The zero value suits a hospital.
type Options struct {
	// AllowUnconfined runs models even where [Probe] finds no sandbox, so that
	// only admission stands between a model and the machine. Where there is a
	// sandbox it changes nothing.
	// For when to set it, see RunModelsWithoutASandbox in package hospital.
	AllowUnconfined bool
	// Foreground has children keep the caller's priority, for a run that a person is waiting for.
	// A hospital leaves it off, so that models make way for its deliveries. See journal/bugs/S1060-a-teams-trial-made-way.md.
	Foreground bool
	// Warm is how many children wait, ready for a model. The default is 1.
	Warm int
	// IdleTimeout is how long they wait after the last run. The default is 5 minutes.
	IdleTimeout time.Duration
	// Timeout is the longest that [Pool.Run] may take. The default is 10 minutes.
	Timeout time.Duration
}

// ErrNoStart means that this machine has a sandbox and a runtime, and that their first child failed.
var ErrNoStart = errors.New("the sandbox did not start")

var errClosed = errors.New("the sandbox is closed")

// A Pool starts children ahead of need. It is safe for concurrent use, and does
// not limit how many runs go on at once.
type Pool struct {
	options Options
	library string
	support Support

	// Every child dies when ctx ends, and running counts those not yet reaped.
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex // held to start a child, so that none starts after Close
	forker  *forker    // nil when the pool is idle
	warm    []*process
	idle    *time.Timer
	starved time.Time // when a run last did
}

// NewPool checks that models can be run here, by running a trivial one in a
// first child. Without a sandbox it returns [ErrUnsupported].
func NewPool(options Options) (*Pool, error) {
	support := Probe()
	if !support.Sufficient() && !options.AllowUnconfined {
		return nil, ErrUnsupported
	}
	return newPool(options, support)
}

func newPool(options Options, support Support) (*Pool, error) {
	library, err := ort.Find()
	if err != nil {
		return nil, err
	}
	options.Warm = max(options.Warm, 1)
	options.IdleTimeout = cmp.Or(options.IdleTimeout, 5*time.Minute)
	options.Timeout = cmp.Or(options.Timeout, 10*time.Minute)
	p := &Pool{options: options, library: library, support: support}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	if err := p.startFirst(); err != nil {
		p.Close()
		return nil, fmt.Errorf("%w: %w", ErrNoStart, err)
	}
	return p, nil
}

func (p *Pool) startFirst() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = time.AfterFunc(p.options.IdleTimeout, p.Release)
	forker, err := p.testedForker(firstForkTimeout)
	if err != nil {
		return err
	}
	p.forker = forker
	return p.fill(1) // the first run brings the others
}

// Run returns the model's prediction for each record, using up to so many
// cores. The predictions do not depend on the number of cores.
//
// A record has failed if the model gives an error or no usable answer on that
// record alone, or makes the runtime crash on it. All have failed if the runtime
// cannot load the model. An error from Run says nothing about the
// records and must never be counted: try again.
func (p *Pool) Run(ctx context.Context, m *model.Model, features *Features, cores int) (*Predictions, error) {
	return p.RunJudged(ctx, m, features, cores, nil)
}

// RunJudged is Run with [Run.Judge].
func (p *Pool) RunJudged(ctx context.Context, m *model.Model, features *Features, cores int, judge Judge) (*Predictions, error) {
	plan := p.Plan(m)
	for {
		r, err := p.Start(plan, features, cores)
		if err != nil {
			return nil, err
		}
		r.Judge(judge)
		if predictions, err := p.finish(ctx, r, time.Duration(plan.Cost)*time.Duration(features.Len())); !errors.Is(err, ErrStarved) {
			return predictions, err
		}
	}
}

// finish allows a run the timeout, beyond the whole minutes that its work should take one core.
func (p *Pool) finish(ctx context.Context, r *Run, work time.Duration) (*Predictions, error) {
	defer r.Close()
	ctx, cancel := context.WithTimeout(ctx, p.options.Timeout+work.Truncate(time.Minute))
	defer cancel()
	if err := r.Load(ctx, 0); err != nil {
		return nil, err
	}
	return r.Predict(ctx, 0)
}

// Check runs a trivial model of our own. If that works, a run that keeps failing is likely to be its model's fault.
func (p *Pool) Check(ctx context.Context) error {
	trial, err := trialModel()
	if err != nil {
		return err
	}
	features, err := NewFeatures([]float32{0}, 1)
	if err != nil {
		return err
	}
	defer features.Close()
	_, err = p.Run(ctx, trial, features, 1)
	return err
}

// take hands out the child that has waited longest.
func (p *Pool) take() (*process, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() != nil {
		return nil, errClosed
	}
	p.idle.Reset(p.options.IdleTimeout)
	for len(p.warm) > 0 && p.warm[0].hasExited() {
		p.pop().discard()
	}
	if err := p.fill(1); err != nil {
		return nil, err
	}
	return p.pop(), nil
}

func (p *Pool) refill() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() == nil {
		_ = p.fill(p.options.Warm) // a child that cannot start is the next run's concern
		// The timer may have fired since take, and these children must be let go too.
		p.idle.Reset(p.options.IdleTimeout)
	}
}

func (p *Pool) pop() *process {
	child := p.warm[0]
	p.warm = p.warm[1:]
	return child
}

func (p *Pool) dropWarm() {
	for len(p.warm) > 0 {
		p.pop().discard()
	}
}

func (p *Pool) fill(count int) error {
	for len(p.warm) < count {
		child, err := p.start()
		if err != nil {
			return err
		}
		p.warm = append(p.warm, child)
	}
	return nil
}

func (p *Pool) start() (child *process, err error) {
	if p.forker != nil {
		child, err = startProcess(p.ctx, &p.running, p.forker, p.priority())
		if err == nil {
			return child, nil
		}
		p.forker.discard() // it may have been killed
	}
	p.forker, err = p.testedForker(forkTimeout)
	if err != nil {
		return nil, err
	}
	return startProcess(p.ctx, &p.running, p.forker, p.priority())
}

func (p *Pool) testedForker(timeout time.Duration) (*forker, error) {
	trial, err := trialModel()
	if err != nil {
		return nil, err
	}
	f, err := startForker(p.ctx, &p.running, p.library, p.support, trial.Runnable())
	if err != nil {
		return nil, err
	}
	f.timeout = timeout
	child, err := startProcess(p.ctx, &p.running, f, usual)
	f.timeout = forkTimeout
	if err == nil {
		defer time.AfterFunc(timeout, child.kill).Stop()
		err = selfTest(child, trial)
	}
	if err != nil {
		f.discard()
		return nil, err
	}
	return f, nil
}

// Release lets the waiting children go. The next run starts new ones.
func (p *Pool) Release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle.Stop()
	p.dropWarm()
	if p.forker != nil {
		p.forker.discard()
		p.forker = nil
	}
}

// Close ends every child and waits for it. Runs under way return an error.
func (p *Pool) Close() {
	p.cancel()
	p.Release()
	p.running.Wait()
}
