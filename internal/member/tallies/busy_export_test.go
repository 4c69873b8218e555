package tallies

import (
	"context"
	"time"
)

// MakeBusy puts a worker in the state that a rush of proofs of inference does.
func (w *Worker) MakeBusy() { w.load.checked(1, 24*time.Hour, 24*time.Hour, 0) }

// PutInDebt charges a hospital for so many false proofs that it is turned away for an hour.
func (w *Worker) PutInDebt(key []byte) {
	for range 720 {
		w.limits.badInferences.Charge(string(key))
	}
}

// RunRowVerifier is RunVerifiers for a member that never finds a core for proofs of inference.
func (w *Worker) RunRowVerifier(ctx context.Context) { w.batchVerifier.run(ctx) }

// WaitingInferences returns how many proofs of inference wait for a core.
func (w *Worker) WaitingInferences() (n int) {
	c := w.inference.batchVerifier
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, g := range c.byTally {
		n += len(g.checks)
	}
	return n
}

// HasVouchedForAReport goes by what the worker sent, since the ledger keeps no vouch that comes after the seal.
func (w *Worker) HasVouchedForAReport(number uint64) bool {
	d := w.tallyStates.find(number)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, held := range d.reports {
		if held.batchHandle != nil {
			return true
		}
	}
	return false
}

// CheckDueInferences verifies one batch of proofs of inference, and reports whether any was due.
func (w *Worker) CheckDueInferences() bool {
	batch := w.inference.batchVerifier.take()
	if len(batch) > 0 {
		w.inference.batchVerifier.verify(batch)
	}
	return len(batch) > 0
}

// Starve puts a worker in the state that a standing queue of checks does, for good.
func (w *Worker) Starve() {
	w.load.mu.Lock()
	defer w.load.mu.Unlock()
	w.load.lack, w.load.lackAt = greatestLack, time.Now().Add(time.Minute)
}

// ReserveRank is reserveRank.
func (w *Worker) ReserveRank(number uint64) int { return w.reserveRank(number) }
