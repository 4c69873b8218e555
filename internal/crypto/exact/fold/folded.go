package fold

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
)

// folded is a chunk of scalars: the mask, or the result of folding.
type folded struct {
	*quadratic
	public
	f            []group.Scalar
	wires, forms [][]group.Scalar
}

// newFolded works out the wires and the forms from the slots.
func newFolded(workers parallel.Pool, q *quadratic, f []group.Scalar, p public) (*folded, error) {
	c := q.Circuit
	v := &folded{quadratic: q, public: p, f: f, wires: [][]group.Scalar{p.one}, forms: make([][]group.Scalar, len(c.Forms))}
	for slot := range c.Enrolled {
		v.wires = append(v.wires, v.slot(slot))
	}
	slot := q.slots
	for _, width := range c.Widths {
		v.wires = append(v.wires, v.number(slot, width))
		slot += width
	}
	return v, workers.Each(len(c.Forms), func(n int) {
		v.forms[n] = make([]group.Scalar, q.run)
		for _, term := range c.Forms[n] {
			scalars.AddScaled(v.forms[n], group.ScalarFromInt64(term.Coefficient), v.wires[term.Wire])
		}
	})
}

func (v *folded) slot(slot int) []group.Scalar { return v.f[slot*v.run:][:v.run] }

func (v *folded) number(first, width int) []group.Scalar {
	if width == 1 {
		return v.slot(first)
	}
	number := make([]group.Scalar, v.run)
	for slot := first + width - 1; slot >= first; slot-- {
		for i, bit := range v.slot(slot) {
			number[i].Add(&number[i], &number[i]).Add(&number[i], &bit)
		}
	}
	return number
}

// members returns the sum of the wires of a row set.
func (v *folded) members(a int) []group.Scalar {
	sum := make([]group.Scalar, v.run)
	for _, row := range v.rowSets[a] {
		scalars.AddScaled(sum, scalars.One(), v.wires[v.Circuit.Rows[row]])
	}
	return sum
}

// sides returns the two sides of a term of Q. They must not be changed.
func (v *folded) sides(term int) (left, right []group.Scalar) {
	c := v.Circuit
	switch {
	case term < c.Bits:
		left = v.slot(v.slots + term)
		right = scalars.Scaled(&v.alpha[term], v.y)
		for i := range right {
			right[i].Multiply(&right[i], new(group.Scalar).Subtract(&left[i], &v.one[i]))
		}
		return left, right
	case term < v.rowSetTerm(0):
		g := term - v.gateTerm(0)
		return v.forms[c.Gates[g].A], scalars.Scaled(&v.kappa[g], scalars.Times(v.y, v.forms[c.Gates[g].B]))
	case term < v.laneTerm():
		a := term - v.rowSetTerm(0)
		right = make([]group.Scalar, v.run)
		for o, wire := range c.Outcomes {
			scalars.AddScaled(right, &v.omega[a][o], v.wires[wire])
		}
		return v.members(a), right
	}
	return v.wires[c.Correct], v.public.lambda
}

// value returns Q of the chunk.
func (v *folded) value(workers parallel.Pool) (*group.Scalar, error) {
	terms := make([]group.Scalar, v.terms())
	err := workers.Each(len(terms), func(term int) { terms[term] = *scalars.Dot(v.sides(term)) })
	return sum(terms), err
}

func sum(v []group.Scalar) *group.Scalar {
	var total group.Scalar
	for i := range v {
		total.Add(&total, &v[i])
	}
	return &total
}

// scratch is room for the two vectors of either sumcheck. They are the prover's
// largest, so the second uses the memory of the first.
type scratch struct{ a, b []group.Scalar }

func newScratch(l *layout) scratch {
	n := max(l.terms()*l.run, l.length())
	return scratch{make([]group.Scalar, n), make([]group.Scalar, n)}
}

// allSides returns the sides of all terms, one after another.
func (v *folded) allSides(workers parallel.Pool, room scratch) (left, right []group.Scalar, err error) {
	left, right = room.a[:v.terms()*v.run], room.b[:v.terms()*v.run]
	return left, right, workers.Each(v.terms(), func(term int) {
		l, r := v.sides(term)
		copy(left[term*v.run:], l)
		copy(right[term*v.run:], r)
	})
}
