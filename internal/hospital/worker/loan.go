package worker

import (
	"context"
	"errors"
	"sync"

	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/ledger"
)

// A Loan is the node's part in a job that another machine computes. The node still draws the noise and encrypts, so no other
// machine can leave the noise out, or choose the ciphertexts' randomness. It is safe for concurrent use.
type Loan struct {
	worker *Worker

	mu     sync.Mutex
	job    Job
	outbox *schedule.Permit
}

// Lend returns a loan, which must be closed.
func (w *Worker) Lend(job Job) *Loan { return &Loan{worker: w, job: job} }

// Job returns the job as it stands. One that began on an announcement has its owed coordinator and form once it has been encrypted.
func (l *Loan) Job() Job {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.job
}

// Encrypt waits until the ledger asks for the report, and returns that without its proof of inference.
func (l *Loan) Encrypt(ctx context.Context, counts []uint64) (*Report, error) {
	l.Close()
	t := l.worker.newTask(l.Job())
	if err := t.awaitSaved(ctx); err != nil {
		return nil, err
	}
	_, outbox, err := t.enterOutbox(ctx)
	l.mu.Lock()
	l.job.Coordinator, l.job.Form, l.outbox = t.coordinator, t.form, outbox
	l.mu.Unlock()
	if err != nil {
		return nil, err
	}
	return t.encrypt(ctx, counts)
}

// Close gives back the report's room in the outbox.
func (l *Loan) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.outbox != nil {
		l.outbox.Release()
	}
}

// A Lender is the [Coordinator] of a job on another machine than the node's.
type Lender interface {
	Coordinator
	// Encrypt is [Loan.Encrypt]. It also returns the form of the report.
	Encrypt(ctx context.Context, counts []uint64) (ledger.Form, *Report, error)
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
