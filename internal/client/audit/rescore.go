package audit

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func isRescore(t *wire.Tally) bool { return t.Rescores != 0 }

// checkRescoring holds each second tally of a submission against the first. It takes no quota, so
// it must be nothing but that submission again, and only once.
func (r *Record) checkRescoring(scores []*wire.Tally) Check {
	c := Check{Name: "rescoring"}
	rescored, sealed := map[uint64]bool{}, 0
	for _, t := range scores {
		if !isRescore(t) {
			continue
		}
		first := r.tallies[fmt.Sprint(t.Rescores)]
		switch {
		case first == nil || !isSubmission(first) || !proto.Equal(first.Submission, t.Submission) || first.Team != t.Team || first.Panel != t.Panel:
			c.find("tally %d is not the submission of tally %d again", t.Number, t.Rescores)
		case rescored[first.Number]:
			c.find("tally %d scores submission %d for a third time", t.Number, first.Number)
		case first.Result == nil || first.Result.At.GetHeight() > t.Saved.GetHeight() || len(first.Seal.GetCohort()) >= len(r.panels[t.Panel].GetSeats()):
			c.find("tally %d began when submission %d had no score that left a hospital out", t.Number, first.Number)
		case t.Seal != nil && (r.recordsIn(t) < r.recordsIn(first) || slices.Equal(t.Seal.Cohort, first.Seal.Cohort) ||
			(r.hasEveryone(t.Panel) && !isWider(t.Seal.Cohort, first.Seal.Cohort))):
			c.find("tally %d is over no wider a cohort than submission %d, whose place it takes", t.Number, first.Number)
		}
		rescored[t.Rescores] = true
		if t.Seal != nil {
			sealed++
		}
	}
	c.Claim = fmt.Sprintf("%d submissions whose score left hospitals out were scored again, each once, unchanged and over another cohort with no fewer records", sealed)
	return c
}

// recordsIn returns how many records a sealed tally covers.
func (r *Record) recordsIn(t *wire.Tally) (records uint64) {
	for seat, sits := range r.panels[t.Panel].GetSeats() {
		if slices.Contains(t.Seal.GetCohort(), uint32(seat)) {
			records += sits.Records
		}
	}
	return records
}

// hasEveryone reports whether a panel can sum all the hospitals in its history. Otherwise its widest cohort need not hold a narrower one.
func (r *Record) hasEveryone(panel string) bool {
	return !r.hasRevoked(panel) && r.panels[panel].GetSharedHistory() == ""
}

func isWider(cohort, than []uint32) bool {
	return len(cohort) > len(than) && !slices.ContainsFunc(than, func(seat uint32) bool { return !slices.Contains(cohort, seat) })
}

// hasRevoked reports whether a hospital on a panel has been revoked, so that no cohort can be everyone.
func (r *Record) hasRevoked(panel string) bool {
	return slices.ContainsFunc(r.panels[panel].GetSeats(), func(seat *wire.Seat) bool { return r.revoked[seat.Hospital] })
}
