package ledger

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger/cohort"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A lease is long, so that a hospital can finish its work. It need not be waited out if no work is coming: if the hospital has long given
// no sign of life, or sooner on the word of a quorum of members, for which liars are too few.
//
// A hospital voids those words by asking for time. One that needs none, and whose reports do not arrive, has missed: scores stop waiting for it
// until it delivers. A miss is cheap to cause, so it gets no patch, and can make only half of a panel's splits.

// LeastUnreachableMs is the least that the ledger waits on the members' word, which leaves a hospital time to restart.
const LeastUnreachableMs = 4_000

func unreachableMs(spec *wire.ChallengeSpec) uint32 {
	return max(spec.SilenceMs/5*2, LeastUnreachableMs)
}

// SignOfLifeMs returns the silence after which a hospital that is working should say so.
func SignOfLifeMs(spec *wire.ChallengeSpec) uint32 { return spec.SilenceMs / 4 }

func silenceOf(hospital *wire.Hospital) lease {
	return lease{&hospital.SilentMs, &hospital.SilentProposers}
}

// isSilent reports whether a hospital is absent until its next sign of life.
func isSilent(hospital *wire.Hospital, spec *wire.ChallengeSpec, faulty int) bool {
	return silenceOf(hospital).hasRunOut(spec.SilenceMs, faulty) || (hospital.Unreachable && hospital.SilentMs >= unreachableMs(spec))
}

func (s *step) working(hospital *wire.Hospital, working *wire.Working) error {
	if working.SeenHeight < hospital.HeardHeight || working.SeenHeight >= s.at.Height {
		return wire.Refuse(wire.Reason_REASON_REPLAYED, "the ledger has a newer sign of life from %s", hospital.Card.Name)
	}
	if len(working.Overruns)+len(working.Failures) > MaxClaims {
		return wire.Refuse(wire.Reason_REASON_MALFORMED, "a sign of life may claim %d overruns; claim the rest in the next", MaxClaims)
	}
	// One that was signed before the hospital saw its last delivery, or the submission, says nothing of that.
	needsNoTime := working.NeedsNoTime && hospital.AliveHeight <= working.SeenHeight && slices.ContainsFunc(hospital.Duties, func(duty *wire.Duty) bool {
		oldest := s.oldestDue(duty)
		return oldest != nil && IsFirstScore(oldest) && oldest.Saved.Height <= working.SeenHeight
	})
	if !needsNoTime || !hospital.NeedsNoTime || hospital.Unreachable {
		s.voidWords(hospital)
	}
	hospital.HeardHeight, hospital.NeedsNoTime = s.at.Height, needsNoTime
	s.heardFrom(hospital)
	s.claim(hospital, working.Overruns, true)
	s.claim(hospital, working.Failures, false)
	return nil
}

// heardFrom ends a hospital's silence.
func (s *step) heardFrom(hospital *wire.Hospital) {
	hospital.SilentMs, hospital.SilentProposers = 0, nil
	for _, duty := range hospital.Duties {
		if duty.AwaySinceMs != 0 {
			add(&s.rollsDue, duty.Panel)
		}
	}
}

// voidWords forgets what members have said of a hospital, and its own word that it needs no time.
func (s *step) voidWords(hospital *wire.Hospital) {
	hospital.AliveHeight, hospital.LostBy, hospital.Unreachable, hospital.NeedsNoTime = s.at.Height, nil, false, false
}

// forgetNeedsNoTime follows a hospital's release from a tally, since it may need time for the next.
func (s *step) forgetNeedsNoTime(hospital *wire.Hospital) {
	if hospital.NeedsNoTime && !hospital.Unreachable {
		s.voidWords(hospital)
	}
}

// unreachable counts a member's word that nothing is coming from some hospitals.
func (s *step) unreachable(member uint32, word *wire.Unreachable) error {
	var news []*wire.Hospital
	counted := 0
	for _, name := range word.Hospitals {
		hospital := hospitals.get(s.View, name)
		isCurrent := hospital.GetAliveHeight() <= word.SeenHeight && word.SeenHeight < s.at.Height
		if isCurrent && WantsWordOf(hospital, member) && add(&news, hospital) {
			counted += len(name) + 2
		}
	}
	switch {
	case counted == 0:
		return wire.Refuse(wire.Reason_REASON_REPLAYED, "this names no silent hospital that is news")
	case isPadded(counted, proto.Size(word)):
		return errPadded("list of hospitals")
	}
	for _, hospital := range news {
		hospital.LostBy = append(hospital.LostBy, member)
		if serving(s.roster, hospital.LostBy) >= s.quorum {
			s.cutShort(hospital)
		}
	}
	return nil
}

// WantsWordOf reports whether it would be news if a member said that nothing is coming from a hospital, which may be nil.
func WantsWordOf(hospital *wire.Hospital, member uint32) bool {
	return (hospital.GetSilentMs() != 0 || hospital.GetNeedsNoTime()) && !hospital.Unreachable && !slices.Contains(hospital.LostBy, member)
}

// cutShort acts on a quorum's word. If the hospital needs no time, they may mean only that its reports do not come.
// Members who have no bytes at all from it then speak again.
func (s *step) cutShort(hospital *wire.Hospital) {
	overdueMs := s.overdueMs(hospital)
	if hospital.NeedsNoTime {
		s.voidWords(hospital)
	} else {
		hospital.Unreachable, hospital.LostBy = true, nil
	}
	for _, duty := range hospital.Duties {
		spec := s.specOf(duty.Panel)
		duty.Missed = duty.Missed || (duty.Panel == TestPanel(spec.Name) && overdueMs >= unreachableMs(spec))
		s.stirredPanels[duty.Panel] = true
	}
}

// IsOverdue reports whether a hospital would miss on the word of a quorum.
func (v *View) IsOverdue(name string) (_ bool, err error) {
	defer catch(&err)
	return v.scratch().overdueMs(hospitals.must(v, name)) > 0, nil
}

// overdueMs returns how much of its lease a hospital has used, if it needs no time and alone keeps a submission waiting, and otherwise 0.
func (s *step) overdueMs(hospital *wire.Hospital) (longest uint32) {
	for _, duty := range hospital.Duties {
		if !hospital.NeedsNoTime || duty.Missed || s.absent(hospital, duty) || duty.IdleMs < unreachableMs(s.specOf(duty.Panel)) {
			continue
		}
		oldest := s.oldestDue(duty)
		if oldest == nil || !IsFirstScore(oldest) || !s.countsMostReports(oldest) {
			continue
		}
		// If an honest member has the report, the members may be the ones who are late.
		hasArrived := func(c *wire.Candidate) bool { return len(c.Vouchers) > s.faulty }
		if !slices.ContainsFunc(Candidates(progresses.edit(s.View, numberID(oldest.Number)), duty.Seat), hasArrived) {
			longest = max(longest, duty.IdleMs)
		}
	}
	return longest
}

var errMissed = errors.New("a hospital is late, and to leave it out would divide the others for good; this waits until it reports or the stall time is over")

// allowsMiss reports whether a seal after a missed deadline may lead to this history.
func (c *cohorts) allowsMiss(next cohort.History) bool {
	splits, possible := len(next.Cells)-len(c.history.Cells), len(slices.Concat(next.Cells...))/c.K-1
	return splits == 0 || int(c.keeper.SplitsByMisses)+splits <= possible/2
}
