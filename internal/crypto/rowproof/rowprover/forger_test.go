package rowprover

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// forger is the prover's naive twin. It follows docs/reference/protocol/row-proof.md term by term,
// checks nothing, and takes any scalar for a count or a bit, so it also serves to
// cheat. Its randomness is fixed, so that the vectors can be made again.
type forger struct {
	key       *rowproof.Key
	statement *rowproof.Statement
	layout    *rowproof.Layout

	m, r       []group.Scalar   // the ciphertexts' openings; r goes on with the anchors'
	b          [][]group.Scalar // rows from 1
	s, p, beta []group.Scalar
	rStar      group.Scalar

	// rewrite may change each part before it is hashed or sent.
	rewrite func(part string, b []byte)
	// These hold the challenges of the last report.
	c  *rowproof.Challenges
	xi group.Scalar
	h  []group.Scalar
}

func scalar(v int64) group.Scalar { return *group.ScalarFromInt64(v) }

func plus(a, b group.Scalar) group.Scalar  { return *a.Add(&a, &b) }
func minus(a, b group.Scalar) group.Scalar { return *a.Subtract(&a, &b) }
func times(a, b group.Scalar) group.Scalar { return *a.Multiply(&a, &b) }
func over(a, b group.Scalar) group.Scalar  { return times(a, *b.Invert(&b)) }

// newForger starts honest. Change its fields to make it cheat.
func newForger(s *rowproof.Statement, w Witness) *forger {
	return newForgerOn(must(s.Layout()), s, w)
}

func newForgerOn(l *rowproof.Layout, s *rowproof.Statement, w Witness) *forger {
	random := transcript.New("forger")
	random.Append("context", s.Context)
	f := &forger{
		key: testKey, statement: s, layout: l,
		r: random.Challenges("r", len(w.Counts)), s: random.Challenges("s", l.Columns),
		p: random.Challenges("p", l.Rows+1), beta: random.Challenges("beta", l.Rows+1),
		rStar: *random.Challenge("r*"), rewrite: func(string, []byte) {},
	}
	for range l.Rows + 1 {
		f.b = append(f.b, make([]group.Scalar, l.Columns))
	}
	for j, count := range w.Counts {
		f.m = append(f.m, *group.ScalarFromUint64(count))
		slot := l.Slots[l.Places[j].Slot]
		for k := slot.Width - 1; k >= 0; k-- {
			if count >= 1<<k {
				count -= slot.Weight(k)
				*f.bit(j, k) = *rowproof.One
			}
		}
	}
	for _, anchor := range w.Anchors {
		f.r = append(f.r, anchor.Randomness)
	}
	return f
}

// bit returns bit k of count j.
func (f *forger) bit(j, k int) *group.Scalar {
	at := f.layout.Places[j]
	return &f.b[at.Row][f.layout.Slots[at.Slot].First+k]
}

// stuff makes count j hold m, and puts all of m in its lowest bit.
func (f *forger) stuff(j int, m group.Scalar) *forger {
	for k := range f.layout.Slots[f.layout.Places[j].Slot].Width {
		*f.bit(j, k) = scalar(0)
	}
	f.m[j], *f.bit(j, 0) = m, m
	return f
}

func (f *forger) encrypt(m, r group.Scalar) []byte {
	var c group.Ciphertext
	c.A.ScalarBaseMult(&r)
	c.B.VarTimeMultiScalarMult([]group.Scalar{m, r}, []group.Point{*rowproof.PointG, f.key.Point})
	return c.AppendTo(nil)
}

