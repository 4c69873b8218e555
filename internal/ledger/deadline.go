package ledger

import (
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/cohort"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A sign of life shows only that a hospital's program runs. So a report on a submission has a deadline of a few seconds, and a
// hospital that is still making it asks for more time with each sign of life, which the stall time bounds.
// It has missed the deadline if it asks for none, most others have reported, and a quorum of members says that no report is arriving from it.
//
// Scores then stop waiting for it until it delivers. That is less than an absence: it gets no patch, and can make only half of a panel's splits.

// IsOverdue reports whether a hospital would miss its deadline on the word of a quorum.
func (v *View) IsOverdue(name string) (_ bool, err error) {
	defer catch(&err)
	hospital := hospitals.must(v, name)
	return hospital.UnexcusedHeight != 0 && v.scratch().overdueMs(hospital) > 0, nil
}

// overdueMs returns how long a hospital has delivered nothing, if it alone keeps a submission waiting past its deadline, and otherwise 0.
func (s *step) overdueMs(hospital *wire.Hospital) (longest uint32) {
	for _, duty := range hospital.Duties {
		oldest := s.oldestSubmission(duty)
		if oldest == nil || s.isPassedOver(hospital, duty) || duty.IdleMs < unreachableMs(s.specOf(duty.Panel)) {
			continue
		}
		// If an honest member has the report, the members may be the ones who are late.
		hasArrived := func(c *wire.Candidate) bool { return len(c.Vouchers) > s.faulty }
		if s.countsMostReports(oldest) && !slices.ContainsFunc(Candidates(progresses.edit(s.View, numberID(oldest.Number)), duty.Seat), hasArrived) {
			longest = max(longest, duty.IdleMs)
		}
	}
	return longest
}

// isPassedOver reports whether first scores go on without a hospital's report.
func (s *step) isPassedOver(hospital *wire.Hospital, duty *wire.Duty) bool {
	return duty.Missed || s.absent(hospital, duty)
}

// noteExcuse reads a sign of life. One that was signed before the hospital saw its last delivery, or the submission, says nothing of that.
func (s *step) noteExcuse(hospital *wire.Hospital, working *wire.Working) {
	wasSeen := func(duty *wire.Duty) bool {
		oldest := s.oldestSubmission(duty)
		return oldest != nil && max(oldest.Saved.Height, hospital.AliveHeight) <= working.SeenHeight
	}
	if !working.NeedsNoTime {
		forgetOverdue(hospital)
	} else if hospital.UnexcusedHeight == 0 && slices.ContainsFunc(hospital.Duties, wasSeen) {
		hospital.UnexcusedHeight = s.at.Height
	}
}

func forgetOverdue(hospital *wire.Hospital) { hospital.UnexcusedHeight, hospital.OverdueAt = 0, nil }

// noReport counts a member's word that no report is arriving from a hospital.
func (s *step) noReport(member uint32, word *wire.NoReport) error {
	hospital := hospitals.get(s.View, word.Hospital)
	var overdueMs uint32
	if since := hospital.GetUnexcusedHeight(); since != 0 && since <= word.SeenHeight && word.SeenHeight < s.at.Height && !slices.Contains(hospital.OverdueAt, member) {
		overdueMs = s.overdueMs(hospital)
	}
	if overdueMs == 0 {
		return wire.Refuse(wire.Reason_REASON_REPLAYED, "this names no overdue hospital that is news")
	}
	hospital.OverdueAt = append(hospital.OverdueAt, member)
	if serving(s.roster, hospital.OverdueAt) < s.quorum {
		return nil
	}
	forgetOverdue(hospital)
	for _, duty := range hospital.Duties {
		if spec := s.specOf(duty.Panel); duty.Panel == TestPanel(spec.Name) && overdueMs >= unreachableMs(spec) {
			duty.Missed, s.stirredPanels[duty.Panel] = true, true
		}
	}
	return nil
}

var errMissed = errors.New("a hospital is late, and to leave it out would divide the others for good; this waits until it reports or the stall time is over")

// allowsMiss reports whether a seal after a missed deadline may lead to this history.
func (c *cohorts) allowsMiss(next cohort.History) bool {
	splits, possible := len(next.Cells)-len(c.history.Cells), len(slices.Concat(next.Cells...))/c.K-1
	return splits == 0 || int(c.keeper.SplitsByMisses)+splits <= possible/2
}
