package rowproof

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// Challenges holds what prover and verifier both derive from the transcript.
type Challenges struct {
	statement  *Statement
	Layout     *Layout
	Transcript *transcript.Transcript

	// From the first hash.
	Y     []group.Scalar // one for each column: forces bits
	E     []group.Scalar // one for each slot: ties plaintexts to the bits
	gamma []group.Scalar // one for each constraint
	// In a halved proof, y_c is the square of k_c = λ^(c+1), and otherwise λ is 1. Its inverse is worked out with the u_i.
	Lambda     *group.Scalar
	overLambda group.Scalar
	OverK      []group.Scalar

	// From the second hash.
	U     []group.Scalar // u_0 = 1 and u_i = 1/(x − i)
	W     []group.Scalar // one for each ciphertext, then for each anchor
	total group.Scalar   // x Σ γ_l T_l
}

// FirstChallenges hashes the whole statement and the prover's first message.
func FirstChallenges(key *Key, s *Statement, l *Layout, ciphertexts, commitments []byte) *Challenges {
	t := transcript.New(l.Format.steps().protocol())
	t.Append("key", key.Encoded)
	t.Append("context", s.Context)
	t.AppendUint64("bounds", s.Bounds...)
	t.AppendUint64("layout", uint64(l.Rows), uint64(l.Columns))
	t.AppendUint64("constraints", s.constraintWords()...)
	anchorBounds := make([]uint64, len(s.Anchors))
	for j := range s.Anchors {
		anchorBounds[j] = s.Anchors[j].Bound
	}
	t.AppendUint64("anchor-bounds", anchorBounds...)
	t.Append("anchors", s.AnchorBytes())
	t.Append("ciphertexts", ciphertexts)
	t.Append("commitments", commitments)
	c := &Challenges{statement: s, Layout: l, Transcript: t}
	l.Format.steps().weighColumns(c)
	c.E = t.Challenges128("e", len(l.Slots))
	c.gamma = t.Challenges128("gamma", len(s.Constraints))
	return c
}

func (s *Statement) constraintWords() []uint64 {
	words := make([]uint64, 0, lists.SumOf(s.Constraints, func(c Constraint) int { return 2 + 2*len(c.Terms) }))
	for _, c := range s.Constraints {
		words = append(words, uint64(c.Total), uint64(len(c.Terms)))
		for _, term := range c.Terms {
			words = append(words, uint64(s.Position(term)), uint64(term.Coefficient))
		}
	}
	return words
}

// Second hashes the prover's second message, and derives the weights.
func (c *Challenges) Second(mask, q []byte) error {
	c.Transcript.Append("mask", mask)
	c.Transcript.Append("q", q)
	return c.EvaluateAt(c.Transcript.Challenge("x"))
}

var One = group.ScalarFromUint64(1)

func (c *Challenges) EvaluateAt(x *group.Scalar) error {
	c.U = make([]group.Scalar, c.Layout.Rows+1)
	var zero group.Scalar
	if c.Lambda.Equal(&zero) == 1 {
		return ErrChallenge
	}
	c.U[0] = *c.Lambda // until it has been inverted with the others
	for i, difference := 1, *x; i < len(c.U); i++ {
		if difference.Subtract(&difference, One).Equal(&zero) == 1 {
			return ErrChallenge
		}
		c.U[i] = difference
	}
	scalars.VarTimeInvert(c.U)
	c.overLambda, c.U[0] = c.U[0], *One

	s := c.statement
	c.W = make([]group.Scalar, len(s.Bounds)+len(s.Anchors))
	// Most ciphertexts come in runs that go down a slot, row by row.
	places := c.Layout.Places
	for from, to := 0, 1; from < len(places); to++ {
		if at := places[from]; to == len(places) || places[to] != (Place{at.Row + to - from, at.Slot}) {
			scalars.AddScaled(c.W[from:to], &c.E[at.Slot], c.U[at.Row:])
			from = to
		}
	}
	for l, constraint := range s.Constraints {
		xGamma := *scalars.Product(x, &c.gamma[l])
		group.AddMultiple(&c.total, constraint.Total, &xGamma)
		for _, term := range constraint.Terms {
			group.AddMultiple(&c.W[s.Position(term)], term.Coefficient, &xGamma)
		}
	}
	return nil
}

// Val returns Σ_t e_t Σ_c d_c v[c], over each slot t and its columns c.
func (c *Challenges) Val(v []group.Scalar) *group.Scalar {
	sum := new(group.Scalar)
	for t, s := range c.Layout.Slots {
		last := s.Width - 1
		var value group.Scalar
		for k := last - 1; k >= 0; k-- {
			value.Add(value.Add(&value, &value), &v[s.First+k])
		}
		value.MultiplyAdd(group.ScalarFromUint64(s.Weight(last)), &v[s.First+last], &value)
		sum.MultiplyAdd(&c.E[t], &value, sum)
	}
	return sum
}
