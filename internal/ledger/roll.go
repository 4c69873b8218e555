package ledger

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A roll call finds the hospitals that are gone from a test panel, which no new base may have (epoch.go). A hospital is gone once it has
// been absent for the challenge's patience, or has kept a proved model's second score waiting that long. Without the latter,
// one that answered for every model but a rival's would never be absent, and that model would never be ranked.
//
// Each going and coming can cost every team a second score. So only the first time is a hospital back as soon as it returns.
// It then stays out for 4, 16, 64 and 256 times the patience.

const (
	mostTimesGone = 5
	// A debt falls due early by one in rescoringShare of the patience, which leaves time to score every team's best again within that.
	rescoringShare = 20
)

// rollStepMs is the most that one block adds to an absence. Members wake a quiet ledger that often while one
// is being timed, so the rest of a longer gap was an outage, in which no hospital could have come back.
func rollStepMs(spec *wire.ChallengeSpec) int64 {
	return max(form.PatienceMs(spec)/10, shortestOutageMs)
}

// remaining deletes from seats those whose hospitals are revoked or gone.
func remaining(panel *wire.Panel, seats []uint32) []uint32 {
	return slices.DeleteFunc(unrevoked(panel, seats), func(seat uint32) bool { return has(panel.Gone, seat) })
}

// notAwayFor deletes from seats those whose hospitals have been absent for so long.
func (v *View) notAwayFor(ms int64, name string, seats []uint32) []uint32 {
	return slices.DeleteFunc(seats, func(seat uint32) bool {
		_, duty := v.seated(name, seat)
		return duty.AwaySinceMs != 0 && duty.AwaySinceMs+ms <= v.At().TimeMs
	})
}

// noteAway dates an absence from when it first matters to a score.
func (s *step) noteAway(hospital *wire.Hospital, duty *wire.Duty) {
	if duty.AwaySinceMs == 0 && !hospital.Revoked && s.absent(hospital, duty) {
		duty.AwaySinceMs = s.At().TimeMs
		s.timeUntil(duty.Panel, s.At().TimeMs+min(form.PatienceMs(s.SpecOf(duty.Panel)), briefAbsenceMs))
	}
}

// timeUntil plans a roll call for the end of a wait from which an outage of the ledger is taken off.
func (s *step) timeUntil(name string, dueMs int64) {
	s.planRollCall(name, min(dueMs, s.At().TimeMs+rollStepMs(s.SpecOf(name))))
}

// planRollCall makes sure of one by a time. An earlier one forgets this, so whatever still waits then must plan again.
func (s *step) planRollCall(name string, dueMs int64) {
	for _, call := range s.agenda.RollCalls {
		if call.Challenge == form.ChallengeOf(name) {
			call.DueMs = min(call.DueMs, dueMs)
			return
		}
	}
	s.agenda.RollCalls = append(s.agenda.RollCalls, &wire.Appointment{Challenge: form.ChallengeOf(name), DueMs: dueMs})
}

// callRolls finds who is gone from each panel where that may have changed.
func (s *step) callRolls(sinceLastBlockMs int64) {
	s.agenda.RollCalls = slices.DeleteFunc(s.agenda.RollCalls, func(call *wire.Appointment) bool {
		name := form.TestPanel(call.Challenge)
		if call.DueMs <= s.At().TimeMs {
			add(&s.rollsDue, name)
		}
		if outageMs := sinceLastBlockMs - rollStepMs(s.SpecOf(name)); outageMs > 0 {
			s.excuseOutage(name, outageMs)
			add(&s.rollsDue, name)
		}
		return slices.Contains(s.rollsDue, name)
	})
	for _, name := range s.rollsDue {
		s.callRoll(name)
	}
}

// excuseOutage takes an outage of the ledger off each absence from a panel that has yet to last, and off each debt.
func (s *step) excuseOutage(name string, outageMs int64) {
	panel := state.Panels.Must(s.View, name)
	for _, seat := range celled(panel) {
		if _, duty := s.seated(name, seat); duty.AwaySinceMs != 0 && !has(panel.Gone, seat) {
			duty.AwaySinceMs += outageMs
		}
	}
	for _, t := range s.openSeconds(name) {
		state.Progresses.Edit(s.View, state.NumberID(t.Number)).ExcusedMs += outageMs
	}
}

