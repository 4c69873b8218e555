package sandbox

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

const (
	// Memory that a child may use whatever its model: for the allocators' slack,
	// and for each thread's stack and heap. It is a ceiling, and is not reserved.
	spareBytes  = 256 << 20
	threadBytes = 64 << 20
)

// A job is all that a child is told.
type job struct {
	Model     []byte `json:"-"` // sent in a frame of its own
	InputName string
	InputType onnx.DataType
	Shape     []int // of one record
	Outputs   model.Outputs
	Trees     bool // the model has a tree ensemble

	Records int
	// Batch depends on the model alone, and threads take whole batches. The
	// runtime rounds differently for batches of different sizes, so this is what
	// keeps predictions the same on any number of cores.
	Batch   int
	Threads int

	// least is the processor time that predicting is padded to. It is sent with the records.
	least time.Duration

	memoryBytes uint64 // how far the child may grow
	// patience is how long a child of low priority may starve before it is given up. With 0, it is the pool's timeout.
	patience time.Duration
}

func newJob(m *model.Model, features *Features, cores int) (*job, error) {
	j := jobFor(m, features.Len(), cores)
	if j.width() != features.width {
		return nil, fmt.Errorf("the model takes %d features, but the records have %d", j.width(), features.width)
	}
	if j.Outputs.Classes >= failedClass {
		return nil, fmt.Errorf("%d classes are too many", j.Outputs.Classes)
	}
	return j, nil
}

func jobFor(m *model.Model, records, cores int) *job {
	j := &job{
		Model: m.Runnable(), InputName: m.InputName, InputType: m.InputType, Shape: m.Shape, Outputs: m.Outputs,
		Trees: m.HasTrees(), Records: records, Batch: m.Batch,
	}
	j.Threads = max(1, min(cores, j.batches()))
	// The runtime's arena grows by doubling, so it may hold twice what it needs.
	threads := uint64(j.Threads)
	j.memoryBytes = spareBytes + threads*(threadBytes+2*m.Memory(j.Batch)) + uint64(j.replyBytes())
	return j
}

func (j *job) outputNames() []string {
	return slices.DeleteFunc([]string{j.Outputs.Label, j.Outputs.Scores}, func(name string) bool { return name == "" })
}

func (j *job) replyBytes() int { return j.Records * predictionBytes(j.Outputs.Classes) }

func (j *job) batches() int { return (j.Records + j.Batch - 1) / j.Batch }

// width returns the number of features in a record.
func (j *job) width() int {
	width := 1
	for _, size := range j.Shape {
		width *= size
	}
	return width
}
