// Package model decides whether an ONNX file may run on hospitals' records, and
// how its outputs become predictions.
//
// Members call [Admit] before a submission is saved, and hospitals call it again
// before they run anything. The verdict, its wording and the cost depend only on
// the file and the [Task], so all of them agree. A hospital then
//
//  1. loads [Model.Runnable], never the submitted file, into ONNX Runtime,
//  2. feeds it batches of [Model.Batch] records, and
//  3. passes each batch's outputs to [Outputs.Predict].
//
// Admission works out the type and shape of every tensor, with the number of
// records as the one unknown, and keeps this invariant: a tensor either does not
// depend on the records at all, or has exactly one axis that runs over them,
// and its i-th slice along that axis depends on the i-th record alone.
package model

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/ensemble"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The limits of a task that sets none.
const (
	DefaultMaxBytes = 16 << 20
	DefaultMaxCost  = 150_000 // about 75 s for 500,000 records on one core
)

// A Task is what a challenge asks of a model.
type Task struct {
	Shape    []int  // of one record: [features] or [channels, height, width]
	Classes  int    // at least two, numbered from zero
	MaxBytes int    // of the file; zero means DefaultMaxBytes
	MaxCost  uint64 // for one record, as in Model.Cost; zero means DefaultMaxCost
}

// TaskOf returns what a challenge asks of a model.
func TaskOf(spec *wire.ChallengeSpec) Task {
	task := Task{Classes: len(spec.Classes), MaxBytes: int(spec.MaxModelBytes), MaxCost: spec.MaxModelCost}
	for _, side := range spec.Shape {
		task.Shape = append(task.Shape, int(side))
	}
	if len(task.Shape) == 0 {
		task.Shape = []int{len(spec.Features)}
	}
	return task
}

// A Model has passed admission. It is safe for concurrent use.
type Model struct {
	// Cost estimates the nanoseconds that ONNX Runtime spends on one record, on one
	// core. It is what a task limits, since a hospital may have to pay it in full.
	Cost uint64
	// UsualCost is what a hospital can expect to pay, which is less for trees.
	UsualCost uint64
	// Uneven means that the time may depend much on what the records hold, as it does for trees.
	Uneven bool
	// Batch is how many records to run together. The costs assume it.
	Batch int
	// The input has the shape [N, Shape...], and is FLOAT or DOUBLE.
	Shape     []int // the task's
	InputName string
	InputType onnx.DataType
	Outputs   Outputs
	// Nodes and Constants are the graph of [Model.Runnable], in order. The caller must not change them.
	Nodes     []Node
	Constants []*onnx.Tensor

	usage    usage
	values   map[string]value
	runnable []byte // encoded, since a parsed forest takes four times the memory
}

// A Node is one step of an admitted model. One that holds an ensemble has that in place of its attributes.
type Node struct {
	*onnx.Node
	Ensemble *ensemble.Ensemble
}

// Admit checks a submitted file. Its errors are written for the team that made
// the model. It takes time and memory in proportion to the size of the file.
func Admit(file []byte, task Task) (*Model, error) {
	record, err := task.record()
	if err != nil {
		return nil, err
	}
	if limit := cmp.Or(task.MaxBytes, DefaultMaxBytes); len(file) > limit {
		return nil, fmt.Errorf("the model is too large: it has %d bytes and the limit is %d; use fewer or smaller trees or layers", len(file), limit)
	}
	source, err := parse(file)
	if err != nil {
		return nil, err
	}
	g, err := infer(source, record)
	if err != nil {
		return nil, err
	}
	outputs, err := g.addOutputs(source.Graph.Output, task.Classes)
	if err != nil {
		return nil, err
	}
	if err := g.usage.check(cmp.Or(task.MaxCost, DefaultMaxCost)); err != nil {
		return nil, err
	}
	input := g.runnable.Input[0]
	return &Model{
		Cost:      g.usage.cost(),
		UsualCost: g.usage.usualCost(),
		Uneven:    g.usage.unevenWork > maxSteadyWork || g.usage.ensembles > 0,
		Batch:     int(g.usage.batch()),
		Shape:     slices.Clone(task.Shape),
		InputName: input.Name,
		InputType: input.Type.TensorType.ElemType,
		Outputs:   outputs,
		Nodes:     g.nodes,
		Constants: g.runnable.Initializer,
		usage:     g.usage,
		values:    g.values,
		runnable:  g.model().Bytes(),
	}, nil
}

// Runnable returns the file to hand to ONNX Runtime. It holds only what
// admission understood, and its outputs are as m.Outputs describes.
// The caller must not change it.
func (m *Model) Runnable() []byte { return m.runnable }

// TensorShape returns the shape of a tensor in [Model.Runnable], with -1 for the number of records.
// The caller must not change it.
func (m *Model) TensorShape(name string) []int64 { return m.values[name].shape }

// TensorType returns the type of a tensor's elements.
func (m *Model) TensorType(name string) onnx.DataType { return m.values[name].elem }

// HasTrees reports whether the model has a tree ensemble.
func (m *Model) HasTrees() bool { return m.usage.ensembles > 0 }

// Memory bounds the bytes that the runtime needs to load the model and run a
// batch of so many records, beyond what it needs for an empty model.
func (m *Model) Memory(records int) uint64 {
	return uint64(m.usage.fixedBytes + product(m.usage.recordBytes, int64(records)))
}

// record returns the shape of the model's input.
func (t Task) record() (shape, error) {
	s := shape{batch}
	for _, size := range t.Shape {
		s = append(s, int64(size))
	}
	if len(t.Shape) == 0 || slices.Min(t.Shape) < 1 || s.check() != nil || t.Classes < 2 {
		return nil, fmt.Errorf("no model can have records of shape %v and %d classes; check the challenge", t.Shape, t.Classes)
	}
	return s, nil
}
