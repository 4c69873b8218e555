package worker

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// A Job is one report for a worker to make. Its coordinator may be an [EarlyCoordinator].
type Job struct {
	Coordinator Coordinator
	Form        form.Form
	Set         *recordset.Set
	Turn        schedule.Turn
	Place       Place // may be nil
}

// A Place is a job's share of its machine, among several. Either method may be called again.
type Place interface {
	// SetAside says that the job waits in a later tier or for another attempt, and so keeps no core busy.
	SetAside()
	// Leave says that it is computed.
	Leave()
}

func (w *Worker) newTask(job Job) *task {
	t := &task{worker: w, coordinator: job.Coordinator, form: job.Form, set: job.Set, turn: job.Turn, place: job.Place}
	t.turn.Panel = job.Form.Tally.GetPanel()
	rand.Read(t.seed[:])
	return t
}

// Queue gives a job its place in this machine's order of work, at once. The caller must then call run, which keeps trying
// until the report is delivered, the model is given up or ctx ends.
//
// A job whose submission is only announced commits to its results and asks for its coin.
// It draws no noise, encrypts nothing and tries nothing again before the ledger asks for its report.
func (w *Worker) Queue(job Job) (run func(ctx context.Context)) {
	t := w.newTask(job)
	modelMemory, attempt := t.queue(), t.score
	if job.Form.Job != nil {
		attempt = t.train
	}
	if job.Form.Tally.Step != nil {
		attempt = t.step
	}
	return func(ctx context.Context) {
		t.persist(ctx, modelMemory, func(ctx context.Context, modelMemory schedule.Room) error {
			err := attempt(ctx, modelMemory)
			return cmp.Or(t.awaitSaved(ctx), err)
		})
	}
}

// IsLarge reports whether the job belongs in the large tier.
func (j Job) IsLarge() bool { return (&task{form: j.Form}).isLarge() }

// IsClaimed reports whether the ledger remembers that its model has overrun or failed here.
func (j Job) IsClaimed() bool { return (&task{form: j.Form, coordinator: j.Coordinator}).isClaimed() }

// ExpectedWork estimates its time on one core from the ledger alone, which does not have an unproved model's cost.
func (j Job) ExpectedWork() time.Duration {
	const forAny, forEachRecord = 20 * time.Millisecond, time.Microsecond
	return forAny + forEachRecord*time.Duration(j.Set.Records.Len()) + (&task{form: j.Form, set: j.Set}).expectedProof()
}

// Weight returns its [schedule.Weight] on a machine with so many cores.
func (j Job) Weight(cores int) float64 {
	if proof := j.Form.Tally.Proof; proof == nil || time.Duration(proof.Cost) > schedule.LargeCircuit {
		return 1
	}
	return schedule.Weight(j.ExpectedWork(), cores)
}
