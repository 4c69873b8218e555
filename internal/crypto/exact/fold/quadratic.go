package fold

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/exact/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/scalars"
)

// quadratic is the form Q: a random combination of every constraint on every
// record of a chunk, plus the chunk's weighted counts. It is a sum of terms, each
// the dot product of a left and a right side that are linear in the chunk:
//
//	term      left              right
//	bit j     f_j               α^(1+j)·y∘(f_j − one)
//	gate g    form A            κ_g·y∘form B
//	row set a Σ its rows' wires Σ ω[a][o]·wire of outcome o
//	lanes     wire Correct      λ
type quadratic struct {
	*layout
	rho   []group.Scalar   // for each ciphertext
	omega [][]group.Scalar // for each row set and outcome

	y, alpha, kappa []group.Scalar // for each record, bit and gate
}

// newQuadratic weighs the counts. The constraints get their weights later.
func newQuadratic(l *layout, rho *group.Scalar) *quadratic {
	q := &quadratic{layout: l, rho: scalars.Powers(rho, len(l.Counts)+l.Lanes)}
	for range l.rowSets {
		q.omega = append(q.omega, make([]group.Scalar, len(l.Circuit.Outcomes)))
	}
	for j, count := range l.Counts {
		omega := q.omega[l.rowSet[j]]
		for _, o := range count.Outcomes {
			omega[o].Add(&omega[o], &q.rho[j])
		}
	}
	return q
}

// weighConstraints starts at α^1, since α^0 is the weight of the counts.
func (q *quadratic) weighConstraints(y, alpha *group.Scalar) {
	c := q.Circuit
	powers := scalars.Powers(alpha, 1+c.Bits+len(c.Constraints))[1:]
	q.y, q.alpha, q.kappa = scalars.Powers(y, q.run), powers[:c.Bits], make([]group.Scalar, len(c.Gates))
	for n, products := range c.Constraints {
		for _, p := range products {
			group.AddMultiple(&q.kappa[p.Gate], p.Coefficient, &powers[c.Bits+n])
		}
	}
}

// lambda returns the weight of the lane of each of n records, from first on.
func (q *quadratic) lambda(first, n int) []group.Scalar {
	weights := make([]group.Scalar, n)
	if q.Lanes > 0 {
		for i := range weights {
			weights[i] = q.rho[len(q.Counts)+(first+i)%q.Lanes]
		}
	}
	return weights
}

// public is the part of a folded chunk that needs no commitment.
type public struct{ one, lambda []group.Scalar }

// foldPublic folds wire One and the lanes' weights. The mask has 0 in both.
func (q *quadratic) foldPublic(r []group.Scalar) public {
	p := public{make([]group.Scalar, q.run), make([]group.Scalar, q.run)}
	// Full chunks that start in the same lane have the same weights, and these repeat.
	period, last := max(q.Lanes, 1), q.chunks-1
	byFirstLane := map[int]group.Scalar{}
	for k := range last {
		sum := byFirstLane[k*q.run%period]
		byFirstLane[k*q.run%period] = *sum.Add(&sum, &r[k])
	}
	for first, sum := range byFirstLane {
		p.one[0].Add(&p.one[0], &sum)
		scalars.AddScaled(p.lambda, &sum, q.lambda(first, min(period, q.run)))
	}
	for i := range q.run {
		p.one[i], p.lambda[i] = p.one[0], p.lambda[i%period]
	}
	for i := range q.filled(last) {
		p.one[i].Add(&p.one[i], &r[last])
	}
	scalars.AddScaled(p.lambda, &r[last], q.lambda(last*q.run, q.filled(last)))
	return p
}

// linear is a linear function of a folded chunk f. Its value is known plus the dot
// product of f with the vector that has plain[slot]·e + weighted[slot]·(e∘y) in each slot.
type linear struct {
	known           group.Scalar
	plain, weighted []group.Scalar
	e, ey           []group.Scalar
}

// sidesAt returns left(s) + θ·right(s), where left and right are the polynomials
// of all the terms' sides, one after another.
func (q *quadratic) sidesAt(s []group.Scalar, theta *group.Scalar, p public) *linear {
	c, split := q.Circuit, len(s)-scalars.Variables(q.run)
	left := scalars.Eq(s[:split])[:q.terms()]
	right := scalars.Scaled(theta, left)

	plainForms, weightedForms := make([]group.Scalar, len(c.Forms)), make([]group.Scalar, len(c.Forms))
	for g, gate := range c.Gates {
		plainForms[gate.A].Add(&plainForms[gate.A], &left[q.gateTerm(g)])
		weightedForms[gate.B].MultiplyAdd(&q.kappa[g], &right[q.gateTerm(g)], &weightedForms[gate.B])
	}
	plain, weighted := q.formsToWires(plainForms), q.formsToWires(weightedForms)
	for a, rows := range q.rowSets {
		for _, row := range rows {
			group.AddMultiple(&plain[c.Rows[row]], 1, &left[q.rowSetTerm(a)])
		}
		for o, wire := range c.Outcomes {
			plain[wire].MultiplyAdd(&q.omega[a][o], &right[q.rowSetTerm(a)], &plain[wire])
		}
	}
	group.AddMultiple(&plain[c.Correct], 1, &left[q.laneTerm()])

	f := &linear{plain: q.wiresToSlots(plain), weighted: q.wiresToSlots(weighted), e: scalars.Eq(s[split:])}
	f.ey = scalars.Times(f.e, q.y)
	for j := range c.Bits {
		weight := scalars.Product(&q.alpha[j], &right[j])
		group.AddMultiple(&f.plain[q.slots+j], 1, &left[j])
		group.AddMultiple(&f.weighted[q.slots+j], 1, weight)
		group.AddMultiple(&weighted[circuit.One], -1, weight)
	}
	f.known = *scalars.Dot(
		[]group.Scalar{plain[circuit.One], weighted[circuit.One], right[q.laneTerm()]},
		[]group.Scalar{*scalars.Dot(f.e, p.one), *scalars.Dot(f.ey, p.one), *scalars.Dot(f.e, p.lambda)})
	return f
}

// formsToWires rewrites a combination of forms as one of wires.
func (q *quadratic) formsToWires(multiples []group.Scalar) []group.Scalar {
	wires := make([]group.Scalar, q.Circuit.Wires())
	for n, form := range q.Circuit.Forms {
		if multiples[n].Equal(new(group.Scalar)) == 1 { // most forms are on one side only
			continue
		}
		for _, term := range form {
			group.AddMultiple(&wires[term.Wire], term.Coefficient, &multiples[n])
		}
	}
	return wires
}

// wiresToSlots rewrites a combination of wires as one of slots, leaving out One.
func (q *quadratic) wiresToSlots(wires []group.Scalar) []group.Scalar {
	c := q.Circuit
	slots := slices.Grow(make([]group.Scalar, q.slots), c.Bits)
	copy(slots, wires[1:1+c.Enrolled])
	for n, width := range c.Widths {
		multiple := wires[1+c.Enrolled+n]
		for range width {
			slots = append(slots, multiple)
			multiple.Add(&multiple, &multiple)
		}
	}
	return slots
}

// at returns the value at z of the polynomial of the function's vector.
func (f *linear) at(z []group.Scalar) *group.Scalar {
	split := len(z) - scalars.Variables(len(f.e))
	slots, records := scalars.Eq(z[:split]), scalars.Eq(z[split:])
	value := scalars.Product(scalars.Dot(slots, f.plain), scalars.Dot(records, f.e))
	return value.MultiplyAdd(scalars.Dot(slots, f.weighted), scalars.Dot(records, f.ey), value)
}
