package worker

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
)

// This file makes a report of what a task has computed. Nothing before it knows which patients have withdrawn.

// handOver delivers a draft's report, or on another machine leaves that to the node.
func (t *task) handOver(ctx context.Context, draft *Draft) error {
	if lender, isLent := t.coordinator.(Lender); isLent {
		return lender.HandBack(draft)
	}
	return t.deliver(ctx, func(withdrawn []int) (*Report, error) { return t.encrypt(draft, withdrawn) })
}

// deliver finishes a report without the patients who have withdrawn, and does so again if another withdraws before any of it is sent.
// A report that members may have seen spends the seed: they would otherwise tell from the next one's ciphertexts whether its counts had changed.
// A proof of inference is bound to the seed, so that takes a new attempt.
func (t *task) deliver(ctx context.Context, finish func(withdrawn []int) (*Report, error)) error {
	for {
		report, err := t.finishInTurn(ctx, finish)
		if err == nil {
			err = t.coordinator.(KeyHolder).Deliver(ctx, report)
		}
		if errors.Is(err, ErrWithdrawal) {
			continue
		}
		rand.Read(t.seed[:])
		if !errors.Is(err, ErrLineDown) || t.form.Tally.Proof != nil {
			return err
		}
	}
}

func (t *task) finishInTurn(ctx context.Context, finish func(withdrawn []int) (*Report, error)) (*Report, error) {
	defer steps.Time("prove")()
	turn := t.worker.scheduler.QueueToProve(t.turn)
	defer turn.Release()
	if _, err := turn.Wait(ctx); err != nil {
		return nil, err
	}
	return finish(t.coordinator.(KeyHolder).Withdrawn())
}

// encrypt encrypts the true counts and then their noise, and makes their row proof.
// That takes the same time whatever the counts are, so it needs no time slot.
func (t *task) encrypt(draft *Draft, withdrawn []int) (*Report, error) {
	counts, err := t.set.Without(&t.form, draft.Results, withdrawn, false)
	if err != nil {
		return nil, err
	}
	noise := t.coordinator.(KeyHolder).Noise(counts)
	t.alterNoise(noise)
	encrypted, err := t.set.Encrypt(&t.form, t.form.Plaintext(counts, noise), t.seed)
	note := t.set.SealNote(&t.form, recordset.Note{Seed: t.seed, Withdrawn: withdrawn})
	report := &Report{Encrypted: encrypted, Inference: draft.Inference, Coin: draft.Coin, Note: note, Withdrawn: withdrawn}
	if t.recalled != nil {
		report.Outcomes = t.recalled.commitments
	}
	if t.form.Tally.Proof != nil { // such a draft makes no further report, and its results can be ten times that one's size
		report.Leaving = func() { draft.Results = nil }
	}
	return report, err
}

func (t *task) alterNoise(noise []uint64) {
	if change := t.worker.hooks.Noise; change != nil {
		change(&t.form, noise)
	}
}
