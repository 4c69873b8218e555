package native

import (
	"errors"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"
)

const (
	// lanes is the number of records that go through a program together.
	lanes = 4 * walk.Block
	// strip is how many of them a dense layer takes at a time.
	strip = 32

	// These bound a thread's memory, at 9 MiB, and the work of compiling.
	maxColumns = 1 << 13
	maxValues  = 1 << 16
)

// Costs are in picoseconds for one record. They were fitted to a processor with AVX2 alone.
const (
	perLaneOp   = 100
	perMultiply = 28
	perFeature  = 1000
	perOutput   = 1000
	perExpf     = 6000
	perKey      = 1500
)

var (
	errTooLarge = errors.New("it computes too many numbers for each record")
	errMemory   = errors.New("its program would take too much memory for the size of its file")
)

// A column holds one number for each record. Whole numbers and truth values are float32 too, which is exact for all that
// the compiler lets through. The spare strip at its end spreads neighbouring columns over all the sets of the cache.
type column [lanes + strip]float32

// A value names the result of an instruction. Once a program is allocated it is the number of a column.
type value int32

// memory is what one thread's instructions work in.
type memory struct {
	columns []column
	keys    []walk.Column // for ensembles
	sums    []float32     // likewise
	leaves  walk.Leaves
}

// An instruction computes some values from others.
type instruction struct {
	run     func(m *memory, in, out []value)
	in, out []value
	cost    int64
}

// A laneOp computes each record's result from that record's operands alone. It may ignore the last ones.
type laneOp func(out, a, b, c *column)

// An assembler lists instructions, each of whose results is a new value.
type assembler struct {
	instructions []instruction
	values       int
	constants    map[uint32]value // by their bits
	// room is the bytes that the program may still take. Once it is below 0, instructions are no longer kept.
	room int
}

// These are about the bytes that an instruction takes, apart from its values, and that a value or a weight does.
const instructionBytes, numberBytes = 128, 4

func (a *assembler) newValues(count int) []value {
	made := make([]value, count)
	for i := range made {
		made[i] = value(a.values + i)
	}
	a.values += count
	return made
}

func (a *assembler) emit(run func(*memory, []value, []value), in []value, results int, cost int64) []value {
	out := a.newValues(results)
	a.room -= instructionBytes + numberBytes*(len(in)+results)
	if a.room >= 0 {
		a.instructions = append(a.instructions, instruction{run, slices.Clone(in), slices.Clone(out), cost})
	}
	return out
}

// op emits a laneOp with one to three operands.
func (a *assembler) op(op laneOp, operands ...value) value {
	run := func(m *memory, in, out []value) {
		op(&m.columns[out[0]], &m.columns[in[0]], &m.columns[in[1%len(in)]], &m.columns[in[len(in)-1]])
	}
	return a.emit(run, operands, 1, perLaneOp)[0]
}

// constant returns a value that is the same for every record.
func (a *assembler) constant(x float32) value {
	bits := math.Float32bits(x)
	if _, known := a.constants[bits]; !known {
		a.constants[bits] = a.newValues(1)[0]
	}
	return a.constants[bits]
}

// allocate keeps the instructions that the outputs need, and gives each value a column. A column is
// used again once nothing will read its value, so that a program stays in the cache.
func (p *Program) allocate(a *assembler) {
	const never, always = 0, math.MaxInt
	neededUntil := make([]int, a.values) // the number of the instructions up to the last that reads it
	for _, v := range slices.Concat(p.label, p.scores) {
		neededUntil[v] = always
	}
	cost := int64(len(p.features)*perFeature + (len(p.label)+len(p.scores))*perOutput)
	var kept []int
	for i, step := range slices.Backward(a.instructions) {
		if slices.ContainsFunc(step.out, func(v value) bool { return neededUntil[v] != never }) {
			kept, cost = append(kept, i), cost+step.cost
			for _, v := range step.in {
				neededUntil[v] = max(neededUntil[v], i+1)
			}
		}
	}
	p.Cost = uint64(cost+999) / 1000

	var free []value
	columnOf := make([]value, a.values)
	place := func(v value) {
		if len(free) == 0 {
			free = append(free, value(p.columns))
			p.columns++
		}
		columnOf[v], free = free[len(free)-1], free[:len(free)-1]
	}
	for _, v := range p.features {
		place(v)
	}
	p.constants = make(map[value]float32)
	for bits, v := range a.constants {
		if neededUntil[v] != never {
			place(v)
			p.constants[columnOf[v]], neededUntil[v] = math.Float32frombits(bits), always
		}
	}
	for _, i := range slices.Backward(kept) {
		step := a.instructions[i]
		for _, v := range step.out {
			place(v)
		}
		for _, v := range slices.Concat(step.in, step.out) {
			if neededUntil[v] <= i+1 {
				free, neededUntil[v] = append(free, columnOf[v]), always // which frees it only once
			}
		}
		step.in, step.out = pick(columnOf, step.in), pick(columnOf, step.out)
		p.instructions = append(p.instructions, step)
	}
	p.label, p.scores = pick(columnOf, p.label), pick(columnOf, p.scores)
}

func pick[T any, I value | int](from []T, places []I) []T {
	picked := make([]T, len(places))
	for i, place := range places {
		picked[i] = from[place]
	}
	return picked
}
