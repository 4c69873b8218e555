package simulation

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestSchedulesInWhichMembersAreAddedAndRemoved(t *testing.T) {
	playAll(t, seeds(16), kind{changing: true, resizing: true}, "additions", "removals", "liars added", "handovers with a tally half decrypted", "handovers during a job")
}

// resize returns a change to another number of members. Each roster has up to its own f of liars, and those who are removed go on lying.
func (w *world) resize() *wire.Change {
	members := w.Everyone()
	size := pick(w, slices.DeleteFunc([]int{4, 4, 5, 7, 10}, func(n int) bool { return n == len(members) })...)
	room, liars := identity.Faulty(size), slices.DeleteFunc(slices.Clone(w.liars), func(id uint32) bool { return !w.isMember(id) })
	if size < len(members) {
		w.events["removals"]++
		leavers := liars[min(room, len(liars)):]
		for len(members)-len(leavers) > size {
			if id := pick(w, members...); !slices.Contains(leavers, id) {
				leavers = append(leavers, id)
			}
		}
		return w.Exposing(w.Removal(leavers...))
	}
	w.events["additions"]++
	change := w.Exposing(w.Addition(size - len(members)))
	for i, newcomer := range identity.Newcomers(w.roster, change) {
		if len(liars)+i < room {
			w.liars = append(w.liars, newcomer.Id)
			w.events["liars added"]++
		} else {
			w.members = append(w.members, &member{id: newcomer.Id, sent: map[string]int{}})
		}
	}
	return change
}
