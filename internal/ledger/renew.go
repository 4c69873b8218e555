package ledger

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// A hospital lags while it owes a submission that is lagStalls stall times old, and that most others have reported on.
	// That alone cannot end its lease, since in a rush the largest hospital always lags.
	lagStalls = 5
	// It must then deliver so many reports in each stall time, which by default is 5,760 a day.
	reportsPerStall = 4
	// If it also owes more than longestLag, no pace will do: members would soon turn teams away.
	longestLag = 1000
	// A hospital that has fallen silent this often on a panel, and delivered nothing there, is not working for it. Other work is then
	// no excuse for its second scores, which would wait for ever. A first score is sealed in the silence itself.
	maxSilences = 2
)

// earnedMs returns what a hospital's progress on done gives back to the lease under which it owes waiting, which may be nil.
// That is all of it, unless the hospital lags: one that delivered just before each lease ran out would hold all scores to that pace.
// Finalists and rounds of training wait at any pace.
func (s *step) earnedMs(hospital *wire.Hospital, waiting, done *wire.Tally) uint32 {
	if waiting == nil || !state.IsFirstScore(waiting) {
		return math.MaxUint32
	}
	stallMs := s.SpecOf(waiting.Panel).StallMs
	switch {
	case s.ageMs(waiting) <= lagStalls*int64(stallMs) || !s.isMostlyReported(waiting):
		return math.MaxUint32
	case len(DutyOn(hospital, waiting.Panel).Owed) > longestLag:
		return 0
	}
	records := state.Panels.Must(s.View, done.Panel).Seats[DutyOn(hospital, done.Panel).Seat].Records
	return stallMs/reportsPerStall + provingMs(s.SpecOf(done.Panel), done, records)
}

// isProgress reports whether work on done counts for a hospital's lease on a panel. It does not if it passes over something
// much older there, or a hospital could hold back one team's score for ever. After a miss it may pass over nothing.
func (s *step) isProgress(duty *wire.Duty, done *wire.Tally) bool {
	oldest := s.oldestDue(duty)
	if oldest != nil && duty.Missed {
		return done.Number <= oldest.Number
	}
	return oldest == nil || s.ageMs(oldest)-s.ageMs(done) <= int64(s.SpecOf(duty.Panel).StallMs)
}

// renew credits a report or a claim to a hospital's own leases. Work for one panel excuses the wait on another, but brings
// nobody back there: of those that have run out, it renews only revived, which may be nil.
func (s *step) renew(hospital *wire.Hospital, done *wire.Tally, revived *wire.Duty) {
	wasClaimed := Overruns(DutyOn(hospital, done.Panel), done.Number)
	for _, duty := range hospital.Duties {
		isNeglected := duty.Silences == maxSilences && duty.Panel != done.Panel && len(duty.Owed) > 0 && s.oldestDue(duty) == nil
		if isNeglected || !s.isProgress(duty, done) || (duty != revived && Stalled(duty, s.SpecOf(duty.Panel), s.faulty)) {
			continue
		}
		duty.IdleProposers, duty.Barred = nil, false
		// A part of a lease is earned once for each tally.
		if ms := s.earnedMs(hospital, s.oldestDue(duty), done); ms == math.MaxUint32 || !wasClaimed {
			leaseOfDuty(duty).giveBack(ms)
		}
	}
}

// delivered credits a hospital with a good report on t.
func (s *step) delivered(hospital *wire.Hospital, duty *wire.Duty, t *wire.Tally) {
	s.heardFrom(hospital)
	hospital.BusyMs = s.At().TimeMs
	duty.Delivered, duty.LateVouchers, duty.Silences = max(duty.Delivered, t.Number), nil, 0
	for _, other := range hospital.Duties {
		other.Missed = other.Missed && !s.isProgress(other, t)
	}
	s.renew(hospital, t, s.countLateness(duty, t))
	s.renewClaims(hospital, duty, t)
	s.release(hospital, duty, t.Number)
	s.forgetWait(duty) // what is left from a lag must not count against the next submission
}

// countLateness notes whether a report is late, and returns the duty if it earns a new lease. A hospital that is late every
// time must not cost every score a whole lease, so of its late reports in a row only the 1st, 4th, 16th and every 64th do.
// The lease itself never shrinks, which could keep an honest hospital with long runs out for good.
func (s *step) countLateness(duty *wire.Duty, t *wire.Tally) *wire.Duty {
	// A second score waits for any time, so only its age can show that a report was in time.
	isInTime := t.Seal == nil && (t.Rescores == 0 || s.ageMs(t) < int64(s.SpecOf(t.Panel).StallMs))
	switch {
	case !s.isProgress(duty, t):
	case !leaseOfDuty(duty).hasRunOut(leaseMs(duty.Panel, s.SpecOf(duty.Panel)), s.faulty):
		duty.LateInARow = 0
	case !isInTime && t.Job == nil && !form.IsInFinal(t):
		duty.LateInARow++
		if n := duty.LateInARow; n != 1 && n != 4 && n != 16 && n%64 != 0 {
			return nil
		}
	}
	return duty
}

// forgetWait gives a hospital's lease back the time from before its oldest tally that is still due.
func (s *step) forgetWait(duty *wire.Duty) {
	var waitedMs int64
	if oldest := s.oldestDue(duty); oldest != nil {
		waitedMs = s.ageMs(oldest)
	}
	if waitedMs < int64(duty.IdleMs) && !Stalled(duty, s.SpecOf(duty.Panel), s.faulty) {
		leaseOfDuty(duty).giveBack(duty.IdleMs - uint32(waitedMs))
	}
}
