package inference

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// The constraints' weights are powers of one challenge. So row j of a filter weighs the same power more than
// row 0 in every window, and the rows are added up once, however many windows there are.

// weighFilters adds the filters' part to each gate's weight, and sets that of each operand.
func (w *Weights) weighFilters() {
	w.onOperands = make([]group.Scalar, len(w.Program.Operands))
	var sums []scalars.Sum
	var kernel, scaled []group.Scalar
	for _, f := range w.Program.Filters {
		taps := len(f.Rows[0])
		sums, kernel = append(sums[:0], make([]scalars.Sum, taps)...), kernel[:0]
		for j, row := range f.Rows {
			by := scalars.One()
			if j > 0 {
				by = &w.Alpha[j*f.Step-1]
			}
			for i, k := range row {
				sums[i].Add(by, k)
			}
		}
		for i := range sums {
			kernel = append(kernel, sums[i].Value())
		}
		for _, window := range f.Windows {
			scaled = scaled[:0]
			for _, v := range window.Operands {
				scaled = append(scaled, w.onOperands[v])
			}
			scalars.AddScaled(scaled, &w.Alpha[window.First], kernel)
			for i, v := range window.Operands { // no operand is in a window twice
				w.onOperands[v] = scaled[i]
			}
		}
	}
	for v, o := range w.Program.Operands {
		if o.IsGate {
			kappa := &w.Kappa[w.sideOf[o.Number]]
			kappa.Add(kappa, &w.onOperands[v])
		}
	}
}

// EachFilteredWire calls use with each wire that the filters can read, and its weight in the constraints' linear parts.
func (w *Weights) EachFilteredWire(use func(wire int32, weight *group.Scalar)) {
	for v, o := range w.Program.Operands {
		if !o.IsGate {
			use(o.Number, &w.onOperands[v])
		}
	}
}
