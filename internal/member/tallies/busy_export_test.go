//go:build unported

package tallies

import "time"

// MakeBusy puts a worker in the state that a rush of proofs of inference does.
func (w *Worker) MakeBusy() { w.inference.busyness.add(24 * time.Hour) }
