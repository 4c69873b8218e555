package tallies

import "time"

// MakeBusy puts a worker in the state that a rush of proofs of inference does.
func (w *Worker) MakeBusy() { w.load.checked(24*time.Hour, 24*time.Hour) }

// PutInDebt charges a hospital for so many false proofs that it is turned away for an hour.
func (w *Worker) PutInDebt(key []byte) {
	for range 720 {
		w.limits.badInferences.Charge(string(key))
	}
}
