package tallies

import (
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

const (
	// Reports cost less in a batch, and those of one tally share the most. Little is gained past fullBatch,
	// so that many wait for no more, though up to maxBatch join them while every core is busy.
	fullBatch, maxBatch = 16, 32
	// A batch of fewer than smallBatch takes in those of other tallies that are due.
	smallBatch = 8
	// batchLinger is long enough to gather a few when scores come one by one.
	batchLinger = 35 * time.Millisecond
)

// batchVerifier verifies reports' proofs in batches, on every core, away from consensus.
type batchVerifier struct {
	load   *load
	cores  int
	turns  chan struct{}        // a token for each batch under way; see [batchVerifier.shareCores]
	verify func(batch []*check) // gives each its verdict
	wake   chan struct{}        // nudged while a gathering is due

	mu       sync.Mutex
	underWay int // batches
	byTally  map[uint64]*gathering
	due      []*gathering // the oldest tally first, except that one which has had a full batch goes last
}

// A gathering is the checks of one tally that no core has begun. It is under the batch verifier's lock.
type gathering struct {
	tally  uint64
	checks []*check
	dueAt  time.Time
	timer  *time.Timer // for that time, or nil
	isDue  bool
}

// A check is of a report's row proof, or of that and its proof of inference together.
type check struct {
	key       *tally.Key
	sent      tally.SentReport
	inference *proving.Sent
	tally     uint64          // with whose others it waits; 0 if any others will do
	linger    time.Duration   // how long it can wait for them
	putsOff   bool            // its remainder is left to the caller
	moot      <-chan struct{} // if this is closed before a core begins it, it ends with errMoot; may be nil
	done      chan struct{}

	report    *tally.Report
	remainder *remainder
	err       error
}

// falseProof is the batch verifier's verdict on a bad report, as opposed to a failure to check it.
type falseProof struct{ error }

func newBatchVerifier(load *load, cores int, verify func([]*check)) *batchVerifier {
	return &batchVerifier{load: load, cores: cores, turns: make(chan struct{}, cores), verify: verify, wake: make(chan struct{}, 1), byTally: map[uint64]*gathering{}}
}

// shareCores has two verifiers take turns on one's cores. A thread that the kernel keeps waiting still holds one of Go's processors,
// so on a full machine both verifiers' threads together would hold them all, and the member would stand still. Call it before either runs.
func (c *batchVerifier) shareCores(with *batchVerifier) { c.turns = with.turns }

var errMoot = errors.New("this check is no longer needed")

func (c *batchVerifier) check(ctx context.Context, job *check) (*tally.Report, error) {
	job.done = make(chan struct{})
	g := c.join(job)
	for moot := job.moot; ; moot = nil {
		select {
		case <-job.done:
			return job.report, job.err
		case <-moot:
			if c.withdraw(g, job) {
				return nil, errMoot
			}
		case <-ctx.Done():
			c.withdraw(g, job)
			return nil, ctx.Err()
		}
	}
}

// withdraw reports whether no core had begun a check. None then will.
func (c *batchVerifier) withdraw(g *gathering, job *check) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	waiting := len(g.checks)
	g.checks = slices.DeleteFunc(g.checks, func(other *check) bool { return other == job })
	return len(g.checks) < waiting
}

// limits returns smallBatch, fullBatch, and how many batches may be under way. While a member is starved, no core is idle for
// a batch's sake, and each thread gets little of one. So it then takes batches of maxBatch, which cost less for each report,
// and half as many at once, so that they take no more memory.
func (c *batchVerifier) limits() (small, full, atOnce int) {
	if c.load.isStarved() {
		return maxBatch, maxBatch, (c.cores + 1) / 2
	}
	return smallBatch, fullBatch, math.MaxInt
}

