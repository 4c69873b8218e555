package rowproof

import (
	"fmt"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

// equations is a decoded report, reduced to the three equations that it must meet:
//
//	Σ u_i C_i      = ⟨f, g⟩ + p J + β H
//	A* + Σ w_j A_j = ρ G
//	B* + Σ w_j B_j = value G + ρ PK
type equations struct {
	key                  *Key
	ciphertexts, anchors []group.Ciphertext
	commitments          []group.Point
	mask                 *group.Ciphertext
	u, w, f              []group.Scalar
	p, beta, rho, value  group.Scalar
}

// newEquations makes every check that needs no multiplication of points.
func newEquations(item Item) (*equations, error) {
	l, err := item.Statement.layout()
	if err != nil {
		return nil, err
	}
	return l.equations(item)
}

func (l *layout) equations(item Item) (*equations, error) {
	anchors, err := group.DecodeCiphertexts(item.Statement.anchorBytes())
	if err != nil {
		return nil, fmt.Errorf("%w: anchors: %w", ErrStatement, err)
	}
	e := &equations{key: item.Key, anchors: anchors}
	parts, err := l.split(item.Report)
	if err != nil {
		return nil, err
	}
	if err := e.decodePoints(parts); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrPoint, err)
	}
	q, err := decodeScalars(parts.q)
	if err != nil {
		return nil, fmt.Errorf("%w: q: %w", ErrScalar, err)
	}
	response, err := decodeScalars(parts.response)
	if err != nil {
		return nil, fmt.Errorf("%w: response: %w", ErrScalar, err)
	}
	e.f, e.beta, e.rho = response[:l.columns], response[l.columns], response[l.columns+1]

	c := firstChallenges(item.Key, item.Statement, l, parts.ciphertexts, parts.commitments)
	if err := c.second(parts.mask, parts.q); err != nil {
		return nil, err
	}
	e.derive(c, q)
	return e, nil
}

func (e *equations) decodePoints(parts parts) (err error) {
	spare := spareCiphertexts.Get().(*[]group.Ciphertext)
	e.ciphertexts, err = group.DecodeCiphertextsInto(*spare, parts.ciphertexts)
	if err != nil {
		return fmt.Errorf("ciphertexts: %w", err)
	}
	e.commitments = make([]group.Point, len(parts.commitments)/group.PointSize)
	if err := group.DecodePoints(e.commitments, parts.commitments); err != nil {
		return fmt.Errorf("commitments: %w", err)
	}
	mask, err := group.DecodeCiphertexts(parts.mask)
	if err != nil {
		return fmt.Errorf("mask: %w", err)
	}
	e.mask = &mask[0]
	return nil
}

func decodeScalars(b []byte) ([]group.Scalar, error) {
	scalars := make([]group.Scalar, len(b)/group.ScalarSize)
	for k := range scalars {
		if _, err := scalars[k].SetCanonicalBytes(b[k*group.ScalarSize:][:group.ScalarSize]); err != nil {
			return nil, fmt.Errorf("scalar %d: %w", k, group.ErrScalarEncoding)
		}
	}
	return scalars, nil
}

// derive sets p = Σ u_i q_i − Σ y_c f_c (f_c − U) and value = val(f) + x Σ γ_l T_l.
func (e *equations) derive(c *challenges, q []group.Scalar) {
	e.u, e.w = c.u, c.w
	var bigU, term group.Scalar
	for i := 1; i < len(c.u); i++ {
		bigU.Add(&bigU, &c.u[i])
	}
	e.p = *innerProduct(c.u, q)
	for k := range e.f {
		term.Multiply(&e.f[k], term.Subtract(&bigU, &e.f[k]))
		e.p.MultiplyAdd(&c.y[k], &term, &e.p)
	}
	e.value.Add(c.val(e.f), &c.total)
}

// weights has one factor for each of a report's equations.
type weights [3]group.Scalar

// weighted is a report's equations as they enter a batch.
type weighted struct {
	*equations
	z    weights
	item int // its index in the batch
}

var spareTerms = sync.Pool{New: func() any { return new(group.Terms) }}

// residue returns the weighted sum of left side minus right side, over every
// equation. It is the identity if they all hold.
func residue(batch []weighted) *group.Point {
	columns, size := 0, 0
	for _, e := range batch {
		columns = max(columns, len(e.f))
		size += 2*len(e.w) + len(e.u) + 6
	}
	terms := spareTerms.Get().(*group.Terms)
	defer spareTerms.Put(terms)
	defer terms.Reset()
	terms.Grow(size + columns)
	shared := make([]group.Scalar, columns) // the factor of each g_c
	for i := range batch {
		batch[i].addTo(terms, shared)
	}
	g := columnGenerators(columns)
	for k := range shared {
		terms.Add(&shared[k], &g[k])
	}
	return new(group.Point).VarTimeSum(terms)
}

func (e *weighted) addTo(terms *group.Terms, shared []group.Scalar) {
	var s group.Scalar
	var minus weights
	for k := range minus {
		minus[k].Negate(&e.z[k])
	}
	for i := range e.u {
		terms.Add(s.Multiply(&e.z[0], &e.u[i]), &e.commitments[i])
	}
	for k := range e.f {
		shared[k].MultiplyAdd(&minus[0], &e.f[k], &shared[k])
	}
	terms.Add(s.Multiply(&minus[0], &e.p), pointJ)
	terms.Add(s.Multiply(&minus[0], &e.beta), pointH)

	add := func(w *group.Scalar, c *group.Ciphertext) {
		terms.Add(s.Multiply(&e.z[1], w), &c.A)
		terms.Add(s.Multiply(&e.z[2], w), &c.B)
	}
	add(one, e.mask)
	for j := range e.ciphertexts {
		add(&e.w[j], &e.ciphertexts[j])
	}
	for j := range e.anchors {
		add(&e.w[len(e.ciphertexts)+j], &e.anchors[j])
	}
	terms.Add(s.MultiplyAdd(&minus[1], &e.rho, s.Multiply(&minus[2], &e.value)), pointG)
	terms.Add(s.Multiply(&minus[2], &e.rho), &e.key.point)
}

// firstFailure checks the equations one at a time, with no randomness.
func (e *equations) firstFailure() error {
	for k, reason := range []error{ErrCommitments, ErrRandomness, ErrCounts} {
		alone := weighted{equations: e}
		alone.z[k] = *one
		if !residue([]weighted{alone}).IsIdentity() {
			return reason
		}
	}
	return nil
}
