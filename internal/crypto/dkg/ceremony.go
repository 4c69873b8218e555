package dkg

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/shamir"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// A Round says what a ceremony is waiting for.
type Round int

const (
	// Dealing waits for deals. It returns after Reviewing if complaints left
	// too few of them.
	Dealing Round = iota + 1
	// Reviewing waits for each member's complaints, or its word that it has none.
	Reviewing
	// Finished has a key, which nothing changes any more.
	Finished
	// Failed can never have a key, because more than f dealers lied. Remove
	// the members that [Ceremony.Faults] names, and start again.
	Failed
)

func (r Round) String() string {
	switch r {
	case Dealing:
		return "dealing"
	case Reviewing:
		return "reviewing"
	case Finished:
		return "finished"
	case Failed:
		return "failed"
	}
	return fmt.Sprintf("Round(%d)", int(r))
}

// ErrStale marks a message that an honest member may well have sent: a second
// copy, or one that its round ended before. Drop it and blame nobody.
var ErrStale = errors.New("the ceremony has no use for this message")

// A Ceremony is the public record of one key generation or resharing, and what
// follows from it. A method that returns an error leaves it unchanged. Methods
// that only read it are safe for concurrent use.
type Ceremony struct {
	config   Config
	dealers  []uint32
	dealKeys []group.Point // in the order of config.Members
	id       []byte        // digest of the config, to which every proof is bound
	record   []byte

	round    Round
	deals    []*deal         // in the order of the record, disqualified ones too
	reviewed map[uint32]bool // in the latest review round
	late     map[uint32]bool // members who complained after the end
	lies     []Fault
	key      *tally.Key
}

const digestSize = 32

// New starts a ceremony.
func New(config Config) (*Ceremony, error) {
	if err := config.check(); err != nil {
		return nil, fmt.Errorf("key generation: %w", err)
	}
	c := &Ceremony{
		config:  config.clone(),
		dealers: config.dealers(),
		record:  config.encode(),
		round:   Dealing,
		late:    map[uint32]bool{},
	}
	c.dealKeys = make([]group.Point, len(config.Members))
	for i, m := range config.Members {
		if err := c.dealKeys[i].Decode(m.DealKey[:]); err != nil {
			return nil, fmt.Errorf("key generation: %w", err)
		}
	}
	t := transcript.New("dkg-ceremony")
	t.Append("config", c.record)
	c.id = t.Bytes("id", digestSize)
	return c, nil
}

// Config returns the terms of the ceremony.
func (c *Ceremony) Config() Config { return c.config.clone() }

// Round returns what the ceremony is waiting for.
func (c *Ceremony) Round() Round { return c.round }

// Reviewed reports whether a member has spoken in the latest review round.
func (c *Ceremony) Reviewed(member uint32) bool { return c.reviewed[member] }

// Key returns the collective key and the members' public shares, or nil unless
// the ceremony has finished.
func (c *Ceremony) Key() *tally.Key { return c.key }

// AddDeal checks and records the deal of a dealer whom the caller has
// authenticated. A deal that anyone can see to be bad is refused and leaves no
// trace, so its dealer counts as silent.
func (c *Ceremony) AddDeal(dealer uint32, message []byte) error {
	d, err := c.admitDeal(dealer, message)
	if err != nil {
		return fmt.Errorf("deal of member %d: %w", dealer, err)
	}
	c.deals = append(c.deals, d)
	c.appendMessage(entryDeal, dealer, message)
	if len(c.deals) == len(c.dealers) {
		c.endDealing()
	}
	return nil
}

func (c *Ceremony) admitDeal(dealer uint32, message []byte) (*deal, error) {
	switch {
	case !slices.Contains(c.dealers, dealer):
		return nil, errors.New("it is not a dealer in this ceremony")
	case c.dealOf(dealer) != nil:
		return nil, fmt.Errorf("it has dealt already: %w", ErrStale)
	case c.round != Dealing:
		return nil, fmt.Errorf("the round is %v: %w", c.round, ErrStale)
	}
	return c.checkDeal(dealer, message)
}

