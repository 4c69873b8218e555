package compile

import (
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// hiddenSum is [compiler.sum] for the next unit of a hidden layer. It leaves to the filters what they take, but for the constant.
func (c *compiler) hiddenSum(u *intmodel.Unit) circuit.Sum {
	if !c.filtered {
		return c.sum(u)
	}
	rest := intmodel.Unit{Inputs: u.Inputs[c.taken:], Weights: u.Weights[c.taken:], Bias: u.Bias}
	for i, input := range u.Inputs[:c.taken] {
		rest.Bias += u.Weights[i] * c.least[input]
	}
	return c.sum(&rest)
}

// addFilters puts the units' sums in a layer's constraints, which are the last from first on. Each unit has equally many.
func (c *compiler) addFilters(filters []intmodel.Filter, l *intmodel.Layer, first int) {
	step := (len(c.Constraints) - first) / len(l.Units)
	if l.Kind == intmodel.Lookup {
		first++ // after that of its choice
	}
	for _, f := range filters {
		windows := lists.Map(f.Windows, func(w intmodel.Window) circuit.Window {
			return circuit.Window{First: first + w.First*step, Operands: w.Inputs}
		})
		c.Filters = append(c.Filters, circuit.Filter{Rows: f.Rows, Step: step, Windows: windows})
	}
}

// addOperands makes an operand of each value that is none yet.
func (c *compiler) addOperands() {
	for _, v := range c.values[len(c.Operands):] {
		operand := circuit.Operand{Number: int32(v.number)}
		if v.product != nil {
			operand = circuit.Operand{Number: int32(v.product[0].Gate), IsGate: true}
		}
		c.Operands, c.least = append(c.Operands, operand), append(c.least, v.least)
	}
}
