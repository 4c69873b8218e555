package tallies

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
)

const (
	// A report costs a third less in a batch of four than alone, and little less again in
	// a larger one. The wait is long enough to gather a few when scores come one by one.
	maxBatch    = 32
	batchLinger = 35 * time.Millisecond
)

// batchVerifier verifies reports' proofs in batches, on every core, away from consensus.
type batchVerifier struct {
	queue  chan *check
	load   *load
	cores  int
	verify func(batch []*check) // gives each its verdict
}

// A check is of a report's row proof, or of that and its proof of inference together.
type check struct {
	key       *tally.Key
	sent      tally.SentReport
	inference *proving.Sent
	linger    time.Duration // how long it can wait for others, if that is more than batchLinger
	last      bool          // its tally waits for no other, so it waits for none either
	done      chan struct{}

	report *tally.Report
	err    error
}

// falseProof is the batch verifier's verdict on a bad report, as opposed to a failure to check it.
type falseProof struct{ error }

func newBatchVerifier(load *load, cores int, verify func([]*check)) *batchVerifier {
	return &batchVerifier{queue: make(chan *check), load: load, cores: cores, verify: verify}
}

func (c *batchVerifier) check(ctx context.Context, job *check) (*tally.Report, error) {
	job.done = make(chan struct{})
	select {
	case c.queue <- job:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case <-job.done:
		return job.report, job.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *batchVerifier) run(ctx context.Context) {
	var (
		workers   sync.WaitGroup
		gathering sync.Mutex // one batch fills at a time, and grows for as long as all workers are busy
	)
	for range c.cores {
		workers.Go(func() {
			yield()
			for {
				gathering.Lock()
				batch := c.gather(ctx)
				gathering.Unlock()
				if batch == nil {
					return
				}
				began, used := time.Now(), cputime.Thread()
				c.verify(batch)
				c.load.checked(cputime.Thread()-used, time.Since(began))
			}
		})
	}
	workers.Wait()
}

func (c *batchVerifier) gather(ctx context.Context) (batch []*check) {
	var (
		due    time.Time
		linger <-chan time.Time
	)
	for len(batch) < maxBatch {
		job := c.take(ctx, linger)
		if job == nil {
			break
		}
		slack, _ := c.load.slack()
		wait := max(batchLinger, job.linger, slack/4)
		if job.last {
			wait = slack / 4
		}
		batch = append(batch, job)
		if linger == nil || wait < time.Until(due) {
			due, linger = time.Now().Add(wait), time.After(wait)
		}
	}
	return batch
}

// take returns the next check, or nil if none comes before the batch is due or ctx ends.
func (c *batchVerifier) take(ctx context.Context, due <-chan time.Time) (job *check) {
	select {
	case job = <-c.queue:
		return job
	default:
	}
	select {
	case job = <-c.queue:
	case <-due:
	case <-ctx.Done():
	}
	return job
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
