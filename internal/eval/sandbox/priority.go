package sandbox

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// A model makes way for the hospital's signs of life and deliveries, and for whatever else runs here.
// On a machine that is full of other work it would make way for ever, while every score waits for a
// hospital that still says that it is working. A process cannot take its priority back, so a child that
// starves is given up, and the run is repeated in one that has kept it.

// A priority is what a child adds to the hospital's nice value.
type priority byte

const (
	usual priority = 0
	low   priority = 10
)

const (
	// A child has starved if it has had a core for less than one part in leastShare of the patience.
	patience   = time.Second
	leastShare = 100
	// insistFor is how long children keep the usual priority after that.
	insistFor = time.Minute
)

var errStarved = errors.New("the child has had almost no time on a core")

// priority returns that of the next child. The caller holds p.mu.
func (p *Pool) priority() priority {
	if time.Since(p.starved) < insistFor {
		return usual
	}
	return low
}

// insist gives the next runs the usual priority.
func (p *Pool) insist() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.priority() == low {
		p.dropWarm()
	}
	p.starved = time.Now()
}

// watchRun is run, but gives up if ctx ends or the child starves. The caller must then discard
// the child. Nothing waits for its end, since even that needs a turn on a core.
func (p *process) watchRun(ctx context.Context, j *job, features *Features) (*Predictions, error) {
	var looks <-chan time.Time
	if p.priority == low {
		looks = time.Tick(j.patience)
	}
	var (
		predictions *Predictions
		done        = make(chan error, 1)
		used        = p.cpuTime()
	)
	go func() {
		var err error
		predictions, err = p.run(j, features)
		done <- err
	}()
	for {
		select {
		case err := <-done:
			return predictions, err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-looks:
			before := used
			used = p.cpuTime()
			if used-before < j.patience/leastShare && !p.hasExited() {
				return nil, errStarved
			}
		}
	}
}

// cpuTime returns how long all the child's threads have spent on cores, or 0 once it has gone.
func (p *process) cpuTime() time.Duration {
	const scheduled = 2 // the kernel's CPUCLOCK_SCHED; this is the id that clock_getcpuclockid gives
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^p.os.Pid<<3|scheduled), &used)
	return time.Duration(used.Nano())
}
