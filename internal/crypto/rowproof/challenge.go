package rowproof

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// challenges holds what prover and verifier both derive from the transcript.
type challenges struct {
	statement  *Statement
	layout     *layout
	transcript *transcript.Transcript

	// From the first hash.
	y     []group.Scalar // one for each column: forces bits
	e     []group.Scalar // one for each slot: ties plaintexts to the bits
	gamma []group.Scalar // one for each constraint
	// In a halved proof, y_c is the square of k_c = λ^(c+1). Its inverse is worked out with the u_i.
	lambda *group.Scalar
	overK  []group.Scalar

	// From the second hash.
	u     []group.Scalar // u_0 = 1 and u_i = 1/(x − i)
	w     []group.Scalar // one for each ciphertext, then for each anchor
	total group.Scalar   // x Σ γ_l T_l
}

// firstChallenges hashes the whole statement and the prover's first message.
func firstChallenges(key *Key, s *Statement, l *layout, ciphertexts, commitments []byte) *challenges {
	name := "row-proof"
	if l.halved {
		name = "row-proof/2"
	}
	t := transcript.New(name)
	t.Append("key", key.encoded)
	t.Append("context", s.Context)
	t.AppendUint64("bounds", s.Bounds...)
	t.AppendUint64("layout", uint64(l.rows), uint64(l.columns))
	t.AppendUint64("constraints", s.constraintWords()...)
	anchorBounds := make([]uint64, len(s.Anchors))
	for j := range s.Anchors {
		anchorBounds[j] = s.Anchors[j].Bound
	}
	t.AppendUint64("anchor-bounds", anchorBounds...)
	t.Append("anchors", s.anchorBytes())
	t.Append("ciphertexts", ciphertexts)
	t.Append("commitments", commitments)
	c := &challenges{statement: s, layout: l, transcript: t}
	if l.halved {
		c.lambda = t.Challenge("lambda")
		c.y = c.byColumn(scalars.Product(c.lambda, c.lambda))
	} else {
		c.y = t.Challenges128("y", l.columns)
	}
	c.e = t.Challenges128("e", len(l.slots))
	c.gamma = t.Challenges128("gamma", len(s.Constraints))
	return c
}

func (s *Statement) constraintWords() []uint64 {
	size := 0
	for _, c := range s.Constraints {
		size += 2 + 2*len(c.Terms)
	}
	words := make([]uint64, 0, size)
	for _, c := range s.Constraints {
		words = append(words, uint64(c.Total), uint64(len(c.Terms)))
		for _, term := range c.Terms {
			words = append(words, uint64(s.position(term)), uint64(term.Coefficient))
		}
	}
	return words
}

// second hashes the prover's second message, and derives the weights.
func (c *challenges) second(mask, q []byte) error {
	c.transcript.Append("mask", mask)
	c.transcript.Append("q", q)
	return c.evaluateAt(c.transcript.Challenge("x"))
}

var one = group.ScalarFromUint64(1)

func (c *challenges) evaluateAt(x *group.Scalar) error {
	c.u = make([]group.Scalar, c.layout.rows+1)
	c.u[0] = *one
	var zero group.Scalar
	if c.layout.halved {
		if c.lambda.Equal(&zero) == 1 {
			return ErrChallenge
		}
		c.u[0] = *c.lambda // until it has been inverted with the others
	}
	for i, difference := 1, *x; i < len(c.u); i++ {
		if difference.Subtract(&difference, one).Equal(&zero) == 1 {
			return ErrChallenge
		}
		c.u[i] = difference
	}
	scalars.VarTimeInvert(c.u)
	if c.layout.halved {
		c.overK = c.byColumn(&c.u[0])
		c.u[0] = *one
	}

	s := c.statement
	c.w = make([]group.Scalar, len(s.Bounds)+len(s.Anchors))
	// Most ciphertexts come in runs that go down a slot, row by row.
	places := c.layout.places
	for from, to := 0, 1; from < len(places); to++ {
		if at := places[from]; to == len(places) || places[to] != (place{at.row + to - from, at.slot}) {
			scalars.AddScaled(c.w[from:to], &c.e[at.slot], c.u[at.row:])
			from = to
		}
	}
	for l, constraint := range s.Constraints {
		xGamma := *scalars.Product(x, &c.gamma[l])
		group.AddMultiple(&c.total, constraint.Total, &xGamma)
		for _, term := range constraint.Terms {
			group.AddMultiple(&c.w[s.position(term)], term.Coefficient, &xGamma)
		}
	}
	return nil
}

// val returns Σ_t e_t Σ_c d_c v[c], over each slot t and its columns c.
func (c *challenges) val(v []group.Scalar) *group.Scalar {
	sum := new(group.Scalar)
	for t, s := range c.layout.slots {
		last := s.width - 1
		var value group.Scalar
		for k := last - 1; k >= 0; k-- {
			value.Add(value.Add(&value, &value), &v[s.first+k])
		}
		value.MultiplyAdd(group.ScalarFromUint64(s.weight(last)), &v[s.first+last], &value)
		sum.MultiplyAdd(&c.e[t], &value, sum)
	}
	return sum
}