// join adds a check to its tally's gathering, which falls due when the least patient of its checks does.
func (c *batchVerifier) join(job *check) *gathering {
	slack, _ := c.load.slack()
	linger := max(job.linger, slack/4)
	_, full, _ := c.limits()
	c.mu.Lock()
	defer c.mu.Unlock()
	g := c.byTally[job.tally]
	if g == nil {
		g = &gathering{tally: job.tally}
		c.byTally[job.tally] = g
	}
	g.checks = append(g.checks, job)
	switch dueAt := time.Now().Add(linger); {
	case g.isDue:
	case linger == 0 || len(g.checks) >= full:
		c.fallDue(g)
	case g.timer == nil:
		g.dueAt, g.timer = dueAt, time.AfterFunc(linger, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.fallDue(g)
		})
	case dueAt.Before(g.dueAt):
		g.dueAt = dueAt
		g.timer.Reset(linger)
	}
	return g
}

// fallDue needs the lock.
func (c *batchVerifier) fallDue(g *gathering) {
	if g.timer != nil {
		g.timer.Stop()
	}
	if !g.isDue {
		// A score waits for its slowest hospital. That one's report must not also wait behind what the others have sent for later tallies.
		place := slices.IndexFunc(c.due, func(other *gathering) bool { return other.tally > g.tally })
		if place < 0 {
			place = len(c.due)
		}
		g.isDue, c.due = true, slices.Insert(c.due, place, g)
		wait.Nudge(c.wake)
	}
}

// take returns the next batch, which is empty if nothing is due.
func (c *batchVerifier) take() (batch []*check) {
	small, _, atOnce := c.limits()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.underWay >= atOnce {
		return nil // the end of one of those wakes a worker
	}
	for len(c.due) > 0 && len(batch) < small {
		g := c.due[0]
		n := min(len(g.checks), maxBatch-len(batch))
		batch = append(batch, g.checks[:n]...)
		g.checks, c.due = slices.Delete(g.checks, 0, n), slices.Delete(c.due, 0, 1)
		if len(g.checks) > 0 {
			c.due = append(c.due, g) // so that reports sent again without end hold up no other tally
		} else {
			delete(c.byTally, g.tally)
		}
	}
	if len(c.due) > 0 {
		wait.Nudge(c.wake)
	}
	c.underWay += min(len(batch), 1)
	return batch
}

// finished follows each batch that was taken, unless that was empty.
func (c *batchVerifier) finished() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.underWay--
	if len(c.due) > 0 {
		wait.Nudge(c.wake)
	}
}

func (c *batchVerifier) run(ctx context.Context) {
	var workers sync.WaitGroup
	for range c.cores {
		workers.Go(func() {
			yield()
			for wait.On(ctx, c.wake) {
				c.turns <- struct{}{}
				if batch := c.take(); len(batch) > 0 {
					began, used := time.Now(), cputime.Thread()
					c.verify(batch)
					c.load.checked(len(batch), cputime.Thread()-used, time.Since(began))
					c.finished()
				}
				<-c.turns
			}
		})
	}
	workers.Wait()
}

func verifyRows(batch []*check) {
	defer steps.Time("check_batch")()
	byKey := map[*tally.Key][]*check{}
	for _, job := range batch {
		byKey[job.key] = append(byKey[job.key], job)
	}
	for key, jobs := range byKey {
		sent := make([]tally.SentReport, len(jobs))
		for i, job := range jobs {
			sent[i] = job.sent
		}
		reports, errs := key.CheckReports(sent)
		for i, job := range jobs {
			job.report = reports[i]
			if errs[i] != nil {
				job.err = falseProof{errs[i]}
			}
			close(job.done)
		}
	}
}

// yield gives the calling goroutine a thread of its own, which makes way for the others.
//
// Reports come in bursts that fill every core. Go has no priorities, so each step of a vote would wait
// its turn behind them; blocks would then be slower, and each would set off a larger burst.
func yield() {
	runtime.LockOSThread() // for good, so the thread ends with the goroutine
	const lower = 8
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid()); err == nil {
		// The kernel gives 20 less the nice value. If this is refused, the member is only slower.
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 20-priority+lower)
	}
}
