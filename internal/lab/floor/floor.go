// Package floor times this project's own evaluators on one thread, with no sandbox, counting or cryptography.
//
// Stock ONNX Runtime is many times slower on trees than they are, so a cost that is quoted against the
// runtime alone flatters us. The benchmark quotes it against the fastest of them all too.
package floor

import (
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/native"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
)

const batchRecords = 1024

// never is the time of an evaluator that cannot run a model.
const never = time.Duration(math.MaxInt64)

// Time returns the least processor time that any of our evaluators takes over the records, which is endless if none can
// run the model. integer may be nil. Otherwise every feature has so many decimals.
func Time(file []byte, integer *intmodel.Model, decimals int, sets []*records.Set) time.Duration {
	least := timeNative(file, sets)
	if integer != nil {
		least = min(least, timeInteger(integer, decimals, sets))
	}
	return least
}

// timeNative returns the processor time that package native takes over the records, if it can compile the model.
func timeNative(file []byte, sets []*records.Set) time.Duration {
	schema := sets[0].Schema
	width := len(schema.Features)
	admitted, err := model.Admit(file, model.Task{Shape: []int{width}, Heads: model.Classifier(len(schema.Targets[0].Classes)), MaxBytes: len(file), MaxCost: math.MaxInt64})
	if err != nil {
		return never
	}
	program, err := native.Compile(admitted)
	if err != nil {
		return never
	}
	evaluator, labels, scores := program.Evaluator(), make([]int64, batchRecords), make([]float64, batchRecords*admitted.Outputs.Width)
	return overBatches(sets, func(batch []float32) func() {
		return func() { evaluator.Run(batch, labels, scores) }
	})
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