// AddReview judges and records the review of a member whom the caller has
// authenticated. A true complaint disqualifies the dealer; a false one is
// recorded against the member, and the rest of its review is not heard.
//
// Once the ceremony has finished, a member who missed the last review round
// may still complain, once. That names the dealer and leaves the key as it is:
// see [Ceremony.Stranded].
func (c *Ceremony) AddReview(member uint32, message []byte) error {
	complaints, err := c.admitReview(member, message)
	if err != nil {
		return fmt.Errorf("review of member %d: %w", member, err)
	}
	c.judge(member, complaints)
	c.appendMessage(entryReview, member, message)
	if c.round == Finished {
		c.late[member] = true
		return nil
	}
	c.reviewed[member] = true
	if len(c.reviewed) == len(c.config.Members) {
		c.endReviewing()
	}
	return nil
}

func (c *Ceremony) admitReview(member uint32, message []byte) ([]*complaint, error) {
	switch {
	case c.position(member) < 0:
		return nil, errors.New("it is not a member in this ceremony")
	case c.round != Reviewing && c.round != Finished:
		return nil, fmt.Errorf("the round is %v: %w", c.round, ErrStale)
	case c.reviewed[member] || c.late[member]:
		return nil, fmt.Errorf("it has reviewed already: %w", ErrStale)
	}
	complaints, err := c.parseReview(message)
	if err == nil && c.round == Finished && len(complaints) == 0 {
		return nil, fmt.Errorf("the ceremony has finished, and the review has no complaint: %w", ErrStale)
	}
	return complaints, err
}

func (c *Ceremony) judge(member uint32, complaints []*complaint) {
	for _, complaint := range complaints {
		d := complaint.deal
		if d.disqualified {
			continue // another member got there first
		}
		if !c.upholds(member, complaint) {
			c.lies = append(c.lies, Fault{member, FalseComplaint, d.dealer})
			return
		}
		if c.round == Finished {
			c.lies = append(c.lies, Fault{d.dealer, BadDealFoundLate, member})
			continue
		}
		d.disqualified = true
		c.lies = append(c.lies, Fault{d.dealer, BadDeal, member})
	}
}

// Deadline ends the round if enough members have spoken in it, and reports
// whether it did. Enough is a threshold of qualified deals, or a quorum of
// reviews.
func (c *Ceremony) Deadline() bool {
	switch {
	case c.round == Dealing && len(c.qualified()) >= c.config.dealsNeeded():
		c.endDealing()
	case c.round == Reviewing && len(c.reviewed) >= c.config.Quorum:
		c.endReviewing()
	default:
		return false
	}
	c.record = append(c.record, entryDeadline)
	return true
}

func (c *Ceremony) endDealing() {
	c.round, c.reviewed = Reviewing, map[uint32]bool{}
}

func (c *Ceremony) endReviewing() {
	missing := c.config.dealsNeeded() - len(c.qualified())
	switch {
	case missing <= 0:
		c.finish()
	case missing <= len(c.dealers)-len(c.deals):
		c.round = Dealing
	default:
		c.round = Failed
	}
}

// finish combines the qualified deals' commitments, coefficient by coefficient.
func (c *Ceremony) finish() {
	deals := c.qualified()
	combine := c.combiner(deals)
	commitment := make(shamir.Commitment, c.config.Threshold)
	terms := make([]group.Point, len(deals))
	for k := range commitment {
		for i, d := range deals {
			terms[i] = d.commitment[k]
		}
		commitment[k] = *combine.Points(terms)
	}
	key, err := tally.NewKey(c.config.Epoch, c.config.memberIDs(), commitment)
	if err != nil {
		c.round = Failed // the secrets add up to 0, so every dealer colluded
		return
	}
	c.round, c.key = Finished, key
}

// combiner says how deals make a key: new secrets are added, and the shares of
// a previous key are interpolated.
func (c *Ceremony) combiner(deals []*deal) *shamir.Combiner {
	if c.config.Previous == nil {
		return shamir.Adder(len(deals))
	}
	dealers := make([]uint32, len(deals))
	for i, d := range deals {
		dealers[i] = d.dealer
	}
	return shamir.Interpolator(dealers)
}

func (c *Ceremony) qualified() []*deal {
	return slices.DeleteFunc(slices.Clone(c.deals), func(d *deal) bool { return d.disqualified })
}

func (c *Ceremony) dealOf(dealer uint32) *deal {
	for _, d := range c.deals {
		if d.dealer == dealer {
			return d
		}
	}
	return nil
}

// position returns the member's place in Config.Members, or -1.
func (c *Ceremony) position(member uint32) int {
	i, found := slices.BinarySearchFunc(c.config.Members, member, func(m Member, id uint32) int {
		return cmp.Compare(m.ID, id)
	})
	if !found {
		return -1
	}
	return i
}
