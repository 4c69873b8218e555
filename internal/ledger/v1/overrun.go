package v1

import (
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A model that is not proved may run far longer than its cost says. A hospital that finds so claims an overrun,
// and goes on with that model only when it has nothing else to do. Nobody can check the claim, so the rules must
// suit both a hostile team and a lying hospital:
//
//   - A claimed tally no longer counts towards the hospital's stall, so the team cannot make it absent.
//   - The tally waits for the hospital for one stall time. Then it is sealed without the hospital's whole
//     cell, so the team cannot use up the panel's splits.
//   - If that leaves no cohort, and fewer than K hospitals ever made the claim, then after ten stall times they
//     are left out like any that are absent. So a liar cannot hold a score for ever.
//   - If K or more made it, the model is to blame. Its tally waits until fewer than K have yet to finish, or it is set aside.
//     Those few may be lying too, so their claims lapse after a hundred stall times.
//
// A proved model takes the time that its terms say, so an honest hospital claims one only if it keeps failing there. One stall
// time later, that claim does to the one tally just what the hospital's absence would: it takes no cell out, and holds nothing.
// So does a claim of a failure outside the sandbox, on any model. The members admitted that model, so the fault is the hospital's.

const (
	// overrunStalls is how many stall times a tally waits before a claim of an overrun may split a cell.
	overrunStalls = 10
	// blamedStalls is the same for a model that is to blame. That is slow indeed, and the largest hospitals finish it last.
	blamedStalls = 100
)

// Overruns reports whether a hospital does a tally only after all its other work.
func Overruns(duty *wire.Duty, number uint64) bool {
	_, found := slices.BinarySearch(duty.GetOverruns(), number)
	return found
}

// oldestDue returns the oldest tally that a hospital owes and has claimed no overrun on, or nil.
// It leaves out second scores, which hospitals put behind newer work, and which are never sealed without them.
func (v *View) oldestDue(duty *wire.Duty) *wire.Tally {
	for _, number := range duty.Owed {
		if Overruns(duty, number) {
			continue
		}
		if t := tallies.must(v, numberID(number)); t.Rescores == 0 {
			return t
		}
	}
	return nil
}

// claimOverruns takes a hospital's claims. Finding an overrun takes time, so a new claim is progress like a
// delivery, except that it ends no stall.
func (s *step) claimOverruns(hospital *wire.Hospital, numbers []uint64, blamesModel bool) {
	for _, duty := range hospital.Duties {
		for _, number := range numbers {
			if _, owed := slices.BinarySearch(duty.Owed, number); !owed || Overruns(duty, number) {
				continue
			}
			t := tallies.must(s.View, numberID(number))
			if t.Job != nil { // a round of training runs no team's model
				continue
			}
			for _, other := range hospital.Duties {
				if !s.passesOver(other, t) && !Stalled(other, s.specOf(other.Panel), s.faulty) {
					other.IdleMs, other.IdleProposers = s.idleAfter(other, duty, t), nil
				}
			}
			s.renewWait(duty)
			i, _ := slices.BinarySearch(duty.Overruns, number)
			duty.Overruns = slices.Insert(duty.Overruns, i, number)
			s.forgetWait(duty)
			if blamesModel || t.Proof != nil { // on a proved model, this serves only its status
				add(&progresses.edit(s.View, numberID(number)).Overran, duty.Seat)
			}
			s.stirredTallies[number] = true
		}
	}
}

// waitsForOverruns reports whether the tallies on which a hospital has claimed an overrun still wait for it.
// Like the other timers this one keeps its value, so a hospital that claims everything costs one wait.
func (s *step) waitsForOverruns(duty *wire.Duty) bool {
	return duty.OverrunMs < stallMs(duty, s.specOf(duty.Panel)) || len(duty.OverrunProposers) <= s.faulty
}

// waitsForClaim is waitsForOverruns for one of those tallies.
func (s *step) waitsForClaim(duty *wire.Duty, number uint64) bool {
	return s.waitsForOverruns(duty) && !s.isPastWaiting(number)
}

// isPastWaiting reports whether no timer for overruns matters to a tally. A second score is never sealed without a hospital.
// A model that is to blame, and has found no cohort after its wait, is sealed as soon as a cell has finished it.
func (s *step) isPastWaiting(number uint64) bool {
	t, progress := tallies.must(s.View, numberID(number)), progresses.edit(s.View, numberID(number))
	return t.Rescores != 0 || (s.isToBlame(t, progress) && progress.Held)
}

// isToBlame reports whether K hospitals have ever claimed an overrun on the first tally of an unproved submission.
func (v *View) isToBlame(t *wire.Tally, progress *wire.Progress) bool {
	return t.Proof == nil && t.Entered == 0 && t.Rescores == 0 && len(progress.Overran) >= int(v.specOf(t.Panel).MinHospitals)
}

// isLeftToFew reports whether a model is to blame, but fewer than K hospitals are still running it.
func (s *step) isLeftToFew(number uint64) bool {
	t, progress := tallies.must(s.View, numberID(number)), progresses.edit(s.View, numberID(number))
	if !s.isToBlame(t, progress) {
		return false
	}
	missing := s.specOf(t.Panel).MinHospitals
	for _, seat := range progress.Overran {
		if hospital, duty := s.seated(t.Panel, seat); Overruns(duty, number) && !s.absent(hospital, duty) {
			missing--
		}
		if missing == 0 {
			return false
		}
	}
	return true
}

// wasLeftToFew is isLeftToFew as this block first found it. Every block asks for each claim of each hospital,
// and to go through the panel for each would let a team's failing models slow a wide one for good.
func (s *step) wasLeftToFew(number uint64) bool {
	if _, known := s.leftToFew[number]; !known {
		s.leftToFew[number] = s.isLeftToFew(number)
	}
	return s.leftToFew[number]
}

// renewWait gives a new claim the whole wait, if the timer has run only for tallies that are past waiting. Those can stay claimed
// for good, so one team's model would otherwise have every later overrun left out, and its cell split, at once.
// A model that is left to a few needs the timer again, and a liar must not be able to put off its lapse.
func (s *step) renewWait(duty *wire.Duty) {
	needsTimer := func(number uint64) bool { return !s.isPastWaiting(number) || s.wasLeftToFew(number) }
	if len(duty.Overruns) > 0 && !slices.ContainsFunc(duty.Overruns, needsTimer) {
		duty.OverrunMs, duty.OverrunProposers = 0, nil
	}
}

// overrunsLapsed reports whether a hospital's claims have had so many stall times, and so no longer keep its cell from being split.
func (v *View) overrunsLapsed(duty *wire.Duty, stalls uint32) bool {
	return duty.OverrunMs >= stalls*stallMs(duty, v.specOf(duty.Panel))
}

// timesOverruns reports whether a hospital's timer for overruns is running.
func (s *step) timesOverruns(duty *wire.Duty) bool {
	if len(duty.Overruns) > 0 && (s.waitsForOverruns(duty) || !s.overrunsLapsed(duty, overrunStalls)) {
		return true
	}
	return !s.overrunsLapsed(duty, blamedStalls) && slices.ContainsFunc(duty.Overruns, s.wasLeftToFew)
}

func (s *step) timeOverruns(duty *wire.Duty) {
	waited, lapsed := s.waitsForOverruns(duty), s.overrunsLapsed(duty, overrunStalls)
	s.runTimer(&duty.OverrunMs, &duty.OverrunProposers, stallMs(duty, s.specOf(duty.Panel)))
	if waited != s.waitsForOverruns(duty) || lapsed != s.overrunsLapsed(duty, overrunStalls) || !s.timesOverruns(duty) {
		for _, number := range duty.Overruns {
			s.stirredTallies[number] = true
		}
	}
}

var errOverrun = errors.New("the model runs far longer than its cost says, so hospitals go on with it only when they have nothing else to do")

var errUnprovable = errors.New("hospitals could not prove this model, and too few others have reported; they try again for half a day, and after a restart")

// stillRunning returns the seats of the hospitals that are present and overrun on a tally,
// and whether a cell may now be split to leave them out.
func (v *View) stillRunning(t *wire.Tally, progress *wire.Progress, faulty int) (seats []int, maySplit bool) {
	spec, stalls, lapsed := v.specOf(t.Panel), uint32(overrunStalls), true
	if v.isToBlame(t, progress) {
		stalls = blamedStalls
	}
	for _, seat := range progress.Overran {
		if hospital, duty := v.seated(t.Panel, seat); Overruns(duty, t.Number) && !Absent(hospital, duty, spec, faulty) {
			seats = append(seats, int(seat))
			lapsed = lapsed && v.overrunsLapsed(duty, stalls)
		}
	}
	return seats, lapsed && len(seats) < int(spec.MinHospitals)
}