func (s *step) callRoll(name string) {
	var gone []uint32
	panel, patienceMs, nowMs := state.Panels.Must(s.View, name), form.PatienceMs(s.SpecOf(name)), s.At().TimeMs
	debtors, hasReturn := s.callInDebts(name), false
	for _, seat := range unrevoked(panel, celled(panel)) {
		hospital, duty := s.seated(name, seat)
		if duty.AwaySinceMs != 0 && !s.absent(hospital, duty) {
			duty.AwaySinceMs, hasReturn = 0, hasReturn || !has(s.baseOf(name).GetSeats(), seat)
			hospital.BusyMs = nowMs
		}
		isAbsent, wasGone := duty.AwaySinceMs != 0, has(panel.Gone, seat)
		switch {
		case !wasGone && (slices.Contains(debtors, seat) || (isAbsent && duty.AwaySinceMs+patienceMs <= nowMs)):
			gone = append(gone, seat)
			duty.TimesGone = min(duty.TimesGone+1, mostTimesGone)
			if !isAbsent { // it has no return to wait for
				duty.TimesGone = max(duty.TimesGone, 2)
			}
			if duty.TimesGone > 1 {
				duty.OutUntilMs = nowMs + patienceMs<<(2*(duty.TimesGone-1))
			}
		case wasGone && (isAbsent || nowMs < duty.OutUntilMs):
			gone = append(gone, seat)
		case isAbsent && nowMs < duty.AwaySinceMs+briefAbsenceMs:
			s.timeUntil(name, duty.AwaySinceMs+min(patienceMs, briefAbsenceMs))
		case isAbsent:
			s.timeUntil(name, duty.AwaySinceMs+patienceMs)
		}
		if nowMs < duty.OutUntilMs {
			s.planRollCall(name, duty.OutUntilMs)
		}
	}
	s.stirredPanels[name] = true
	if hasReturn || !slices.Equal(gone, panel.Gone) || (len(gone) > 0 && s.manyTeamsWait(name)) {
		panel.Gone = gone
		s.reviewBase(name)
	}
}

// callInDebts returns the seats that have kept a proved model's second score waiting for the patience, while most others have reported.
// A team can build a model that is not proved so that it fails at one hospital. That makes no debt, and is given up instead.
func (s *step) callInDebts(name string) (debtors []uint32) {
	spec := s.SpecOf(name)
	patienceMs, stallMs := form.PatienceMs(spec), int64(spec.StallMs)
	latestMs := max(patienceMs, stallMs) + min(max(patienceMs, stallMs), lapseStalls*stallMs)
	for _, t := range s.openSeconds(name) {
		progress := state.Progresses.Edit(s.View, state.NumberID(t.Number))
		lacking := remaining(state.Panels.Must(s.View, name), s.lackingInBase(t, progress))
		ageMs, dueMs := s.At().TimeMs-max(t.Saved.TimeMs+progress.ExcusedMs, s.inBaseSinceMs(t, lacking)), max(patienceMs-patienceMs/rescoringShare, stallMs)
		if t.Proof == nil {
			dueMs = max(patienceMs, lapseStalls*stallMs)
		}
		switch {
		case len(lacking) == 0:
		case ageMs < dueMs:
			s.timeUntil(name, s.At().TimeMs+dueMs-ageMs)
		case t.Proof == nil && slices.ContainsFunc(lacking, func(seat uint32) bool { return !s.absent(s.seated(name, seat)) }):
			s.giveUpUnproved(t)
		case t.Proof != nil && s.isMostlyReported(t):
			for _, seat := range lacking {
				if ageMs < latestMs && s.isCatchingUp(s.seated(name, seat)) {
					s.timeUntil(name, s.At().TimeMs+int64(spec.SilenceMs))
				} else {
					debtors = append(debtors, seat)
				}
			}
		default:
			s.timeUntil(name, s.At().TimeMs+dueMs)
		}
	}
	return debtors
}

// inBaseSinceMs returns when the epoch began from which some seats' debt on a tally runs. One with a tolerance forgives
// none of a seat that the last base had too, since a debtor can bring such an epoch on, by making teams wait.
func (v *View) inBaseSinceMs(t *wire.Tally, seats []uint32) int64 {
	for base := v.baseOf(t.Panel); ; {
		before := state.EpochBases.Get(v, state.PairID(t.Panel, state.NumberID(base.Epoch-1)))
		if before == nil || base.Tolerance == 0 || base.Began.TimeMs <= t.Saved.TimeMs || slices.ContainsFunc(seats, func(seat uint32) bool { return !has(before.Seats, seat) }) {
			return base.Began.TimeMs
		}
		base = before
	}
}

// isCatchingUp reports whether a debt may be that of an honest hospital: one that has been away for less than the patience,
// or must do other work first. It gets a respite, of ten stall times at most beyond the patience.
func (s *step) isCatchingUp(hospital *wire.Hospital, duty *wire.Duty) bool {
	spec := s.SpecOf(duty.Panel)
	return isSilent(hospital, spec, s.faulty) || s.At().TimeMs-hospital.BusyMs < int64(spec.StallMs) ||
		slices.ContainsFunc(hospital.Duties, func(other *wire.Duty) bool { return s.oldestDue(other) != nil })
}
