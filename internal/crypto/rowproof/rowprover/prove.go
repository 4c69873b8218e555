// Package rowprover encrypts counts and makes the proof that package rowproof describes and checks. A prover builds the
// same statement as its verifier, and calls [Prove]. Every function is safe for concurrent use, and runs on the caller's goroutine.
//
// The tests that forge proofs are here too, since a forger is a prover.
package rowprover

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// ErrWitness is Prove's answer when the statement is false for the counts. Its
// text never depends on a count.
var ErrWitness = errors.New("the witness does not fit the statement")

// Witness is what the prover knows.
type Witness struct {
	// Counts has one entry for each of the statement's bounds.
	Counts []uint64
	// Anchors opens each of the statement's anchors.
	Anchors []rowproof.Opening
	// Seed, if set, fixes the ciphertexts' randomness, so that [Statement.Openings] can
	// recreate it later. It must be secret and uniform. The proof's own randomness
	// is always fresh.
	Seed *[32]byte
}

// Prove encrypts the counts under key and proves s. It returns the report, and
// the openings of its ciphertexts, which are as secret as the counts. For a
// witness that fits, its running time depends only on s.
func Prove(key *rowproof.Key, s *rowproof.Statement, w Witness) (report []byte, openings []rowproof.Opening, err error) {
	l, err := s.Layout()
	if err != nil {
		return nil, nil, err
	}
	if err := w.check(key, s); err != nil {
		return nil, nil, err
	}
	if w.Seed == nil {
		w.Seed = new([32]byte)
		rand.Read(w.Seed[:])
	}
	openings = Openings(s, key, w.Counts, w.Seed)

	p := newProver(l, w.Counts)
	ciphertexts, commitments := Encrypt(key, openings), p.commit()
	c := rowproof.FirstChallenges(key, s, l, ciphertexts, commitments)
	mask, q := p.mask(key, c), p.coefficients(c)
	if err := c.Second(mask, q); err != nil {
		return nil, nil, err
	}
	response := p.respond(c, slices.Concat(openings, w.Anchors))
	return slices.Concat(ciphertexts, commitments, mask, q, response), openings, nil
}

// check refuses a false statement, whose proof would fail in a way that shows by
// how much it is false. It branches only on the outcome as a whole.
func (w Witness) check(key *rowproof.Key, s *rowproof.Statement) error {
	if len(w.Counts) != len(s.Bounds) || len(w.Anchors) != len(s.Anchors) {
		return fmt.Errorf("%w: it needs %d counts and %d anchors", ErrWitness, len(s.Bounds), len(s.Anchors))
	}
	if subtle.ConstantTimeCompare(Encrypt(key, w.Anchors), s.AnchorBytes()) == 0 {
		return fmt.Errorf("%w: an anchor's opening is wrong", ErrWitness)
	}
	fits := 1
	counts := make([]group.Scalar, 0, len(w.Counts)+len(w.Anchors))
	for j, count := range w.Counts {
		_, over := bits.Sub64(s.Bounds[j], count, 0)
		fits &^= int(over)
		counts = append(counts, *group.ScalarFromUint64(count))
	}
	for j := range w.Anchors {
		counts = append(counts, *group.ScalarFromUint64(w.Anchors[j].Count))
	}
	for _, c := range s.Constraints {
		var sum group.Scalar
		for _, term := range c.Terms {
			group.AddMultiple(&sum, term.Coefficient, &counts[s.Position(term)])
		}
		fits &= sum.Equal(group.ScalarFromInt64(c.Total))
	}
	if fits == 0 {
		return fmt.Errorf("%w: a count is above its bound, or a constraint does not hold", ErrWitness)
	}
	return nil
}

// prover holds the secrets of one attempt. Answering two challenges with the
// same prover would reveal every bit.
type prover struct {
	b, byColumn []bitVector
	s           []group.Scalar // one for each column
	p, beta     []group.Scalar // one for each row, from 0
	rStar       group.Scalar
}

