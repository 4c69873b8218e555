package ledger

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A duty is what one hospital owes on one panel. lease.go says how long tallies wait for that.

// DutyOn returns a hospital's duty on a panel, or nil.
func DutyOn(hospital *wire.Hospital, panel string) *wire.Duty {
	return lists.Find(hospital.Duties, func(duty *wire.Duty) bool { return duty.Panel == panel })
}

// seated returns the hospital in a seat and its duty there, or nils if there is no such seat.
func (v *View) seated(panel string, seat uint32) (*wire.Hospital, *wire.Duty) {
	seats := state.Panels.Must(v, panel).Seats
	if uint64(seat) >= uint64(len(seats)) {
		return nil, nil
	}
	hospital := state.Hospitals.Must(v, seats[seat].Hospital)
	return hospital, DutyOn(hospital, panel)
}

// oblige makes the hospital in a seat owe a report on a tally, if it does not already.
func (s *step) oblige(panel string, seat uint32, number uint64) {
	hospital, duty := s.seated(panel, seat)
	if hospital.Revoked {
		return
	}
	t := state.Tallies.Must(s.View, state.NumberID(number))
	i, owed := slices.BinarySearch(duty.Owed, number)
	if t.Entered != 0 && !owed && !hasRoomForFinalist(duty) {
		deferFinalist(duty, number)
		return
	}
	if !owes(hospital) {
		s.agenda.Owing, s.agenda.MarksMs = append(s.agenda.Owing, hospital.Card.Name), append(s.agenda.MarksMs, 0)
	}
	if t.Widenings > 0 || t.AskedAgain > 0 {
		forgetWidth(duty, number)
		duty.Widened = append(duty.Widened, &wire.Widened{Tally: number, NoiseWidth: t.NoiseWidth, AskedAgain: t.AskedAgain})
	}
	if !owed {
		duty.Owed = slices.Insert(duty.Owed, i, number)
		duty.GraceMs = max(duty.GraceMs, provingMs(s.SpecOf(panel), t, state.Panels.Must(s.View, panel).Seats[seat].Records))
	}
}

func (s *step) release(hospital *wire.Hospital, duty *wire.Duty, number uint64) {
	if !slices.Contains(duty.Owed, number) {
		return
	}
	remove(&duty.Owed, number)
	remove(&duty.Overruns, number)
	forgetWidth(duty, number)
	if len(duty.Owed) == 0 {
		duty.GraceMs = 0
	}
	if !owes(hospital) {
		i := slices.Index(s.agenda.Owing, hospital.Card.Name)
		s.agenda.Owing, s.agenda.MarksMs = slices.Delete(s.agenda.Owing, i, i+1), slices.Delete(s.agenda.MarksMs, i, i+1)
	}
	s.stirredTallies[number] = true
	s.askForDeferred(duty)
}

// excuse releases a hospital from a tally that it can no longer deliver on, and forgets the wait for it.
// Otherwise teams could make a healthy hospital absent, by starting jobs and stopping them.
func (s *step) excuse(hospital *wire.Hospital, duty *wire.Duty, number uint64) {
	s.release(hospital, duty, number)
	s.forgetWait(duty)
}

func owes(hospital *wire.Hospital) bool {
	return slices.ContainsFunc(hospital.Duties, func(duty *wire.Duty) bool { return len(duty.Owed) > 0 })
}

// oldestDue returns the oldest tally that a hospital owes and has claimed no overrun on, or nil.
// It leaves out second scores, which hospitals put behind newer work, and which are never sealed without them.
func (v *View) oldestDue(duty *wire.Duty) *wire.Tally {
	for _, number := range duty.Owed {
		if Overruns(duty, number) {
			continue
		}
		if t := state.Tallies.Must(v, state.NumberID(number)); t.Rescores == 0 {
			return t
		}
	}
	return nil
}

// isMostlyReported reports whether K hospitals have reported on a tally, and three for each that it still waits for.
// It looks only once in a block, since on a wide panel each of a thousand deliveries may ask.
func (s *step) isMostlyReported(t *wire.Tally) bool {
	if mostly, known := s.mostlyReported[t.Number]; known {
		return mostly
	}
	progress, reported, awaited := state.Progresses.Edit(s.View, state.NumberID(t.Number)), 0, 0
	for _, seat := range s.asked(t) {
		if Counted(progress, seat) != nil {
			reported++
		} else if !s.absent(s.seated(t.Panel, seat)) {
			awaited++
		}
	}
	s.mostlyReported[t.Number] = reported >= max(3*awaited, int(s.SpecOf(t.Panel).MinHospitals))
	return s.mostlyReported[t.Number]
}
