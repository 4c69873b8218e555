package dkg

import (
	"cmp"
	"fmt"
	"slices"
)

// A Reason says what a member did wrong.
type Reason string

const (
	// NoDeal is a dealer's silence, which need not be its fault.
	NoDeal Reason = "no deal"
	// NoReview is a member's silence in the last review round.
	NoReview Reason = "no review"
	// BadDeal is a proven lie. The deal is no part of the key.
	BadDeal Reason = "bad deal"
	// BadDealFoundLate is a lie proven after the deal became part of the key.
	BadDealFoundLate Reason = "bad deal, found late"
	// FalseComplaint is a complaint against a good share, or without a valid proof.
	FalseComplaint Reason = "false complaint"
)

// Lie reports whether the reason is a proven lie, as opposed to silence.
func (r Reason) Lie() bool { return r != NoDeal && r != NoReview }

// A Fault names a member who was silent or lied.
type Fault struct {
	Member uint32
	Reason Reason
	// Against is the member whom a lie wronged. For silence it is Member.
	Against uint32
}

func (f Fault) String() string {
	if f.Reason.Lie() {
		return fmt.Sprintf("member %d: %s (against member %d)", f.Member, f.Reason, f.Against)
	}
	return fmt.Sprintf("member %d: %s", f.Member, f.Reason)
}

// Faults returns the faults so far, in order of member. Lies appear as they
// are proven, and silence once the ceremony is over.
func (c *Ceremony) Faults() []Fault {
	faults := slices.Clone(c.lies)
	if c.round == Finished || c.round == Failed {
		for _, id := range c.dealers {
			if c.dealOf(id) == nil {
				faults = append(faults, Fault{id, NoDeal, id})
			}
		}
		for _, m := range c.config.Members {
			if !c.reviewed[m.ID] {
				faults = append(faults, Fault{m.ID, NoReview, m.ID})
			}
		}
	}
	slices.SortStableFunc(faults, func(a, b Fault) int { return cmp.Compare(a.Member, b.Member) })
	return faults
}

// Stranded returns, in rising order, the members who proved after the end that
// the key holds a bad deal to them. They have no key share until the others
// reshare the key.
func (c *Ceremony) Stranded() []uint32 {
	var ids []uint32
	for _, f := range c.lies {
		if f.Reason == BadDealFoundLate {
			ids = append(ids, f.Against)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
