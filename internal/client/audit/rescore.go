package audit

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func isRescore(t *wire.Tally) bool { return t.Rescores != 0 }

// checkRescoring holds each second tally of a submission against the first. It takes no quota, so
// it must be nothing but that submission again, and only once over each cohort.
func (r *Record) checkRescoring(scores []*wire.Tally) Check {
	c := Check{Name: "rescoring"}
	earlier, onPanel, sealed := map[uint64][]*wire.Tally{}, map[string]uint64{}, 0
	for _, t := range scores {
		if !isRescore(t) {
			continue
		}
		first := r.tallies[fmt.Sprint(t.Rescores)]
		switch {
		case first == nil || !isSubmission(first) || !proto.Equal(first.Submission, t.Submission) || first.Team != t.Team || first.Panel != t.Panel:
			c.find("tally %d is not the submission of tally %d again", t.Number, t.Rescores)
		case int(t.EarlierRescores) != len(earlier[first.Number]) || slices.ContainsFunc(earlier[first.Number], func(e *wire.Tally) bool { return repeats(t, e) }):
			c.find("tally %d scores submission %d for a third time, and not over a new cohort", t.Number, first.Number)
		case r.gap.has(t.Saved) && first.Result != nil && first.Result.At.GetHeight() <= t.Saved.GetHeight() && !repeats(t, first):
			// Whether it was due goes by bests and cohorts that the state has forgotten.
		case first.Result == nil || first.Result.At.GetHeight() > t.Saved.GetHeight() ||
			(len(first.Seal.GetCohort()) >= len(r.panels[t.Panel].GetSeats()) && !r.followsBoard(first)):
			c.find("tally %d began when submission %d had no score that left a hospital out", t.Number, first.Number)
		case t.Seal != nil && (repeats(t, first) || !(r.widens(t, first) || (r.followsBoard(first) && r.hasStood(t.Panel, t.Seal.Cohort)))):
			c.find("tally %d is over no wider a cohort than submission %d, whose place it takes", t.Number, first.Number)
		}
		earlier[t.Rescores] = append(earlier[t.Rescores], t)
		onPanel[t.Panel]++
		if noise := r.challenges[r.panels[t.Panel].GetChallenge()].GetSpec().GetNoise(); noise != nil && onPanel[t.Panel] > uint64(noise.Teams)*uint64(noise.ScoresPerTeam) {
			c.find("tally %d is one more second score than the bounds of sampled proofs allow for", t.Number)
		}
		if t.Seal != nil {
			sealed++
		}
	}
	c.Claim = fmt.Sprintf("%d scores are of a submission again, unchanged and over a new cohort: one with no fewer records, or for a team's best, the one that its board had moved to", sealed)
	return c
}

// repeats reports whether a tally has the cohort of an earlier one of its submission, or collects beside it.
func repeats(t, earlier *wire.Tally) bool {
	if earlier.Seal == nil {
		return earlier.Dropped == nil
	}
	return slices.Equal(t.Seal.GetCohort(), earlier.Seal.Cohort)
}

func (r *Record) widens(t, first *wire.Tally) bool {
	mayDiffer := !r.hasEveryone(t.Panel) || r.hasStood(t.Panel, t.Seal.Cohort)
	return r.recordsIn(t) >= r.recordsIn(first) && (mayDiffer || isWider(t.Seal.Cohort, first.Seal.Cohort))
}

// followsBoard reports whether a submission has been its team's best, on a panel whose standing cohort has changed.
func (r *Record) followsBoard(first *wire.Tally) bool {
	return r.bests[first.Number] && slices.ContainsFunc(r.standings[first.Panel], func(cohort []uint32) bool { return !slices.Equal(cohort, first.Seal.GetCohort()) })
}

// noteProbe takes the cohort of a second score that waited for a hospital which is gone for one that has stood.
// It is the one that the board will move to, but the report that completes it need not bring the hospital back.
func (r *Record) noteProbe(old, t *wire.Tally) {
	isSummed := func(seat uint32) bool { return slices.Contains(t.Seal.GetCohort(), seat) }
	if isRescore(t) && old.GetSeal() == nil && slices.ContainsFunc(r.panels[t.Panel].GetGone(), isSummed) && !r.hasEveryone(t.Panel) && !r.hasStood(t.Panel, t.Seal.Cohort) {
		r.standings[t.Panel] = append(r.standings[t.Panel], t.Seal.Cohort)
	}
}

func (r *Record) hasStood(panel string, cohort []uint32) bool {
	return holds(r.standings[panel], cohort)
}

func holds(cohorts [][]uint32, cohort []uint32) bool {
	return slices.ContainsFunc(cohorts, func(stood []uint32) bool { return slices.Equal(stood, cohort) })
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
	return !r.hasLostAny(panel) && r.panels[panel].GetSharedHistory() == ""
}

func isWider(cohort, than []uint32) bool {
	return len(cohort) > len(than) && !slices.ContainsFunc(than, func(seat uint32) bool { return !slices.Contains(cohort, seat) })
}

// hasLostAny reports whether a hospital on a panel has been revoked or excluded, so that no cohort can be everyone.
func (r *Record) hasLostAny(panel string) bool {
	return slices.ContainsFunc(r.panels[panel].GetSeats(), func(seat *wire.Seat) bool { return r.revoked[seat.Hospital] || seat.Excluded })
}
