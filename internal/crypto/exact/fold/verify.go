package fold

import (
	"github.com/tallyboard/tallyboard/internal/crypto/exact/sumcheck"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/ipa"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
)

// Equations reads a proof and checks its scalars. The proof is good only if the
// equations that it returns also pass [pedersen.Check].
func Equations(t tape.Transcript, s *Statement, proof []byte) ([]*pedersen.Equation, error) {
	l := newLayout(s)
	in, err := tape.NewReader(t, proof, l.size())
	if err != nil {
		return nil, err
	}
	mask, chunks := in.Points("mask", l.strips), in.Points("C", (l.strips-1)*l.chunks)
	q := newQuadratic(l, in.Challenge("rho"))
	d := in.Points("D", l.chunks)
	counts := countEquations(in, q, d)

	q.weighConstraints(in.Challenge("y"), in.Challenge("alpha"))
	constraints, r, value := foldEquation(in, d)
	z, multiple, product, err := reduceToPoint(in, q, q.foldPublic(r), value)
	if err != nil {
		return nil, err
	}
	sent := in.Scalars("opening", 2)
	if scalars.Product(&sent[0], multiple).Equal(product) != 1 {
		return nil, ErrSumcheck
	}

	split := l.inner() - l.inStrip()
	weights, opening := scalars.Eq(z[:split]), &pedersen.Equation{Failure: ErrOpening}
	opening.AddAll(scalars.One(), weights, mask)
	opening.AddAll(&weights[0], r, s.Enrolled)
	for t := 1; t < l.strips; t++ {
		opening.AddAll(&weights[t], r, chunks[(t-1)*l.chunks:][:l.chunks])
	}
	opening.Add(scalars.Minus(&sent[1]), pedersen.H)
	ipa.Verify(in, opening, z[split:], &sent[0])
	return append([]*pedersen.Equation{opening, constraints}, counts...), nil
}

// foldEquation says that T_0 + Σ r_k·T_k + Σ r_k²·D_k commits to the claimed Q(f).
func foldEquation(in *tape.Reader, d []group.Point) (e *pedersen.Equation, r []group.Scalar, value *group.Scalar) {
	e, r = &pedersen.Equation{Failure: ErrConstraints}, make([]group.Scalar, len(d))
	e.Add(scalars.One(), &in.Points("T", 1)[0])
	for k := range r {
		cross := &in.Points("T", 1)[0]
		r[k] = *in.Challenge("r")
		e.Add(&r[k], cross)
		e.Add(scalars.Product(&r[k], &r[k]), &d[k])
	}
	sent := in.Scalars("Q", 2)
	e.Add(scalars.Minus(&sent[0]), pedersen.G)
	e.Add(scalars.Minus(&sent[1]), pedersen.H)
	return e, r, &sent[0]
}

// reduceToPoint follows both sumchecks. Q(f) has the claimed value if f's
// polynomial at z, times multiple, is product.
func reduceToPoint(in *tape.Reader, q *quadratic, known public, value *group.Scalar) (z []group.Scalar, multiple, product *group.Scalar, err error) {
	s, product := sumcheck.Verify(in, value, q.outer())
	sides := in.Scalars("sides", 2)
	if scalars.Product(&sides[0], &sides[1]).Equal(product) != 1 {
		return nil, nil, nil, ErrSumcheck
	}
	theta := in.Challenge("theta")
	function := q.sidesAt(s, theta, known)
	claim := new(group.Scalar).MultiplyAdd(theta, &sides[1], &sides[0])
	z, product = sumcheck.Verify(in, claim.Subtract(claim, &function.known), q.inner())
	return z, function.at(z), product, nil
}
