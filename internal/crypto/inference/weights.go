package inference

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/scalars"
)

// weights joins a record's constraints in one sum of products, Σ left[t]·right[t]
// over the model's terms, and its features and outcome in one linear form, the link.
// Each side and the link are linear in the record's bits.
type weights struct {
	*Model
	alpha []group.Scalar // of each constraint
	kappa []group.Scalar // of each gate, in the order of Model.sides
	// link has the weight of each feature, and then of the outcome.
	link []group.Scalar
}

var powersOfTwo = scalars.Powers(group.ScalarFromUint64(2), packBits+1)

func (m *Model) weigh(alpha *group.Scalar, mix []group.Scalar, positions []position) *weights {
	w := &weights{Model: m, alpha: scalars.Powers(alpha, len(m.program.Constraints)+1)[1:], kappa: make([]group.Scalar, len(m.uses))}
	for g, uses := range m.uses {
		w.kappa[g] = evaluate(uses, w.alpha)
	}
	for _, at := range positions {
		w.link = append(w.link, *scalars.Product(&mix[at.pack], &powersOfTwo[at.bit]))
	}
	w.link = append(w.link, mix[len(mix)-1])
	return w
}

func evaluate(form circuit.Form, values []group.Scalar) group.Scalar {
	if len(form) == 1 && form[0].Coefficient == 1 {
		return values[form[0].Wire]
	}
	var sum scalars.Sum
	for _, term := range form {
		sum.Add(&values[term.Wire], term.Coefficient)
	}
	return sum.Value()
}

// wiresOf returns the wires of a record whose bits are any scalars.
func (m *Model) wiresOf(bits []group.Scalar) []group.Scalar {
	wires := make([]group.Scalar, len(m.program.Wires))
	for n := range wires {
		d := &m.program.Wires[n]
		width := d.Width()
		switch width {
		case 0:
			wires[n] = evaluate(d.Form, wires)
		case 1:
			wires[n] = bits[0]
		default:
			var sum scalars.Sum
			for b := range width - 1 {
				sum.Add(&bits[b], 1<<b)
			}
			sum.Add(&bits[width-1], topWeight(d))
			wires[n] = sum.Value()
		}
		bits = bits[width:]
	}
	return wires
}

// sidesOf returns both sides of every term.
func (w *weights) sidesOf(wires []group.Scalar) (left, right []group.Scalar) {
	left, right = make([]group.Scalar, len(w.terms)), make([]group.Scalar, len(w.terms))
	for t, term := range w.terms {
		left[t] = wires[term.left]
		for g := term.from; g < term.to; g++ {
			scalars.AddProduct(&right[t], &w.kappa[g], &wires[w.sides[g]])
		}
	}
	for n := range w.alpha {
		linear := evaluate(w.program.Constraints[n].Linear, wires)
		scalars.AddProduct(&right[0], &w.alpha[n], &linear)
	}
	return left, right
}

// linkOf returns the link's value.
func (w *weights) linkOf(wires []group.Scalar) *group.Scalar {
	features := w.program.Features
	link := scalars.Dot(w.link[:features], wires[circuit.Feature(0):])
	scalars.AddProduct(link, &w.link[features], &wires[w.program.Outcome])
	return link
}

// linear is a function of a record's wires, by each one's coefficient. The methods that
// build it are the transposes of those above, and only a prover needs them.
type linear []scalars.Sum

func (m *Model) newLinear() linear { return make(linear, len(m.program.Wires)) }

func (f linear) addForm(x *group.Scalar, form circuit.Form) {
	for _, term := range form {
		f[term.Wire].Add(x, term.Coefficient)
	}
}

// addLefts adds Σ by[t]·left[t] to f, and returns it.
func (w *weights) addLefts(f linear, by []group.Scalar) linear {
	for t, term := range w.terms {
		f[term.left].Add(&by[t], 1)
	}
	return f
}

// addRights adds Σ by[t]·right[t] to f, and returns it.
func (w *weights) addRights(f linear, by []group.Scalar) linear {
	for t, term := range w.terms {
		for g := term.from; g < term.to; g++ {
			f[w.sides[g]].Add(scalars.Product(&by[t], &w.kappa[g]), 1)
		}
	}
	for n := range w.alpha {
		f.addForm(scalars.Product(&by[0], &w.alpha[n]), w.program.Constraints[n].Linear)
	}
	return f
}

// addLink adds the link to f, and returns it.
func (w *weights) addLink(f linear) linear {
	features := w.program.Features
	for n := range features {
		f[circuit.Feature(n)].Add(&w.link[n], 1)
	}
	f[w.program.Outcome].Add(&w.link[features], 1)
	return f
}

// onBits returns the coefficient of each of a record's bits in f, and sets f to 0.
func (m *Model) onBits(f linear) []group.Scalar {
	coefficients, end := make([]group.Scalar, 64*m.words), m.program.Bits
	for n := range slices.Backward(f) {
		d, x := &m.program.Wires[n], f[n].Value()
		if d.Most == 0 {
			f.addForm(&x, d.Form)
			continue
		}
		var top scalars.Sum
		top.Add(&x, topWeight(d))
		coefficients[end-1] = top.Value()
		for b := end - d.Width(); b < end-1; b++ {
			coefficients[b] = x
			x.Add(&x, &x)
		}
		end -= d.Width()
	}
	clear(f)
	return coefficients
}