func newProver(l *rowproof.Layout, counts []uint64) *prover {
	p := &prover{
		s:     scalars.Random(l.Columns),
		p:     scalars.Random(l.Rows + 1),
		beta:  scalars.Random(l.Rows + 1),
		rStar: *group.RandomScalar(),
	}
	p.b, p.byColumn = spread(l, counts)
	return p
}

// commit returns C_0 = ⟨s, g⟩ + p_0 J + β_0 H and C_i = ⟨b_i, g⟩ + p_i J + β_i H.
func (p *prover) commit() []byte {
	rows := make([][]uint64, len(p.b))
	for i := range rows {
		rows[i] = p.b[i]
	}
	c := group.SubsetSums(rows, rowproof.Generators.Basis(len(p.s)))
	c[0] = group.BasisSums(rowproof.Generators.Basis(len(p.s)), p.s)[0]
	group.AddTableMults(c, p.p, rowproof.TableJ())
	group.AddTableMults(c, p.beta, rowproof.TableH())
	return group.AppendPoints(nil, c)
}

// mask returns (A*, B*), the encryption of val(s) with randomness r*.
func (p *prover) mask(key *rowproof.Key, c *rowproof.Challenges) []byte {
	mask := group.Encrypt(key.Table(), []uint64{0}, []group.Scalar{p.rStar})[0]
	mask.B.Add(&mask.B, new(group.Point).ScalarBaseMult(c.Val(p.s)))
	return mask.AppendTo(nil)
}

// coefficients returns q_0..q_R: p_i plus the coefficient of u_i in
// Σ_c y_c f_c (f_c − U), written in partial fractions.
func (p *prover) coefficients(c *rowproof.Challenges) []byte {
	q := slices.Clone(p.p)
	ys := make([]group.Scalar, len(p.s))
	var ysTotal group.Scalar
	for k := range ys {
		ysTotal.Add(&ysTotal, ys[k].Multiply(&c.Y[k], &p.s[k]))
		q[0].MultiplyAdd(&ys[k], &p.s[k], &q[0])
	}
	reciprocal := reciprocals(len(q))
	differing := make(bitVector, len(p.b[0]))
	for i := 1; i < len(q); i++ {
		set := scalars.TotalOf(ys, p.b[i])
		q[i].Add(&q[i], set.Subtract(set.Add(set, set), &ysTotal))
		for k := 1; k < i; k++ {
			term := scalars.TotalOf(c.Y, differing.xor(p.b[i], p.b[k])) // X_ik
			term.Multiply(term, &reciprocal[i-k])
			q[i].Subtract(&q[i], term)
			q[k].Add(&q[k], term)
		}
	}
	return appendScalars(nil, q...)
}

// reciprocals returns 1/k at each index k from 1 to n − 1.
func reciprocals(n int) []group.Scalar {
	r := make([]group.Scalar, n)
	for k := 1; k < n; k++ {
		r[k].Add(&r[k-1], rowproof.One)
	}
	scalars.VarTimeInvert(r[1:])
	return r
}

// respond returns f, β and ρ, or what stands for them.
func (p *prover) respond(c *rowproof.Challenges, openings []rowproof.Opening) []byte {
	f := make([]group.Scalar, len(p.s))
	for k := range f {
		f[k].Add(&p.s[k], scalars.TotalOf(c.U, p.byColumn[k]))
	}
	rho := p.rStar
	for j := range openings {
		scalars.AddProduct(&rho, &c.W[j], &openings[j].Randomness)
	}
	if c.Layout.Format == rowproof.Halved {
		return halve(c, f, *scalars.Dot(c.U, p.beta), rho)
	}
	return appendScalars(appendScalars(nil, f...), *scalars.Dot(c.U, p.beta), rho)
}

func appendScalars(b []byte, scalars ...group.Scalar) []byte {
	for k := range scalars {
		b = append(b, scalars[k].Bytes()...)
	}
	return b
}
