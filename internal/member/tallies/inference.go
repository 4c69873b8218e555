package tallies

import (
	"context"
	"errors"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/wait"
)

// inferenceLinger is how long a proof of inference waits for others, while its score waits for other
// hospitals anyway. Most of the cost of checking one is shared by its batch.
const inferenceLinger = time.Second

// inference is what a member keeps in order to check proofs of inference. All of it can be had again.
type inference struct {
	// A batch verifier of their own keeps these proofs from holding up other reports.
	batchVerifier *batchVerifier
	columns       *proving.Verified
	models        *lru.Cache[string, *proving.Model] // by tally id
}

func newInference(consortium []byte, load *load, cores int) *inference {
	models, _ := lru.New[string, *proving.Model](128) // it refuses only a size below 1
	return &inference{newBatchVerifier(load, cores, verifyInference), proving.NewVerified(consortium), models}
}

// checkReport checks every proof that is due on a report. Only a [falseProof] is the hospital's fault.
func (w *Worker) checkReport(ctx context.Context, a *arrival) (*tally.Report, error) {
	defer steps.Time("check_report")()
	report, err := w.batchVerifier.check(ctx, &check{key: a.form.Key, sent: a.sent})
	if err != nil || a.form.Tally.Proof == nil {
		return report, err
	}
	sent := &proving.Sent{Form: a.form, Row: a.sent, Inference: a.inference}
	if sent.Model, err = w.provedModel(ctx, a); err != nil {
		return nil, err
	}
	if sent.Columns, err = w.columnsOf(ctx, a.form); err != nil {
		return nil, err
	}
	job := &check{inference: sent}
	if d := w.tallyStates.find(a.form.Tally.Number); a.form.Tally.Seal == nil && d != nil && d.awaitsMore() {
		job.linger = inferenceLinger
	}
	if _, err = w.inference.batchVerifier.check(ctx, job); err != nil {
		return nil, err
	}
	return report, nil
}

// awaitsMore reports whether some seat has sent nothing yet.
func (d *tallyState) awaitsMore() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.seats) < len(d.panel)
}

// provedModel returns the integer model of a report's tally, which this member makes from the file itself.
func (w *Worker) provedModel(ctx context.Context, a *arrival) (*proving.Model, error) {
	t := a.form.Tally
	if model, ok := w.inference.models.Get(string(t.Id)); ok {
		return model, nil
	}
	return wait.Shared(ctx, &w.making, "model "+string(t.Id), func() (*proving.Model, error) {
		file, err := w.Blobs.ModelOf(w.life, t)
		if err != nil {
			return nil, err
		}
		model, err := proving.ModelOf(a.form.Spec, t, file)
		if err == nil {
			w.inference.models.Add(string(t.Id), model)
		}
		return model, err
	})
}

func verifyInference(batch []*check) {
	defer steps.Time("check_inference")()
	sent := make([]proving.Sent, len(batch))
	for i, job := range batch {
		sent[i] = *job.inference
	}
	for i, err := range proving.Check(sent) {
		if batch[i].err = err; errors.Is(err, proving.ErrFalse) {
			batch[i].err = falseProof{err}
		}
		close(batch[i].done)
	}
}
