// Package shamir is Shamir's secret sharing with Feldman's commitments.
//
// Members are named by IDs that count from 0, and member i's share is the
// polynomial's value at i + 1. Secrets and shares are handled in constant
// time; IDs and points are public.
package shamir

import "github.com/tallyboard/tallyboard/internal/crypto/group"

func abscissa(member uint32) int64 { return int64(member) + 1 }

// A Polynomial shares the secret that is its first coefficient. Its length is
// the threshold.
type Polynomial []group.Scalar

// NewPolynomial shares secret with fresh randomness.
func NewPolynomial(secret *group.Scalar, threshold int) Polynomial {
	p := Polynomial{*secret}
	for len(p) < threshold {
		p = append(p, *group.RandomScalar())
	}
	return p
}

// Share returns a member's share.
func (p Polynomial) Share(member uint32) *group.Scalar {
	x, share := group.ScalarFromInt64(abscissa(member)), new(group.Scalar)
	for k := len(p) - 1; k >= 0; k-- {
		share.MultiplyAdd(share, x, &p[k])
	}
	return share
}

// Commit returns each coefficient times G.
func (p Polynomial) Commit() Commitment {
	c := make(Commitment, len(p))
	for k := range p {
		c[k].ScalarBaseMult(&p[k])
	}
	return c
}

// A Commitment is the public image of a [Polynomial].
type Commitment []group.Point

// PublicShare returns a member's share times G.
func (c Commitment) PublicShare(member uint32) *group.Point {
	var share group.Point
	for k := len(c) - 1; k >= 0; k-- {
		share.VarTimeSmallMult([]int64{abscissa(member), 1}, []group.Point{share, c[k]})
	}
	return &share
}

// Matches reports whether share is the member's.
func (c Commitment) Matches(member uint32, share *group.Scalar) bool {
	return new(group.Point).ScalarBaseMult(share).Equal(c.PublicShare(member))
}

// AppendTo appends the encodings of the coefficients to b.
func (c Commitment) AppendTo(b []byte) []byte {
	for k := range c {
		b = c[k].AppendTo(b)
	}
	return b
}
