package dkg

import (
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

// A Message is what a member has to send to the ledger. Exactly one of Deal
// and Review is set.
type Message struct {
	Sender uint32
	Deal   []byte // for [Ceremony.AddDeal]
	Review []byte // for [Ceremony.AddReview]
}

// Next returns what the holder of key should send now, or nil if nothing. In a
// resharing, previous is its share of the previous key; a member without one
// passes nil, and only reviews.
//
// Next keeps no state. Each call makes a new message, and it is safe to send
// several, across restarts too: the first that the ledger orders counts.
func (c *Ceremony) Next(key *PrivateKey, previous *tally.KeyShare) *Message {
	if c.round == Dealing {
		dealer, f := c.polynomialToDeal(key, previous)
		if f == nil || c.dealOf(dealer) != nil {
			return nil
		}
		return &Message{Sender: dealer, Deal: c.makeDeal(dealer, f, f.Share)}
	}
	member, ok := c.memberWith(key)
	if !ok || c.round == Failed || c.reviewed[member] || c.late[member] {
		return nil
	}
	var complaints []*complaint
	for _, dealer := range c.dealers {
		d := c.dealOf(dealer)
		if d != nil && !d.disqualified && !d.commitment.Matches(member, c.unpad(d, member, key.sharedWith(d))) {
			complaints = append(complaints, c.makeComplaint(d, member, key))
		}
	}
	if c.round == Finished && len(complaints) == 0 {
		return nil
	}
	return &Message{Sender: member, Review: c.encodeReview(complaints)}
}

// polynomialToDeal returns nil to one who is not a dealer.
func (c *Ceremony) polynomialToDeal(key *PrivateKey, previous *tally.KeyShare) (uint32, shamir.Polynomial) {
	if c.config.Previous == nil {
		if member, ok := c.memberWith(key); ok {
			return member, shamir.NewPolynomial(group.RandomScalar(), c.config.Threshold)
		}
	} else if previous != nil && previous.Key().Equal(c.config.Previous) {
		return previous.Member(), previous.Reshare(c.config.Threshold)
	}
	return 0, nil
}

func (c *Ceremony) memberWith(key *PrivateKey) (uint32, bool) {
	for _, m := range c.config.Members {
		if m.DealKey == key.public {
			return m.ID, true
		}
	}
	return 0, false
}

// ErrStranded means that the key holds a bad deal to this member, who was away
// when it could have complained. Send what [Ceremony.Next] returns, which names
// the dealer, and wait for a resharing.
var ErrStranded = errors.New("a bad deal left the member without a key share until the key is reshared")

// Share rebuilds the key share of the holder of key from a finished record.
func (c *Ceremony) Share(key *PrivateKey) (*tally.KeyShare, error) {
	if c.round != Finished {
		return nil, fmt.Errorf("key generation has not finished: it is %v", c.round)
	}
	member, ok := c.memberWith(key)
	if !ok {
		return nil, errors.New("no member of this key generation has that deal key")
	}
	deals := c.qualified()
	shares := make([]group.Scalar, len(deals))
	for i, d := range deals {
		shares[i] = *c.unpad(d, member, key.sharedWith(d))
	}
	share, err := tally.NewKeyShare(c.key, member, c.combiner(deals).Scalars(shares))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrStranded, err)
	}
	return share, nil
}
