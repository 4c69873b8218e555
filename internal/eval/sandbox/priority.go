package sandbox

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/host/cputime"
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
	// One of the usual priority has hung after so many times as long, which is well within a stall time.
	hungAfter = 10
	// insistFor is how long children keep the usual priority after that.
	insistFor = time.Minute
)

// ErrStarved means that a run should be started again at once, in a child of the usual priority.
var ErrStarved = errors.New("the child has had almost no time on a core")

// priority returns that of the next child. The caller holds p.mu.
func (p *Pool) priority() priority {
	if p.options.Foreground || time.Since(p.starved) < insistFor {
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

// cpuTime returns how long all the child's threads have spent on cores, or 0 once it has gone.
func (p *process) cpuTime() time.Duration { return cputime.Process(p.os.Pid) }

// ownCPUTime is cpuTime for this process.
func ownCPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // the filter allows it
	return time.Duration(used.Nano())
}
