// Package floor times this project's own evaluator on one thread, with no sandbox, counting or cryptography.
//
// Stock ONNX Runtime is many times slower on trees than it is, so a cost that is quoted against the
// runtime alone flatters us. The benchmark quotes it against the faster of the two too.
package floor

import (
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
)

const batchRecords = 1024

// never is the time of an evaluator that cannot run a model.
const never = time.Duration(math.MaxInt64)

// Time returns the processor time that our evaluator of integer models takes over the records, in which every feature
// has so many decimals. It is endless if integer is nil.
func Time(integer *intmodel.Model, decimals int, sets []*records.Set) time.Duration {
	if integer == nil {
		return never
	}
	return timeInteger(integer, decimals, sets)
}

// timeInteger returns the processor time of an integer model. Rounding the features to their decimals is left out, since a hospital does that once.
func timeInteger(m *intmodel.Model, decimals int, sets []*records.Set) time.Duration {
	evaluator, width, scale := m.Evaluator(), len(m.Features), math.Pow10(decimals)
	integers, outcomes := make([]int32, batchRecords*width), make([]uint16, batchRecords*len(m.Heads))
	return overBatches(sets, func(batch []float32) func() {
		for i, value := range batch {
			integers[i] = int32(math.RoundToEven(float64(value) * scale))
		}
		return func() { evaluator.Outcomes(integers[:len(batch)], outcomes[:len(batch)/width*len(m.Heads)]) }
	})
}

// overBatches prepares each batch of features, and times only what prepare returns.
func overBatches(sets []*records.Set, prepare func(batch []float32) (evaluate func())) (total time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, set := range sets {
		for batch := range slices.Chunk(set.Features, batchRecords*len(set.Schema.Features)) {
			evaluate := prepare(batch)
			began := cputime.Thread()
			evaluate()
			total += cputime.Thread() - began
		}
	}
	return total
}
