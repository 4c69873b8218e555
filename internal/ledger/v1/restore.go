package v1

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A member that may have helped to fork the ledger notes the height from which it went on. The last restore is as far as the
// notes of f+1 present members have reached. So it never passes an honest member's note, however long liars wait, and no note need lapse.

// noteRestore takes a member's note in the place of its earlier one.
func (s *step) noteRestore(member uint32, note *wire.RestoreNote) error {
	if note.GetHeight() >= s.at.Height || int(note.GetChallenges()) > len(directories.get(s.View, only).GetChallenges()) {
		return wire.Refuse(wire.Reason_REASON_CONFLICT, "this note of a restore is not of this ledger's past")
	}
	if _, holds := HoldsNote(restores.get(s.View, only), member, note); holds {
		return wire.Refuse(wire.Reason_REASON_REPLAYED, "this note of a restore holds nothing new")
	}
	record := restores.edit(s.View, only)
	note = furthest(note, noteOf(record, member))
	record.Notes = slices.DeleteFunc(record.Notes, func(n *wire.MemberNote) bool {
		return n.Member == member || identity.MemberByID(s.roster, n.Member) == nil
	})
	record.Notes = append(record.Notes, &wire.MemberNote{Member: member, Note: note})
	if len(record.Notes) <= s.faulty {
		return nil
	}
	var (
		heights []uint64
		counts  []uint32
	)
	for _, n := range record.Notes {
		heights, counts = append(heights, n.Note.Height), append(counts, n.Note.Challenges)
	}
	slices.Sort(heights)
	slices.Sort(counts)
	assured := len(heights) - 1 - s.faulty
	record.Last = furthest(record.Last, &wire.RestoreNote{Height: heights[assured], Challenges: counts[assured]})
	record.Notes = slices.DeleteFunc(record.Notes, func(n *wire.MemberNote) bool { return reaches(record.Last, n.Note) })
	return nil
}

// HoldsNote reports whether the last restore reaches a member's note, and whether the ledger has the note in that way or as the member's own.
func HoldsNote(record *wire.Restores, member uint32, note *wire.RestoreNote) (reached, holds bool) {
	reached = reaches(record.GetLast(), note)
	return reached, reached || reaches(noteOf(record, member), note)
}

func noteOf(record *wire.Restores, member uint32) *wire.RestoreNote {
	for _, n := range record.GetNotes() {
		if n.Member == member {
			return n.Note
		}
	}
	return nil
}

func reaches(a, b *wire.RestoreNote) bool {
	return a.GetHeight() >= b.GetHeight() && a.GetChallenges() >= b.GetChallenges()
}

func furthest(a, b *wire.RestoreNote) *wire.RestoreNote {
	return &wire.RestoreNote{Height: max(a.GetHeight(), b.GetHeight()), Challenges: max(a.GetChallenges(), b.GetChallenges())}
}
