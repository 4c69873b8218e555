package tallies

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
	"github.com/tallyboard/tallyboard/internal/host/lists"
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
//
// Its threads have the usual priority. With a lower one, whatever goes by time would take a full machine from the only work
// that ends the wait, and the collector would stop the whole member until the kernel had let each of them run.
type batchVerifier struct {
	load   *load
	cores  int
	turns  chan struct{}        // a token for each batch under way; see [batchVerifier.shareCores]
	verify func(batch []*check) // gives each its verdict
	wake   chan struct{}        // nudged while a gathering is due

	mu       sync.Mutex
	byTally  map[uint64]*gathering
	due      []*gathering // the oldest tally first: see [batchVerifier.take]
	dueSince time.Time    // when that was last empty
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
	isOwed    bool            // a score waits for it, and so there are only so many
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

// shareCores has two verifiers take turns on one's cores. Their threads together would otherwise
// hold all of Go's processors, and the rest of the member would stand still. Call it before either runs.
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

// limits returns smallBatch and fullBatch. While a member is starved no core is idle for a batch's sake,
// so it then takes batches of maxBatch, which cost less for each report.
func (c *batchVerifier) limits() (small, full int) {
	if c.load.isStarved() {
		return maxBatch, maxBatch
	}
	return smallBatch, fullBatch
}

// join adds a check to its tally's gathering, which falls due when the least patient of its checks does.
func (c *batchVerifier) join(job *check) *gathering {
	slack, _ := c.load.slack()
	linger := max(job.linger, slack/4)
	_, full := c.limits()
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
		if len(c.due) == 0 {
			c.dueSince = time.Now()
		}
		g.isDue, c.due = true, slices.Insert(c.due, place, g)
		wait.Nudge(c.wake)
	}
}

// take returns the next batch, which is empty if nothing is due. A tally keeps its place until all that it is owed is checked,
// so that scores end one after another. It then goes last, so that reports sent again without end hold up no other.
func (c *batchVerifier) take() (batch []*check) {
	small, _ := c.limits()
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.due) > 0 && len(batch) < small {
		g := c.due[0]
		n := min(len(g.checks), maxBatch-len(batch))
		batch = append(batch, g.checks[:n]...)
		g.checks = slices.Delete(g.checks, 0, n)
		switch {
		case len(g.checks) == 0:
			c.due = slices.Delete(c.due, 0, 1)
			delete(c.byTally, g.tally)
		case !slices.ContainsFunc(g.checks, func(job *check) bool { return job.isOwed }):
			c.due = append(slices.Delete(c.due, 0, 1), g)
		}
	}
	if len(c.due) > 0 {
		wait.Nudge(c.wake)
	}
	return batch
}

// backlog returns for how long some check or other has been waiting for a core.
func (c *batchVerifier) backlog() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.due) == 0 {
		return 0
	}
	return time.Since(c.dueSince)
}

func (c *batchVerifier) run(ctx context.Context) {
	var workers sync.WaitGroup
	for range c.cores {
		workers.Go(func() {
			runtime.LockOSThread() // so that the thread's time is that of its checks
			for wait.On(ctx, c.wake) {
				c.turns <- struct{}{}
				if batch := c.take(); len(batch) > 0 {
					began, used := time.Now(), cputime.Thread()
					c.verify(batch)
					c.load.checked(len(batch), cputime.Thread()-used, time.Since(began), c.backlog())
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
		reports, errs := key.CheckReports(lists.Map(jobs, func(job *check) tally.SentReport { return job.sent }))
		for i, job := range jobs {
			job.report = reports[i]
			if errs[i] != nil {
				job.err = falseProof{errs[i]}
			}
			close(job.done)
		}
	}
}
