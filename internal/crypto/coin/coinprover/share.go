// Package coinprover makes a member's share of a toss, which package coin describes and checks.
package coinprover

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

// Share returns a member's share of the toss. The same toss always gives the
// same bytes, across restarts too.
func Share(t *coin.Toss, s *tally.KeyShare) ([]byte, error) {
	if !s.Key().Equal(t.Key()) {
		return nil, fmt.Errorf("coin: member %d's key share is of epoch %d, and the toss of epoch %d", s.Member(), s.Key().Epoch(), t.Key().Epoch())
	}
	x, times := s.Secret(), group.Multiplier(t.Point())
	return prove(t, s.Member(), x, times(x).Bytes(), times), nil
}

// prove appends the proof to the encoding of D. times multiplies P.
func prove(t *coin.Toss, member uint32, x *group.Scalar, d []byte, times func(*group.Scalar) *group.Point) []byte {
	// The nonce is hashed from the secret and all that the challenge depends on,
	// as in Ed25519, so that no nonce can meet two challenges.
	h := t.Transcript("coin-nonce", member, d)
	h.Append("secret", x.Bytes())
	k := h.Challenge("k")

	points := group.AppendPoints(d, []group.Point{*new(group.Point).ScalarBaseMult(k), *times(k)})
	z := k.MultiplyAdd(t.Challenge(member, points), x, k)
	return append(points, z.Bytes()...)
}
