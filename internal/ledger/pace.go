package ledger

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A delivery ends a hospital's wait, so one that delivered just before each stall would hold all scores to that pace.
// Being far behind is not enough to make it absent, since in a rush the largest hospital always is. But while it lags,
// a delivery takes only a part of the stall time off its timer. So it stays in only if it keeps up a pace (the rule on absence).

const (
	// A hospital lags while it owes a submission that is lagStalls stall times old, and that most others have reported on.
	lagStalls = 5
	// It must then deliver so many reports in each stall time, which by default is 5,760 a day.
	reportsPerStall = 4
	// If it also owes more than longestLag, no pace will do: members would soon turn teams away.
	longestLag = 1000
)

// idleAfter returns a hospital's stall timer for a duty, once it has delivered on t, which it owed as another or the same.
// A claim of an overrun on t earns what the delivery would, and the delivery then earns nothing more.
func (s *step) idleAfter(duty, delivered *wire.Duty, t *wire.Tally) uint32 {
	if !s.lags(duty) {
		return 0
	}
	if len(duty.Owed) > longestLag || Overruns(delivered, t.Number) {
		return duty.IdleMs
	}
	records := panels.must(s.View, t.Panel).Seats[delivered.Seat].Records
	earnedMs := s.specOf(duty.Panel).StallMs/reportsPerStall + provingMs(s.specOf(t.Panel), t, records)
	return duty.IdleMs - min(duty.IdleMs, earnedMs)
}

// overrunAfter is idleAfter for the timer of overruns, as a hospital delivers the oldest of them.
// It could otherwise claim a whole queue, and release one score each time that the timer was about to run out.
func (s *step) overrunAfter(duty *wire.Duty) uint32 {
	if len(duty.Overruns) < 2 || isFinal(duty.Panel) || !s.isOverdue(tallies.must(s.View, numberID(duty.Overruns[1]))) {
		return 0
	}
	if len(duty.Owed) > longestLag {
		return duty.OverrunMs
	}
	return duty.OverrunMs - min(duty.OverrunMs, s.specOf(duty.Panel).StallMs/reportsPerStall)
}

// oldestSubmission is oldestDue, but nil for a finalist or a round of training. Those wait for a hospital at any pace.
func (s *step) oldestSubmission(duty *wire.Duty) *wire.Tally {
	if oldest := s.oldestDue(duty); oldest != nil && oldest.Job == nil && oldest.Entered == 0 {
		return oldest
	}
	return nil
}

// lags reports whether a hospital keeps an old submission waiting.
func (s *step) lags(duty *wire.Duty) bool {
	oldest := s.oldestSubmission(duty)
	return oldest != nil && s.isOverdue(oldest)
}

func (s *step) isOverdue(t *wire.Tally) bool {
	return s.at.TimeMs-t.Saved.TimeMs > lagStalls*int64(s.specOf(t.Panel).StallMs) && s.isMostlyReported(t)
}

// isMostlyReported reports whether K hospitals have reported on a tally, and three for each that it still waits for.
// It looks only once in a block, since on a wide panel each of a thousand deliveries may ask.
func (s *step) isMostlyReported(t *wire.Tally) bool {
	if mostly, known := s.mostlyReported[t.Number]; known {
		return mostly
	}
	s.mostlyReported[t.Number] = s.countsMostReports(t)
	return s.mostlyReported[t.Number]
}

// countsMostReports is isMostlyReported as of now. It remembers nothing, so an entry that may yet be refused can ask.
func (s *step) countsMostReports(t *wire.Tally) bool {
	progress, reported, awaited := progresses.edit(s.View, numberID(t.Number)), 0, 0
	for _, seat := range s.asked(t) {
		if Counted(progress, seat) != nil {
			reported++
		} else if !s.absent(s.seated(t.Panel, seat)) {
			awaited++
		}
	}
	return reported >= max(3*awaited, int(s.specOf(t.Panel).MinHospitals))
}

// A hospital that stalled, sent one late report and stalled again would cost every score a whole stall time. So each stall
// in a row takes four times as many reports to end as the last. The stall time itself never shrinks, which could keep an
// honest hospital with long runs out for good, and one report in time clears the count.

// maxStalls bounds those reports at 64.
const maxStalls = 4

// countStalls counts those that began in this block and have outlasted its entries, which a liar may have been holding back.
// It passes over one where the other hospitals are late too, since the model is then the likelier cause.
func (s *step) countStalls() {
	for _, duty := range s.justStalled {
		if oldest := s.oldestSubmission(duty); oldest != nil && Stalled(duty, s.specOf(duty.Panel), s.faulty) && s.isLateAlone(oldest) {
			duty.Stalls = min(duty.Stalls+1, maxStalls)
			duty.LateReports = 1<<(2*(duty.Stalls-1)) - 1
		}
	}
}

// isLateAlone reports whether three quarters of the hospitals that are not revoked have reported on a tally.
func (s *step) isLateAlone(t *wire.Tally) bool {
	progress, asked := progresses.edit(s.View, numberID(t.Number)), unrevoked(panels.must(s.View, t.Panel), s.asked(t))
	seats := len(asked)
	return 4*len(slices.DeleteFunc(asked, func(seat uint32) bool { return Counted(progress, seat) != nil })) <= seats
}

// noteDelivery counts a good report on t, and reports whether it can end the hospital's stall, if there is one.
func (s *step) noteDelivery(duty *wire.Duty, t *wire.Tally) (returns bool) {
	switch {
	case s.passesOver(duty, t):
	case !Stalled(duty, s.specOf(duty.Panel), s.faulty):
		duty.Stalls = 0
	case duty.LateReports > 0:
		duty.LateReports--
		return false
	}
	return true
}
