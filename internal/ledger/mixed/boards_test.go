package mixed

import (
	"cmp"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAHospitalThatStaysAway(t *testing.T) {
	playAll(t, kind{lasting: true}, 24, []uint64{777046870291}, "returns to a ledger at rest", "best scores that followed their board to fewer records")
}

// scoresOn returns the tallies of a panel.
func (w *world) scoresOn(panel string) (scores []*wire.Tally) {
	for number := range w.agenda.Tallies {
		if t := w.tally(number + 1); t.Panel == panel {
			scores = append(scores, t)
		}
	}
	return scores
}

// isBest takes any submission for the best when decryptions are real, since those carry no merit.
func (w *world) isBest(first *wire.Tally) bool {
	return *realFlag || w.bests(first.Panel)[first.Team].GetNumber() == first.Number
}

// ledItsTeam reports whether, by the scores that have been published, a submission may be its team's best: no other of
// the team is proved where it is not, and none has beaten it over its widest cohort.
func (w *world) ledItsTeam(first *wire.Tally) bool {
	panel := lt.Must(w.view.Panel(first.Panel))
	ofTeam := slices.DeleteFunc(w.scoresOn(first.Panel), func(t *wire.Tally) bool { return t.Team != first.Team || t.Result == nil || form.IsPair(t) })
	own := slices.DeleteFunc(slices.Clone(ofTeam), func(t *wire.Tally) bool { return cmp.Or(t.Rescores, t.Number) != first.Number })
	return *realFlag || slices.ContainsFunc(own, func(t *wire.Tally) bool {
		isWider := func(other *wire.Tally) bool {
			return recordsOf(panel, other.Seal.Cohort) > recordsOf(panel, t.Seal.Cohort)
		}
		return !slices.ContainsFunc(own, isWider) && !slices.ContainsFunc(ofTeam, func(other *wire.Tally) bool {
			if (other.Proof == nil) != (t.Proof == nil) {
				return t.Proof == nil
			}
			return slices.Equal(other.Seal.Cohort, t.Seal.Cohort) && w.meritOf(other) > w.meritOf(t)
		})
	})
}

// isBestBeyondDoubt reports whether a submission is its team's best, and has more records in one of its scores than any other of the team's cohorts.
func (w *world) isBestBeyondDoubt(first *wire.Tally) bool {
	panel, scores := lt.Must(w.view.Panel(first.Panel)), w.scoresOn(first.Panel)
	return w.isBest(first) && slices.ContainsFunc(scores, func(t *wire.Tally) bool {
		return cmp.Or(t.Rescores, t.Number) == first.Number && t.Seal != nil && !slices.ContainsFunc(scores, func(other *wire.Tally) bool {
			seats := other.Seal.GetCohort()
			return other.Team == first.Team && !slices.Equal(seats, t.Seal.Cohort) && recordsOf(panel, seats) >= recordsOf(panel, t.Seal.Cohort)
		})
	})
}

// checkSecondScore wants a new cohort, and one with fewer records only for a team's best, where a hospital is gone or revoked.
func (w *world) checkSecondScore(t *wire.Tally) {
	panel := lt.Must(w.view.Panel(t.Panel))
	for _, earlier := range w.scoresOn(t.Panel) {
		if earlier.Number >= t.Number || earlier.Seal == nil || (earlier.Number != t.Rescores && earlier.Rescores != t.Rescores) {
			continue
		}
		isNarrower := recordsOf(panel, t.Seal.Cohort) < recordsOf(panel, earlier.Seal.Cohort)
		switch {
		case isNarrower && w.ledItsTeam(w.tally(t.Rescores)) && len(panel.Gone)+len(panel.Revoked) > 0:
			w.events["best scores that followed their board to fewer records"]++
		case isNarrower || slices.Equal(t.Seal.Cohort, earlier.Seal.Cohort):
			w.fail("a second score has an earlier one's cohort, or fewer records", "tally %d on %v, after %v", t.Number, t.Seal.Cohort, earlier.Seal.Cohort)
		}
	}
}

// checkReturn brings back the hospital that has stayed away. Whatever was excused for its absence must then be mended, with no new submission.
func (w *world) checkReturn(h *hospital) {
	h.leaves = false
	w.trace("%s returns", h.name)
	w.events["returns to a ledger at rest"]++
	w.comeToRest()
}
