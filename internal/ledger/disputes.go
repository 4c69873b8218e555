package ledger

import (
	"bytes"
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A tally is published a block or two after its shares are sent, which is too soon for members to look at
// each other's evidence. So an accusation over a share outlives the tally's progress, and the agenda
// lists it for a while as a dispute, which asks every member to check it.
const (
	disputeMs = 120_000
	// maxDisputes is how many one member may have open against another. Each costs the others a sum.
	maxDisputes = 4
)

func (s *step) accuseMember(member uint32, ref *wire.ShareRef) bool {
	t, accused := tallies.get(s.View, numberID(ref.Tally)), identity.MemberByID(s.roster, ref.Member)
	if t.GetSeal() == nil || accused == nil || len(ref.Hash) != wire.HashSize {
		return false
	}
	disputed, room := s.disputing(member, ref)
	if t.Result != nil && !disputed && !room {
		return false
	}
	accusation := &wire.Accusation{Role: wire.Role_ROLE_MEMBER, Accused: ref.Member, Evidence: ref.Hash}
	counted, proved := s.accuse(member, t, accusation, accused.Card.Name, wire.Misconduct_MISCONDUCT_FALSE_SHARE)
	if !counted {
		return false
	}
	// Disputes lapse only here, since a timer would keep the ledger making blocks.
	s.agenda.Disputes = slices.DeleteFunc(s.agenda.Disputes, func(d *wire.Dispute) bool {
		return Lapsed(d, s.at) || proved && d.Tally == ref.Tally && d.Accused == ref.Member
	})
	if !proved && !disputed && room {
		s.agenda.Disputes = append(s.agenda.Disputes, &wire.Dispute{
			Tally: ref.Tally, Accused: ref.Member, Evidence: ref.Hash, Accuser: member, UntilMs: s.at.TimeMs + disputeMs,
		})
	}
	return true
}

// Lapsed reports whether a dispute has had its time.
func Lapsed(d *wire.Dispute, at *wire.Checkpoint) bool { return d.UntilMs <= at.TimeMs }

// disputing reports whether this evidence is in dispute, and whether the member may open a new dispute with its author.
func (s *step) disputing(member uint32, ref *wire.ShareRef) (disputed, room bool) {
	open := 0
	for _, d := range s.agenda.Disputes {
		if d.Accused != ref.Member || Lapsed(d, s.at) {
			continue
		}
		disputed = disputed || d.Tally == ref.Tally && bytes.Equal(d.Evidence, ref.Hash)
		if d.Accuser == member {
			open++
		}
	}
	return disputed, open < maxDisputes
}

// endProgress leaves of a published tally's progress only the accusations of members, so that each lie is recorded once.
func (s *step) endProgress(number uint64, progress *wire.Progress) {
	kept := slices.DeleteFunc(progress.Accusations, func(a *wire.Accusation) bool { return a.Role != wire.Role_ROLE_MEMBER })
	progresses.remove(s.View, numberID(number))
	if len(kept) > 0 {
		progresses.put(s.View, numberID(number), &wire.Progress{Accusations: kept})
	}
}