func (f *forger) report() []byte {
	var ciphertexts, commitments []byte
	for j := range f.m {
		ciphertexts = append(ciphertexts, f.encrypt(f.m[j], f.r[j])...)
	}
	f.b[0] = f.s
	generators := append(rowproof.Generators.Points(len(f.s)), *rowproof.PointJ, *rowproof.PointH)
	for i, row := range f.b {
		commitments = new(group.Point).VarTimeMultiScalarMult(append(slices.Clip(row), f.p[i], f.beta[i]), generators).AppendTo(commitments)
	}
	f.rewrite("ciphertexts", ciphertexts)
	f.rewrite("commitments", commitments)
	f.c = rowproof.FirstChallenges(f.key, f.statement, f.layout, ciphertexts, commitments)

	mask, q := f.encrypt(f.val(f.s), f.rStar), appendScalars(nil, f.q()...)
	f.rewrite("mask", mask)
	f.rewrite("q", q)
	if err := f.c.Second(mask, q); err != nil {
		panic(err)
	}

	response := make([]group.Scalar, len(f.s))
	for i, row := range f.b {
		for c := range row {
			response[c] = plus(response[c], times(f.c.U[i], row[c]))
		}
	}
	beta, rho := *scalars.Dot(f.c.U, f.beta), plus(f.rStar, *scalars.Dot(f.c.W, f.r))
	if f.layout.Format == rowproof.Halved {
		return slices.Concat(ciphertexts, commitments, mask, q, f.halve(response, beta, rho))
	}
	last := appendScalars(nil, append(response, beta, rho)...)
	f.rewrite("response", last)
	return slices.Concat(ciphertexts, commitments, mask, q, last)
}

func (f *forger) val(v []group.Scalar) (sum group.Scalar) {
	for t, slot := range f.layout.Slots {
		for k := range slot.Width {
			sum = plus(sum, times(f.c.E[t], times(*group.ScalarFromUint64(slot.Weight(k)), v[slot.First+k])))
		}
	}
	return sum
}

func (f *forger) q() []group.Scalar {
	q, y := slices.Clone(f.p), f.c.Y
	for c, s := range f.s {
		q[0] = plus(q[0], times(y[c], times(s, s)))
	}
	for i := 1; i < len(q); i++ {
		for c, b := range f.b[i] {
			q[i] = plus(q[i], times(times(y[c], f.s[c]), minus(plus(b, b), *rowproof.One)))
		}
		for k := 1; k < len(q); k++ {
			if k == i {
				continue
			}
			var x group.Scalar
			for c, b := range f.b[i] {
				xor := minus(plus(b, f.b[k][c]), times(scalar(2), times(b, f.b[k][c])))
				x = plus(x, times(y[c], xor))
			}
			q[i] = minus(q[i], over(x, scalar(int64(i-k))))
		}
	}
	return q
}

// addToScalar adds delta to scalar k of b. A negative k counts from the end.
func addToScalar(b []byte, k int, delta group.Scalar) {
	b = element(b, k)
	sum := plus(*must(group.DecodeScalar(b)), delta)
	copy(b, sum.Bytes())
}

// addToPoint adds delta·base to point k of b.
func addToPoint(b []byte, k int, delta group.Scalar, base *group.Point) {
	var p group.Point
	if err := p.Decode(element(b, k)); err != nil {
		panic(err)
	}
	copy(element(b, k), p.Add(&p, new(group.Point).ScalarMult(&delta, base)).Bytes())
}

func element(b []byte, k int) []byte {
	return b[(32*k+len(b))%len(b):][:32]
}

// sample is the statement that most attacks aim at. It has 3 rows, two different
// bounds, an unused slot, two anchors and two constraints. No constraint names
// counts 0 and 1, so only their bound holds them.
func sample() (*rowproof.Statement, Witness) {
	s := &rowproof.Statement{
		Context: []byte("hospital 7, tally 1"),
		Bounds:  []uint64{100, 100, 100, 5, 5},
		Constraints: []rowproof.Constraint{
			{Terms: []rowproof.Term{{Index: 2, Anchor: false, Coefficient: 1}, {Index: 3, Anchor: false, Coefficient: 1}, {Index: 0, Anchor: true, Coefficient: -1}}},
			{Terms: []rowproof.Term{{Index: 4, Anchor: false, Coefficient: 3}, {Index: 1, Anchor: true, Coefficient: -1}}, Total: -2},
		},
	}
	w := Witness{Counts: []uint64{100, 0, 37, 5, 2}}
	s.Anchors, w.Anchors = enrol([]uint64{42, 8}, 100)
	return s, w
}

func sampleForger() *forger { return newForger(sample()) }

const billion = 1_000_000_000
