package tallies

// Notes returns how many reports the worker keeps notes on.
func (w *Worker) Notes() (notes int) {
	w.tallyStates.mu.Lock()
	defer w.tallyStates.mu.Unlock()
	for _, d := range w.tallyStates.all {
		d.mu.Lock()
		stored, _ := d.stored.Get()
		notes += max(len(d.reports), len(d.seats), len(d.grouped), len(stored.GetCohort()))
		d.mu.Unlock()
	}
	return notes
}
