// Package native evaluates ordinary models without ONNX Runtime: linear models, dense networks and tree
// ensembles, with the scalers, imputers and encoders that exporters put around them.
//
// [Compile] turns an admitted model into a fixed list of instructions, each of which works on a column
// of numbers, one for each of 256 records. The list has no branch or loop, and the model chooses no
// address outside its own columns and tables. So a model is data here and not a program: it needs no
// sandbox, it cannot fail, and it does the same work whatever the records hold.
//
//  1. Call Compile. If it gives an error, run the model in the sandbox: the model is not at fault.
//  2. Make one [Evaluator] for each thread, and call [Evaluator.Run] for each batch.
//
// The results are those of the pinned runtime on this processor, bit for bit, with denormal numbers read
// and written as zero. That is not always what the ONNX standard says, and Compile declines a graph that
// the runtime is known to rearrange. See journal/2027-01-04-native-models.md and journal/2027-01-04-forests.md.
package native

import (
	"errors"
	"runtime"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/model"
)

// A Program is a compiled model. It is safe for concurrent use.
type Program struct {
	// Cost estimates the nanoseconds for one record on one core, as [model.Model.Cost] does for the runtime.
	Cost uint64
	// Uneven means that some tree does not fit the processor's first cache, so that the time
	// depends a little on which of its nodes the records reach.
	Uneven bool

	instructions []instruction
	columns      int
	constants    map[value]float32
	// These name the columns of a record's features and of the outputs.
	features, label, scores []value
}

var errProcessor = errors.New("the processor lacks AVX2 or FMA")

// Compile takes time and memory in proportion to the model's size. An error says why the runtime must run it.
func Compile(m *model.Model) (*Program, error) {
	if !supported {
		return nil, errProcessor
	}
	c := newCompiler(m)
	label, scores := c.output(m.Outputs.Label), c.output(m.Outputs.Scores)
	if !c.charge(0) {
		return nil, c.err
	}
	p := &Program{Uneven: c.uneven, features: c.features, label: label, scores: scores}
	p.allocate(c.assembler)
	if p.columns > maxColumns {
		return nil, errTooLarge
	}
	return p, nil
}

// An Evaluator is a program with the memory to run it. It is for one goroutine.
type Evaluator struct {
	*Program
	memory memory
}

// Evaluator returns a new one.
func (p *Program) Evaluator() *Evaluator {
	e := &Evaluator{Program: p, memory: memory{columns: make([]column, p.columns)}}
	for v, number := range p.constants {
		for lane := range lanes {
			e.memory.columns[v][lane] = number
		}
	}
	return e
}

// Run fills in the outputs that [model.Outputs] describes, for any number of records.
// An output that the model lacks may be nil.
func (e *Evaluator) Run(features []float32, labels []int64, scores []float64) {
	runtime.LockOSThread() // the treatment of denormal numbers is a setting of the thread
	defer runtime.UnlockOSThread()
	defer restoreDenormals(flushDenormals())

	for block := range slices.Chunk(features, lanes*len(e.features)) {
		records := len(block) / len(e.features)
		readRows(e.memory.columns[:len(e.features)], block)
		for i := range e.instructions {
			step := &e.instructions[i]
			step.run(&e.memory, step.in, step.out)
		}
		labels = writeRows(labels, e.memory.columns, e.label, records)
		scores = writeRows(scores, e.memory.columns, e.scores, records)
	}
}

// readRows puts each feature in its column. Lanes beyond the last record keep old numbers, whose results are not used.
func readRows(columns []column, rows []float32) {
	width, lane := len(columns), 0
	for ; len(rows) >= 4*width; rows, lane = rows[4*width:], lane+4 {
		a, b, c, d := rows[:width], rows[width:][:width], rows[2*width:][:width], rows[3*width:][:width]
		for j := range columns {
			to := (*[4]float32)(columns[j][lane:])
			to[0], to[1], to[2], to[3] = a[j], b[j], c[j], d[j]
		}
	}
	for i, x := range rows {
		columns[i%width][lane+i/width] = x
	}
}

// writeRows writes a row for each record, and returns the rest of rows.
func writeRows[T int64 | float64](rows []T, columns []column, which []value, records int) []T {
	for j, v := range which {
		for lane, x := range columns[v][:records] {
			rows[lane*len(which)+j] = T(x)
		}
	}
	return rows[records*len(which):]
}
