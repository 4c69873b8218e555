package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A final's tallies all begin in one block, but each hospital is asked for them a few at a time, at its own pace. Every block reads
// and writes what each hospital owes, so its work would otherwise grow with the finalists times the hospitals.

// dueFinalists is how many a hospital owes at once, apart from those that it has claimed. It is more than any hospital works on side by side.
const dueFinalists = 128

func hasRoomForFinalist(duty *wire.Duty) bool {
	return len(duty.Owed)-len(duty.Overruns) < dueFinalists
}

// deferFinalist notes that a hospital has yet to be asked for a finalist.
func deferFinalist(duty *wire.Duty, number uint64) {
	duty.DeferredFrom = min(cmp.Or(duty.DeferredFrom, number), number)
}

// askForFinalists follows the beginning of a final's tallies.
func (s *step) askForFinalists(panel string, first uint64) {
	for _, seat := range s.finalSeats(panel) {
		_, duty := s.seated(panel, seat)
		deferFinalist(duty, first)
		s.askForDeferred(duty)
	}
}

// askForDeferred must follow whatever makes room in a duty. A hospital that has yet to be asked for a finalist then always owes others,
// so the final waits for it.
func (s *step) askForDeferred(duty *wire.Duty) {
	if duty.DeferredFrom == 0 {
		return
	}
	finalists := s.finalOn(duty.Panel).Tallies
	from, _ := slices.BinarySearch(finalists, duty.DeferredFrom)
	duty.DeferredFrom = 0
	if hospital, _ := s.seated(duty.Panel, duty.Seat); hospital.Revoked || !has(s.finalSeats(duty.Panel), duty.Seat) {
		return
	}
	for _, number := range finalists[from:] {
		if !hasRoomForFinalist(duty) {
			duty.DeferredFrom = number
			return
		}
		if t := state.Tallies.Must(s.View, state.NumberID(number)); t.Seal == nil && t.Dropped == nil && Counted(state.Progresses.Edit(s.View, state.NumberID(number)), duty.Seat) == nil {
			s.oblige(duty.Panel, duty.Seat, number)
		}
	}
}

// FinalProgress says how many reports the hospitals on a final's panel have sent, before its seal. It takes their records, by seat.
func FinalProgress(spec *wire.ChallengeSpec, final *wire.Final, panel *wire.Panel, hospitals []*wire.Hospital) string {
	seats, owed := unrevoked(panel, willing(panel)), 0
	var behind []string
	for _, seat := range seats {
		duty := DutyOn(hospitals[seat], form.PanelOfFinal(spec))
		owed += len(duty.GetOwed())
		if from, _ := slices.BinarySearch(final.Tallies, duty.GetDeferredFrom()); duty.GetDeferredFrom() != 0 {
			owed += len(final.Tallies) - from
		}
		if len(duty.GetOwed()) > len(duty.GetOverruns()) { // to name one that only overruns would pass on what a model found out
			behind = append(behind, panel.Seats[seat].Hospital)
		}
	}
	all := len(seats) * len(final.Tallies)
	words := fmt.Sprintf("hospitals have sent %d of %d reports", max(all-owed, 0), all)
	if len(behind) > 0 && len(behind) <= maxNamed && 2*len(behind) < len(seats) {
		words += fmt.Sprintf("; the rest are owed by %s, and one that sends nothing for %v is left out",
			strings.Join(behind, ", "), time.Duration(spec.FinalPatienceMs)*time.Millisecond)
	}
	return words
}
