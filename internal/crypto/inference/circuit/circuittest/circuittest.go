// Package circuittest checks a record against a circuit in plain integers, for the tests of those who build and prove one.
package circuittest

import (
	"errors"
	"fmt"
	"math/big"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// writtenOut returns the constraints, with the filters' terms in them.
func writtenOut(c *circuit.Circuit) []circuit.Sum {
	sums := lists.Map(c.Constraints, func(s circuit.Sum) circuit.Sum { return circuit.Sum{}.PlusSum(1, s) })
	for _, f := range c.Filters {
		for _, window := range f.Windows {
			for j, row := range f.Rows {
				s := &sums[window.First+j*f.Step]
				for i, v := range window.Operands {
					if o := c.Operands[v]; o.IsGate {
						s.Products = append(s.Products, circuit.Product{Gate: int(o.Number), Coefficient: row[i]})
					} else {
						*s = s.Plus(row[i], circuit.Wire(o.Number))
					}
				}
			}
		}
	}
	return sums
}

// complete sets the wires that are sums, given the numbers.
func complete(c *circuit.Circuit, wires []int64) {
	for w := range c.Wires {
		if d := &c.Wires[w]; d.Most == 0 {
			wires[w] = d.Form.Value(wires)
		}
	}
}

// Check says why a record's wires do not satisfy the circuit, if they do not. It
// first sets those that are sums. It is slow, and its errors show the record.
func Check(c *circuit.Circuit, wires []int64) error {
	if len(wires) != len(c.Wires) || wires[circuit.One] != 1 {
		return errors.New("there must be a value for each wire, and the first must be 1")
	}
	complete(c, wires)
	exact := make([]big.Int, len(wires))
	var part big.Int
	add := func(sum *big.Int, form circuit.Form) {
		for _, term := range form {
			sum.Add(sum, part.Mul(part.SetInt64(term.Coefficient), &exact[term.Wire]))
		}
	}
	for w, d := range c.Wires {
		if d.Most == 0 {
			add(&exact[w], d.Form)
			continue
		}
		exact[w].SetInt64(wires[w])
		if wires[w] < 0 || wires[w] > d.Most {
			return fmt.Errorf("wire %d is %d, which is outside 0 to %d", w, wires[w], d.Most)
		}
	}
	for g, gate := range c.Gates {
		if !exact[gate.A].IsInt64() || !exact[gate.B].IsInt64() {
			return fmt.Errorf("a side of gate %d does not fit an int64", g)
		}
	}
	for n, s := range writtenOut(c) {
		var sum big.Int
		add(&sum, s.Linear)
		for _, p := range s.Products {
			gate := c.Gates[p.Gate]
			part.SetInt64(p.Coefficient)
			sum.Add(&sum, part.Mul(&part, &exact[gate.A]).Mul(&part, &exact[gate.B]))
		}
		if sum.Sign() != 0 {
			return fmt.Errorf("constraint %d comes to %v", n, &sum)
		}
	}
	for _, outcome := range c.Outcomes {
		if o := &exact[outcome.Wire]; !o.IsInt64() || o.Sign() < 0 || o.Int64() >= int64(outcome.Values) {
			return fmt.Errorf("an outcome is %v, and there are %d", o, outcome.Values)
		}
	}
	return nil
}
