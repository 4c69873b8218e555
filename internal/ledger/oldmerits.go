package ledger

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Version 1 recorded no merit, and version 2 only the greatest of each team's, over any cohort. So after their state is migrated,
// the members state that of every earlier score, newest first, and the rules find each team's best as if those had just been published.

// meritsStep is how many tallies one entry speaks of.
const meritsStep = 128

func (s *step) askForOldMerits() {
	if s.agenda.Tallies > 0 {
		state.OldScores.Put(s.View, state.Only, &wire.OldScores{SwitchHeight: s.At().Height, Left: s.agenda.Tallies})
	}
}

// MeritsEntry returns what a member should say next, or nil.
func (v *View) MeritsEntry(member uint32, meritOf func(*wire.Tally) int64) (_ *wire.Entry, err error) {
	defer state.Catch(&err)
	newest, due := v.meritsDue(member)
	if due == nil {
		return nil, nil
	}
	word := &wire.Merits{Newest: newest, Merits: make([]int64, len(due))}
	for i, t := range due {
		if t != nil {
			word.Merits[i] = meritOf(t)
		}
	}
	return &wire.Entry{Step: &wire.Entry_Merits{Merits: word}}, nil
}

// meritsDue returns the tallies of which a member should speak next, counting down from the newest, or none. One that needs no merit is nil.
func (v *View) meritsDue(member uint32) (newest uint64, due []*wire.Tally) {
	old := state.OldScores.Get(v, state.Only)
	if old == nil || slices.Contains(old.Members, member) {
		return 0, nil
	}
	due = make([]*wire.Tally, min(old.Left, meritsStep))
	for i := range due {
		if t := state.Tallies.Must(v, state.NumberID(old.Left-uint64(i))); t.Result != nil && v.takesMerit(t) {
			due[i] = t
		}
	}
	return old.Left, due
}

func (s *step) stateMerits(member uint32, word *wire.Merits) error {
	newest, due := s.meritsDue(member)
	if due == nil || word.GetNewest() != newest || len(word.Merits) != len(due) {
		return wire.Refuse(wire.Reason_REASON_REPLAYED, "the ledger does not wait for these merits")
	}
	old := state.OldScores.Must(s.View, state.Only)
	old.Members, old.Words = append(old.Members, member), append(old.Words, word)
	if serving(s.roster, old.Members) < s.quorum {
		return nil
	}
	for i, t := range due {
		old.Left--
		if t != nil && t.Result.At.Height < old.SwitchHeight { // a later one's merit came with its decryption
			s.noteMerit(state.Contenders.Edit(s.View, state.PairID(t.Panel, t.Team)), t, s.medianWord(old, i))
		}
	}
	old.Members, old.Words = nil, nil
	if old.Left == 0 {
		state.OldScores.Remove(s.View, state.Only)
	}
	return nil
}

func (s *step) medianWord(old *wire.OldScores, place int) int64 {
	var merits []int64
	for i, word := range old.Words {
		if identity.MemberByID(s.roster, old.Members[i]) != nil {
			merits = append(merits, word.Merits[place])
		}
	}
	return median(merits)
}

// median returns the greater of two.
func median(merits []int64) int64 { return slices.Sorted(slices.Values(merits))[len(merits)/2] }
