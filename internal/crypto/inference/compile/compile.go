// Package compile turns an integer model into a circuit, with the means to give its wires
// their values for any record. docs/protocol.md lists the numbers and constraints in the
// order in which they are added here, which is part of the protocol.
//
// Assigning runs in constant time: no branch or address depends on a record.
package compile

import (
	"math/bits"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// Program is a circuit, and the steps that satisfy it.
type Program struct {
	*circuit.Circuit
	features []intmodel.Range
	model    *intmodel.Model
	choices  []circuit.Wire // one for each outcome
	steps    []func(*record)
}

// record is what the steps read and write.
type record struct {
	*intmodel.Evaluator
	outcome int
	wires   []int64
}

func (p *Program) then(step func(*record)) { p.steps = append(p.steps, step) }

// assigner is [circuit.Program].Assigner.
func (p *Program) assigner() func(features []int32, wires []int64) {
	r := &record{Evaluator: p.model.Evaluator()}
	return func(features []int32, wires []int64) {
		r.wires, r.outcome = wires, r.Outcome(features)
		for _, step := range p.steps {
			step(r)
		}
	}
}

// evaluate is [circuit.Program].Evaluate.
func (p *Program) evaluate(features []int32, outcomes []uint16) {
	evaluator, width := p.model.Evaluator(), len(p.features)
	for i := range outcomes {
		outcomes[i] = uint16(evaluator.Outcome(features[i*width:][:width]))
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
