package ledger

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// DescribeLie says what a liar did, for people to read. No rule depends on the words.
func DescribeLie(lie *wire.Lie) string {
	switch lie.GetKind() {
	case wire.Misconduct_MISCONDUCT_FALSE_REPORT:
		return "signed a report with a false proof"
	case wire.Misconduct_MISCONDUCT_FALSE_SHARE:
		return "signed a false decryption share"
	case wire.Misconduct_MISCONDUCT_TWO_COMMITMENTS:
		return "committed to two sets of results"
	case wire.Misconduct_MISCONDUCT_FALSE_COIN_SHARE:
		return "signed a false share of a coin"
	case wire.Misconduct_MISCONDUCT_TWO_CHECKPOINTS:
		return fmt.Sprint("signed two checkpoints at height ", lie.Height)
	case wire.Misconduct_MISCONDUCT_TWO_VOTES:
		return fmt.Sprint("voted twice at height ", lie.Height)
	case wire.Misconduct_MISCONDUCT_BAD_DEAL:
		return fmt.Sprint("bad deal in key generation ", lie.Ceremony)
	}
	return "misconduct of a kind that this program does not know; upgrade it"
}

// OnRecord reports whether a party's lie over this tally is on record.
func OnRecord(progress *wire.Progress, role wire.Role, accused uint32, faulty int) bool {
	return slices.ContainsFunc(progress.Accusations, func(a *wire.Accusation) bool {
		return a.Role == role && a.Accused == accused && isOnRecord(a, faulty)
	})
}

// isOnRecord goes by the number of accusers only for an accusation of version 1, since f may have changed.
func isOnRecord(a *wire.Accusation, faulty int) bool {
	return a.GetOnRecord() || (a.OnRecord == nil && len(a.Accusers) > faulty)
}

// HasAccused reports whether it is no use for a member to bring new evidence against this party
// over this tally: it has accused it already, or the lie is on record.
func HasAccused(progress *wire.Progress, member uint32, role wire.Role, accused uint32, faulty int) bool {
	return slices.ContainsFunc(progress.Accusations, func(a *wire.Accusation) bool {
		return a.Role == role && a.Accused == accused && (isOnRecord(a, faulty) || slices.Contains(a.Accusers, member))
	})
}

// accuse counts one member's accusation. With f+1 on the same evidence, an honest member has
// checked it and keeps it, and the lie goes on record. A liar may give each member different
// evidence, so one that has brought its own can still join another's accusation.
func (s *step) accuse(member uint32, t *wire.Tally, accusation *wire.Accusation, name string, kind wire.Misconduct) (counted, proved bool) {
	progress := state.Progresses.Edit(s.View, state.NumberID(t.Number))
	if OnRecord(progress, accusation.Role, accusation.Accused, s.faulty) {
		return false, false
	}
	same := slices.IndexFunc(progress.Accusations, func(a *wire.Accusation) bool {
		return a.Role == accusation.Role && a.Accused == accusation.Accused && bytes.Equal(a.Evidence, accusation.Evidence)
	})
	switch {
	case same >= 0:
		accusation = progress.Accusations[same]
	case HasAccused(progress, member, accusation.Role, accusation.Accused, s.faulty):
		return false, false
	default:
		progress.Accusations = append(progress.Accusations, accusation)
	}
	if !add(&accusation.Accusers, member) {
		return false, false
	}
	// An accusation can outlast a handover, and the liars of two rosters must not add up.
	accusation.Accusers = slices.DeleteFunc(accusation.Accusers, func(id uint32) bool { return identity.MemberByID(s.roster, id) == nil })
	accusation.OnRecord = new(len(accusation.Accusers) > s.faulty)
	if !accusation.GetOnRecord() {
		return true, false
	}
	s.recordLie(&wire.Lie{Liar: &wire.Party{Role: accusation.Role, Name: name}, Kind: kind, Tally: t.Number, Evidence: accusation.Evidence})
	return true, true
}

func (s *step) recordLie(lie *wire.Lie) {
	directory := state.Directories.Edit(s.View, state.Only)
	directory.Lies++
	lie.At = s.now()
	state.Lies.Put(s.View, state.NumberID(directory.Lies), lie)
}
