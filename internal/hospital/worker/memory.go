package worker

import (
	"context"
	"runtime/debug"

	"github.com/tallyboard/tallyboard/internal/eval/proving/admission"
	"github.com/tallyboard/tallyboard/internal/hospital/prover"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/schedule"
)

const (
	// A model that takes no more than lightBytes is not counted, and so never waits for a heavy one.
	lightBytes  = 48 << 20
	returnBytes = 128 << 20
	// largeCircuitBytes is the least that a circuit which is not small counts as.
	largeCircuitBytes = schedule.DefaultHeavyMiB << 20
)

// reserve waits until a heavy model has its memory, in place of what the attempt had. Nothing is ever ended to make room.
// An ordinary task does not wait: it begins again in the long tier, where it keeps no light model from its turn.
//
// A large run, and one that has overrun, can last for hours. Each of those tiers has one place, apart from this memory,
// or the hospital would be absent from its other challenges for as long.
func (t *task) reserve(ctx context.Context, bytes int) error {
	t.returnGarbage()
	t.lastNeed = bytes
	switch {
	case bytes <= lightBytes || t.tier >= schedule.Large:
		t.releaseMemory()
		return nil
	case t.memory == nil:
		t.memory = t.worker.scheduler.Heavy.Queue(t.turn.Due, bytes, bytes)
	default:
		t.memory.Requeue(bytes, bytes)
	}
	if !t.memory.IsAdmitted() && t.moveTo(schedule.Long) {
		return schedule.ErrChangedTier
	}
	_, err := t.memory.Wait(ctx)
	return err
}

func (t *task) releaseMemory() {
	if t.memory != nil {
		t.memory.Release()
		t.memory = nil
	}
}

// leaveRoom gives back all that an attempt holds for its model. It may be called again.
func (t *task) leaveRoom() {
	if t.proof != nil {
		t.proof.Close()
	}
	if own, memory := t.ownProver, t.memory; own != nil {
		t.memory = nil
		finish := (*prover.Process).Close
		if t.hasProved && t.proof.Bytes <= largeCircuitBytes { // a wider circuit leaves larger tables
			finish = t.worker.spare.Keep
		}
		go func() { // the report need not wait for the prover's end
			finish(own)
			if memory != nil {
				memory.Release()
			}
		}()
	}
	t.proof, t.ownProver, t.hasProved = nil, nil, false
	t.returnGarbage()
	t.releaseMemory()
	t.room.Release()
}

// returnGarbage gives back to the system what the last step left, if that may be much.
func (t *task) returnGarbage() {
	if t.lastNeed >= returnBytes && t.form.Tally.Proof == nil {
		debug.FreeOSMemory()
	}
	t.lastNeed = 0
}

// toAdmit returns the memory for admitting a file.
func (t *task) toAdmit(file []byte) int {
	if t.largeCircuit {
		return largeCircuitBytes
	}
	if t.form.Tally.Proof == nil { // this process and a child each have the file, and the runnable one
		return 4*len(file) + admission.Bytes(file)
	}
	return len(file) + admission.Bytes(file)
}

// toCompute returns that for a model's run or proof. Ordinary runs share the cores, so each counts as having one.
func (t *task) toCompute(m recordset.Subject) int {
	switch {
	case t.largeCircuit:
		return max(largeCircuitBytes, t.proof.Bytes+t.set.PredictionsBytes())
	case t.proof != nil:
		return t.set.PredictionsBytes()
	case m.Second != nil:
		runs := m.Runs()
		return max(t.toCompute(runs[0])+len(m.Second.Runnable()), t.toCompute(runs[1])+len(m.Sandboxed.Runnable())+t.set.PredictionsBytes())
	}
	threads := 1
	if t.tier != schedule.Ordinary {
		plan := t.worker.pool.Plan(m.Sandboxed)
		threads = min(t.worker.scheduler.Cores.Capacity, plan.MostCores, schedule.CeilDiv(t.set.Records.Len(), plan.Batch))
	}
	return m.Sandboxed.Resident(threads) + threads*t.set.Records.NewJudge().Bytes() + t.set.PredictionsBytes()
}
