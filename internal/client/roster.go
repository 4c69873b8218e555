package client

import (
	"bytes"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A roster is the members of one epoch, as the client reaches them. It is immutable.
type roster struct {
	epoch   uint32
	members []*member // by rising id
}

func (r *roster) faulty() int { return identity.Faulty(len(r.members)) }

// present returns the newest roster that the client has seen a handover to.
func (c *Client) present() *roster {
	c.rosterMu.Lock()
	defer c.rosterMu.Unlock()
	trust, before := c.Trust(), c.roster
	if trust.Epoch() == before.epoch {
		return before
	}
	next, err := c.dialRoster(trust, before.members)
	if err != nil {
		panic(err) // only the key and the proxy can be at fault, and New has tried those
	}
	for _, m := range before.members {
		if !slices.Contains(next.members, m) {
			m.link.CloseIdleConnections()
		}
	}
	c.roster = next
	return next
}

// dialRoster keeps the links to those that were members before, and all that is known of them.
func (c *Client) dialRoster(trust *identity.Trust, before []*member) (*roster, error) {
	r, cards := &roster{epoch: trust.Epoch()}, trust.Cards()
	for _, card := range cards {
		if i := slices.IndexFunc(before, func(m *member) bool { return bytes.Equal(m.card.Key, card.Key) }); i >= 0 {
			r.members = append(r.members, before[i])
			continue
		}
		m, err := newMember(c.key, card, len(cards), c.routes)
		if err != nil {
			return nil, err
		}
		m.link.Tell(c.Seen)
		r.members = append(r.members, m)
	}
	return r, nil
}

// A Way is the client's link to a member, for calls of other services to share.
type Way struct {
	Card *wire.Card
	// Charged is for calls whose answers are read into memory. They share that member's bound with the client's own.
	Charged link.Charged
}

// Ways returns one for each present member, by rising id. A member's Link is the same for as long as it is in office.
func (c *Client) Ways() []Way {
	return lists.Map(c.present().members, func(m *member) Way { return Way{m.card, m.charged} })
}
