// Package dkgprover makes the deals that package dkg describes and checks. A member asks [Next] what to send.
package dkgprover

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/dkg"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

// MakeDeal deals f, giving each member what share returns. An honest dealer uses [Next].
// This is for tests, whose dealers lie about a share and prove the rest as well as they can.
func MakeDeal(c *dkg.Ceremony, dealer uint32, f shamir.Polynomial, share func(member uint32) *group.Scalar) []byte {
	var shares []sealedShare
	for i, m := range c.Config().Members {
		shares = append(shares, sealChunks(c, dealer, i, chunksOf(share(m.ID))))
	}
	return proveDeal(c, dealer, f.Commit(), &f[0], shares)
}

// proveDeal puts a deal together from its sealed shares.
func proveDeal(c *dkg.Ceremony, dealer uint32, commitment shamir.Commitment, a0 *group.Scalar, shares []sealedShare) []byte {
	var sealed, proofs []byte
	for _, s := range shares {
		sealed = append(sealed, s.report[:dkg.SealedShareSize]...)
	}
	k, body := group.RandomScalar(), append(commitment.AppendTo(nil), c.DigestOf(dealer, sealed)...)
	challenge := c.DealChallenge(dealer, body, new(group.Point).ScalarBaseMult(k))
	head := appendScalars(body, challenge, k.MultiplyAdd(challenge, a0, k))
	for i, s := range shares {
		proofs = append(proofs, proveShare(c, dealer, head, i, s)...)
	}
	return slices.Concat(head, sealed, proofs)
}

func appendScalars(b []byte, scalars ...*group.Scalar) []byte {
	for _, s := range scalars {
		b = append(b, s.Bytes()...)
	}
	return b
}

// A Message is what a member has to send to the ledger.
type Message struct {
	Sender uint32
	Deal   []byte // for [dkg.Ceremony.AddDeal]
}

// Next returns what the holder of key should send now, or nil if nothing. In a
// resharing, previous is its share of the previous key; a member without one
// passes nil, and has nothing to send.
//
// Next keeps no state. Each call makes a new deal, and it is safe to send
// several, across restarts too: the first that the ledger orders counts.
func Next(c *dkg.Ceremony, key *dkg.PrivateKey, previous *tally.KeyShare) *Message {
	dealer, f := polynomialToDeal(c, key, previous)
	if f == nil || c.Awaits(dealer) != nil {
		return nil
	}
	return &Message{Sender: dealer, Deal: MakeDeal(c, dealer, f, f.Share)}
}

// polynomialToDeal returns nil to one who is not a dealer.
func polynomialToDeal(c *dkg.Ceremony, key *dkg.PrivateKey, previous *tally.KeyShare) (uint32, shamir.Polynomial) {
	config := c.Config()
	if config.Previous == nil {
		if member, ok := c.MemberWith(key); ok {
			return member, shamir.NewPolynomial(group.RandomScalar(), config.Threshold)
		}
	} else if previous != nil && previous.Key().Equal(config.Previous) {
		return previous.Member(), previous.Reshare(config.Threshold)
	}
	return 0, nil
}
