// Package compile turns an integer model, or the rules of enrolment, into a
// circuit, with the means to give its wires their values for any record.
//
// The enrolled wires are each feature less its minimum, and then a wire for each
// row, which is 1 for the record's own. docs/protocol.md lists the numbers and
// constraints in the order in which they are added here, which is part of the protocol.
//
// Assigning runs in constant time: no branch or address depends on a record.
package compile

import (
	"math/bits"

	"github.com/tallyboard/tallyboard/internal/crypto/exact/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// Program is a circuit, and the steps that satisfy it.
type Program struct {
	*circuit.Circuit
	features []intmodel.Range
	model    *intmodel.Model
	steps    []func(*record)
}

// record is what the steps read and write.
type record struct {
	*intmodel.Evaluator
	outcome int
	wires   []int64
}

// Enrolled returns the program that has the enrolled wires and nothing else.
func Enrolled(features []intmodel.Range, rows int) *Program {
	p := &Program{Circuit: circuit.New(len(features) + rows), features: features}
	for row := range rows {
		p.Rows = append(p.Rows, circuit.Wire(1+len(features)+row))
	}
	return p
}

// Enrolment returns the program that shows every feature to be in range, and
// every record to have exactly one row. Its only outcome is One.
func Enrolment(features []intmodel.Range, rows int) *Program {
	p := Enrolled(features, rows)
	for f, r := range features {
		p.Require(p.upTo(span(r), feature(f)).Plus(-1, feature(f)))
	}
	for _, row := range p.Rows {
		p.Require(p.Multiply(circuit.Total(row), circuit.Total(row).Plus(-1, circuit.One)))
	}
	p.Require(circuit.Total(p.Rows...).Plus(-1, circuit.One))
	p.Outcomes = []circuit.Wire{circuit.One}
	return p
}

// upTo returns a sum that can take exactly the values 0 to most, and makes it wire's.
func (p *Program) upTo(most int64, wire circuit.Wire) circuit.Sum {
	if most == 0 {
		return circuit.Sum{}
	}
	lower := width(most) - 1
	step := most - (1<<lower - 1)
	low, top := p.Number(lower), p.Number(1)
	p.then(func(r *record) {
		r.wires[top] = r.wires[wire] >> lower
		r.wires[low] = r.wires[wire] - step*r.wires[top]
	})
	return circuit.Total(low).Plus(step, top)
}

func (p *Program) then(step func(*record)) { p.steps = append(p.steps, step) }

// Assign returns a function, for one goroutine, that sets a record's wires other
// than One. They must be 0 at first.
func (p *Program) Assign() func(features []int32, row int, wires []int64) {
	r := new(record)
	if p.model != nil {
		r.Evaluator = p.model.Evaluator()
	}
	return func(features []int32, row int, wires []int64) {
		for f, limits := range p.features {
			wires[feature(f)] = int64(features[f]) - int64(limits.Min)
		}
		choose(wires, p.Rows, row)
		if r.wires = wires; p.model != nil {
			r.outcome = r.Outcome(features)
		}
		for _, step := range p.steps {
			step(r)
		}
	}
}

// choose sets the chosen one of some wires to 1, and the others to 0.
func choose(wires []int64, choices []circuit.Wire, chosen int) {
	for i, wire := range choices {
		wires[wire] = int64((uint64(i^chosen) - 1) >> 63)
	}
}

// evaluate returns the value of a linear sum.
func (r *record) evaluate(s circuit.Sum) (value int64) {
	wires := r.wires
	for _, term := range s.Linear {
		value += term.Coefficient * wires[term.Wire]
	}
	return value
}

func feature(f int) circuit.Wire { return circuit.Wire(1 + f) }

func span(r intmodel.Range) int64 { return int64(r.Max) - int64(r.Min) }

// width returns how many bits the values 0 to most need.
func width(most int64) int { return bits.Len64(uint64(max(most, 0))) }
