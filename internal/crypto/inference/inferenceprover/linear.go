package inferenceprover

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// linear is a function of a record's wires, by each one's coefficient. The methods that
// build it are the transposes of those above, and only a prover needs them.
type linear []scalars.Sum

var spareSums scalars.Spare[scalars.Sum]

func newLinear(m *inference.Model) linear { return spareSums.Take(len(m.Program.Wires)) }

func (f linear) addForm(x *group.Scalar, form circuit.Form) {
	for _, term := range form {
		f[term.Wire].Add(x, term.Coefficient)
	}
}

// addLefts adds Σ by[t]·left[t] to f, and returns it.
func addLefts(w *inference.Weights, f linear, by []group.Scalar) linear {
	for t, term := range w.Terms {
		f[term.Left].Add(&by[t], 1)
	}
	return f
}

// addRights adds Σ by[t]·right[t] to f, and returns it.
func addRights(w *inference.Weights, f linear, by []group.Scalar) linear {
	for t, term := range w.Terms {
		for g := term.From; g < term.To; g++ {
			f[w.Sides[g]].Add(scalars.Product(&by[t], &w.Kappa[g]), 1)
		}
	}
	for n := range w.Alpha {
		f.addForm(scalars.Product(&by[0], &w.Alpha[n]), w.Program.Constraints[n].Linear)
	}
	w.EachFilteredWire(func(wire int32, weight *group.Scalar) { f[wire].Add(scalars.Product(&by[0], weight), 1) })
	return f
}

// addLink adds the link to f, and returns it.
func addLink(w *inference.Weights, f linear) linear { return addLinkTimes(w, f, scalars.One()) }

func addLinkTimes(w *inference.Weights, f linear, by *group.Scalar) linear {
	link := scalars.Scaled(by, w.Link)
	features := w.Program.Features
	for n := range features {
		f[circuit.Feature(n)].Add(&link[n], 1)
	}
	for table, outcome := range w.Program.Outcomes {
		f[outcome.Wire].Add(&link[features+table], 1)
	}
	return f
}

// onBits returns the coefficient of each of a record's bits in f, which is its last use. They may be given to spare.
func onBits(m *inference.Model, f linear) []group.Scalar {
	coefficients, end := inference.Spare.Take(64*m.Words), m.Program.Bits
	for n := range slices.Backward(f) {
		d := &m.Program.Wires[n]
		if f[n] == (scalars.Sum{}) { // the weights are public
			end -= d.Width()
			continue
		}
		x := f[n].Value()
		if d.Most == 0 {
			f.addForm(&x, d.Form)
			continue
		}
		var top scalars.Sum
		top.Add(&x, inference.TopWeight(d))
		coefficients[end-1] = top.Value()
		for b := end - d.Width(); b < end-1; b++ {
			coefficients[b] = x
			x.Add(&x, &x)
		}
		end -= d.Width()
	}
	spareSums.Give(f)
	return coefficients
}
