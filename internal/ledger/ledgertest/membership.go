package ledgertest

import (
	"crypto/ed25519"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Replacement returns the change that retires a member, and admits the one with another's name and key.
func (c *Consortium) Replacement(retire, admit uint32) *wire.Change {
	return &wire.Change{
		Roster: c.At.Roster, Threshold: c.Roster().Threshold,
		Retire: MemberName(retire), Admit: c.Member(admit).MemberCard(MemberName(admit), "localhost:1", "localhost:2"),
	}
}

// ChangeMotion returns the motion for a change of roster.
func ChangeMotion(change *wire.Change) *wire.Motion {
	return &wire.Motion{To: &wire.Motion_ChangeRoster{ChangeRoster: change}}
}

// HandOver returns a member's signature on a change.
func (c *Consortium) HandOver(member uint32, change *wire.Change) []byte {
	signature := ed25519.Sign(c.Member(member).Signer(), identity.HandoverDigest(c.Trust.ID, change))
	return c.Entry(MemberName(member), &wire.Entry{Step: &wire.Entry_HandOver{HandOver: signature}})
}

// Change takes a change of roster from its motion to the new roster's own key.
func (c *Consortium) Change(change *wire.Change) {
	old, next := c.Everyone(), Must(identity.Succeed(c.Roster(), change))
	c.Accept(Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, ChangeMotion(change)) })...)
	var reviewers []uint32
	for _, member := range next.Members {
		reviewers = append(reviewers, member.Id)
	}
	for !Must(c.View().Reconfiguration()).Ready {
		c.Accept(Each(old, c.Dealing)...)
		c.Accept(Each(reviewers, c.Dealing)...)
	}
	c.Accept(Each(c.Quorum(), func(m uint32) []byte { return c.HandOver(m, change) })...)
	for range 2 {
		c.Accept(Each(c.Everyone(), c.Dealing)...)
	}
}

// RevocationMotion returns the motion to revoke a key. The successor may be nil.
func RevocationMotion(key, successor []byte) *wire.Motion {
	return &wire.Motion{To: &wire.Motion_Revoke{Revoke: &wire.Revocation{Key: key, Successor: successor}}}
}
