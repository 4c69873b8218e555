package worker

import (
	"context"
	"errors"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// A Loan is the node's part in a job that another machine computes. The node still draws the noise and encrypts, so no other
// machine can leave the noise out, or choose the ciphertexts' randomness. It is safe for concurrent use.
type Loan struct {
	worker *Worker
	seed   [32]byte

	mu  sync.Mutex
	job Job
}

// Lend returns a loan.
func (w *Worker) Lend(job Job) *Loan { return &Loan{worker: w, seed: w.newTask(job).seed, job: job} }

// Job returns the job as it stands. One that began on an announcement has its owed coordinator and form once it has been given its seed.
func (l *Loan) Job() Job {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.job
}

// Seed waits until the ledger asks for the report, and returns the seed of just those ciphertexts that a proof of inference covers.
// With that of the rest, the other machine could test guesses at the noise and at who has withdrawn.
func (l *Loan) Seed(ctx context.Context) ([32]byte, error) {
	_, err := l.owedTask(ctx)
	return tallyprover.SeedApart(l.seed), err
}

func (l *Loan) owedTask(ctx context.Context) (*task, error) {
	t := l.worker.newTask(l.Job())
	if err := t.awaitSaved(ctx); err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.job.Coordinator, l.job.Form, t.seed = t.coordinator, t.form, l.seed
	return t, nil
}

// Deliver makes the report of what the other machine has computed, and returns as [KeyHolder.Deliver] does.
func (l *Loan) Deliver(ctx context.Context, draft *Draft) error {
	t, err := l.owedTask(ctx)
	if err != nil {
		return err
	}
	_, outbox, err := t.enterOutbox(ctx)
	if err != nil {
		return err
	}
	defer outbox.Release()
	t.place.Leave() // until now that has bounded the drafts that wait here
	return t.handOver(ctx, draft)
}

// A Lender is the [Coordinator] of a job on another machine than the node's.
type Lender interface {
	Coordinator
	// Seed is [Loan.Seed]. It also returns the form of the report.
	Seed(ctx context.Context) (form.Form, [32]byte, error)
	// HandBack ends the job here.
	HandBack(*Draft) error
}

// Attempt computes a job whose coordinator is a [Lender]. It gives up at the first trouble: only the node can tell
// a model's fault from one machine's, by trying the model itself.
func (w *Worker) Attempt(ctx context.Context, job Job) error {
	for t := w.newTask(job); ; {
		err := t.score(ctx, t.queue())
		if ctx.Err() != nil || (!errors.Is(err, schedule.ErrChangedTier) && !errors.Is(err, sandbox.ErrStarved)) {
			return err
		}
		t.startOver(err)
	}
}
