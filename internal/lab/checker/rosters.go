package checker

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This file follows "Changes of members" in docs/reference/protocol/checkpoints.md. No workload replaces a member.

// A Roster is the members of one epoch, by rising id.
type Roster []*wire.Member

func founders(g *wire.Genesis) (r Roster) {
	for id, card := range g.Members {
		r = append(r, &wire.Member{Id: uint32(id), Card: card})
	}
	return r
}

func (r Roster) quorum() int { return 2*len(r)/3 + 1 }

func (r Roster) count(is func(*wire.Member) bool) (n int) {
	for _, m := range r {
		if is(m) {
			n++
		}
	}
	return n
}

// byKey returns nil for a key that is no member's.
func (r Roster) byKey(key []byte) *wire.Member {
	if i := slices.IndexFunc(r, func(m *wire.Member) bool { return bytes.Equal(m.Card.Key, key) }); i >= 0 {
		return r[i]
	}
	return nil
}

func (r Roster) has(name string) bool {
	return slices.ContainsFunc(r, func(m *wire.Member) bool { return m.Card.Name == name })
}

func (r Roster) checkEndorsements(signed []byte, endorsements []*wire.Endorsement) error {
	if len(endorsements) != r.quorum() {
		return fmt.Errorf("it has %d endorsements, and the quorum is %d", len(endorsements), r.quorum())
	}
	for i, e := range endorsements {
		at := slices.IndexFunc(r, func(m *wire.Member) bool { return m.Id == e.Member })
		rising := i == 0 || e.Member > endorsements[i-1].Member
		if !rising || at < 0 || !ed25519.Verify(r[at].Card.Key, signed, e.Signature) {
			return fmt.Errorf("the endorsement of member %d is not good", e.Member)
		}
	}
	return nil
}

// everyoneOn returns those who are on any of the rosters.
func everyoneOn(rosters []Roster) (all Roster) {
	for _, m := range slices.Concat(rosters...) {
		if int(m.Id) == len(all) {
			all = append(all, m)
		}
	}
	return all
}

// A succession holds the rosters that handovers have proved so far. It is safe for concurrent use.
type succession struct {
	consortium []byte

	mu      sync.Mutex
	rosters []Roster // by epoch
	changes []*wire.Change
}

func (s *succession) known() []Roster {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.rosters)
}

func (s *succession) follow(h *wire.Handover) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	epoch := int(h.GetChange().GetRoster())
	if epoch >= len(s.rosters) {
		return errors.New("it skips a handover")
	}
	if err := s.rosters[epoch].checkEndorsements(digest("handover", s.consortium, encode(h.Change)), h.Endorsements); err != nil {
		return fmt.Errorf("its handover from roster %d: %w", epoch, err)
	}
	if epoch < len(s.changes) {
		if !proto.Equal(h.Change, s.changes[epoch]) {
			return fmt.Errorf("it has a second handover from roster %d", epoch)
		}
		return nil
	}
	next := slices.DeleteFunc(slices.Clone(s.rosters[epoch]), func(m *wire.Member) bool { return slices.Contains(h.Change.Remove, m.Card.Name) })
	for i, card := range h.Change.Add {
		next = append(next, &wire.Member{Id: uint32(len(everyoneOn(s.rosters)) + i), Card: card})
	}
	s.rosters, s.changes = append(s.rosters, next), append(s.changes, h.Change)
	return nil
}

func (s *succession) checkCertificate(c *wire.Certificate) error {
	if !bytes.Equal(c.GetCheckpoint().GetConsortium(), s.consortium) {
		return errors.New("its checkpoint is not this consortium's")
	}
	for _, h := range c.Handovers {
		if err := s.follow(h); err != nil {
			return err
		}
	}
	rosters := s.known()
	if int(c.Checkpoint.Roster) >= len(rosters) {
		return fmt.Errorf("no handover leads to its roster %d", c.Checkpoint.Roster)
	}
	return rosters[c.Checkpoint.Roster].checkEndorsements(digest("checkpoint", encode(c.Checkpoint)), c.Endorsements)
}

// rosters returns them by epoch.
func (h *History) rosters() []Roster { return append([]Roster{founders(h.Genesis)}, h.LaterRosters...) }

// handoverHeights returns that of the block in which each roster but the last handed over, as the ledger's newest roster has them.
func handoverHeights(rosters []Roster, newest *wire.Roster) (heights []uint64) {
	retired := 0
	for epoch := 1; epoch < len(rosters) && epoch <= int(newest.Epoch); epoch++ {
		if left := len(rosters[epoch-1]) - len(rosters[epoch]); left > 0 {
			heights, retired = append(heights, newest.RetiredHeights[retired]), retired+left
		} else {
			heights = append(heights, newest.JoinedHeights[len(everyoneOn(rosters[:epoch]))])
		}
	}
	return heights
}

// isQuorum reports whether the members are a quorum of a roster that counted vouches in some block of a range.
// Two do in the block of a handover, and what has reached its mark under one stands under the next.
func (q *inquiry) isQuorum(v *voices, from, to uint64) bool {
	first, _ := slices.BinarySearch(q.Ledger.Handovers, from)
	last, _ := slices.BinarySearch(q.Ledger.Handovers, to+1)
	return slices.ContainsFunc(q.byEpoch[first:last+1], func(r Roster) bool { return r.count(v.has) >= r.quorum() })
}
