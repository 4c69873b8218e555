package prover

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/cputime"
)

// A prover has hung if it has work and uses no processor time, or if one step has used far more than its estimate.
// Neither goes by the clock alone, so a machine that is only busy loses no work.
const (
	lookEvery = 250 * time.Millisecond
	// It is idle if it uses less than leastUse in so many looks. Looks that this process slept through do not count.
	idleLooks, leastUse = 8, time.Millisecond
	// A step may use allowance, and so many times its estimate.
	allowance, timesEstimate = 2 * time.Second, 8
)

// A call is a request that a prover is working on.
type call struct {
	cores  int
	limit  time.Duration
	paused *atomic.Bool // may be nil

	used time.Duration // its share of the process's time; the watchdog's lock guards it
}

// A watchdog ends a prover that hangs. It wakes only while there are calls.
type watchdog struct {
	pid  int
	kill func(error)

	mu        sync.Mutex
	calls     map[*call]bool
	isLooking bool
	seen, fed time.Duration // the process's time at the last look, and when it was last not idle
	idle      int           // looks since then
}

// over watches a call until done is called.
func (w *watchdog) over(c *call) (done func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.isLooking {
		w.calls, w.isLooking, w.seen = map[*call]bool{}, true, cputime.Process(w.pid)
		w.fed, w.idle = w.seen, 0
		time.AfterFunc(lookEvery, w.look)
	}
	w.calls[c] = true
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.calls, c)
	}
}

func (w *watchdog) look() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.isLooking = len(w.calls) > 0
	if !w.isLooking {
		return
	}
	time.AfterFunc(lookEvery, w.look)
	if err := w.judge(max(cputime.Process(w.pid), w.seen)); err != nil {
		w.kill(err)
	}
}

// judge shares the time that the process has used among its calls, by their cores.
func (w *watchdog) judge(now time.Duration) error {
	var working []*call
	cores, used := 0, now-w.seen
	for c := range w.calls {
		if c.paused == nil || !c.paused.Load() {
			working, cores = append(working, c), cores+c.cores
		}
	}
	w.seen, w.idle = now, w.idle+1
	if len(working) == 0 || now-w.fed >= leastUse {
		w.fed, w.idle = now, 0
	}
	if w.idle >= idleLooks {
		return fmt.Errorf("%w: it had work, and did none for %v", ErrLost, idleLooks*lookEvery)
	}
	for _, c := range working {
		c.used += used * time.Duration(c.cores) / time.Duration(cores)
		if c.used > c.limit {
			return fmt.Errorf("%w: a step took it over %v of processor time", ErrLost, c.limit.Round(time.Second))
		}
	}
	return nil
}
