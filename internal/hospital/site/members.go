package site

import (
	"encoding/binary"
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// A Member is one of the consortium, as the hospital reaches it. It is the same value for as long as it is in office.
type Member struct {
	Card     *wire.Card
	Hospital wireconnect.HospitalServiceClient
	Recovery wireconnect.RecoveryServiceClient
	Link     *link.Link
}

// Members returns the present ones, and a channel that is closed once the hospital has seen a later handover.
// Each hospital lists them from a different one on, which spreads the load.
func (s *Site) Members() (members []*Member, changed <-chan struct{}) {
	_, changed = s.Verifier.Watch()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, way := range s.Client.Ways() {
		l := way.Charged.Link
		if s.members[l] == nil {
			s.members[l] = &Member{Card: way.Card, Link: l, Hospital: wireconnect.NewHospitalServiceClient(way.Charged, l.URL, link.Calling(link.MaxRequest)),
				Recovery: wireconnect.NewRecoveryServiceClient(way.Charged, l.URL, link.Calling(link.MaxRequest))}
		}
		members = append(members, s.members[l])
	}
	return From(members, int(binary.BigEndian.Uint16(s.Key.Public()))), changed
}

// From returns all of some members, beginning at one and going round.
func From(members []*Member, first int) []*Member {
	first %= len(members)
	return slices.Concat(members[first:], members[:first])
}

// Faulty returns f among the present members.
func (s *Site) Faulty() int { return identity.Faulty(len(s.Verifier.Trust().Latest().Members)) }
