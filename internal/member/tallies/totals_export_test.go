package tallies

import "github.com/tallyboard/tallyboard/internal/host/fair"

// MakeEveryTallyWide has each sum take the whole room, and all take one line of turns. Call it before the worker runs.
func (w *Worker) MakeEveryTallyWide() {
	w.totals.room, w.totals.narrow = fair.Memory.Room(1), w.totals.wide
}

// GiveUpTotals drops every running total, as a full capacity would.
func (w *Worker) GiveUpTotals() {
	w.tallyStates.mu.Lock()
	defer w.tallyStates.mu.Unlock()
	for _, d := range w.tallyStates.all {
		d.giveUpTotal()
	}
}

// FetchesAreFull reports whether another fetch of a sealed report would have to wait.
func (w *Worker) FetchesAreFull() bool {
	if !w.fetching.TryAcquire(1) {
		return true
	}
	w.fetching.Release(1)
	return false
}

// HasSummed reports whether a tally's running total has any report.
func (w *Worker) HasSummed(number uint64) bool {
	d := w.tallyStates.find(number)
	if d == nil {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.accumulated) > 0
}

// NoteSending has a hospital count as sending from now on.
func (w *Worker) NoteSending(hospital string) { w.senders.begin(hospital) }
