package mixed

import (
	"slices"
	"testing"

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

// checkSecondScore wants a cohort that is new to the submission, and is ranked on the base.
func (w *world) checkSecondScore(t *wire.Tally) {
	panel := lt.Must(w.view.Panel(t.Panel))
	if base := lt.Must(w.view.EpochsOf(panel.Challenge)).Current; !isWithinTolerance(panel, base, t.Seal.Cohort) {
		w.fail("a second score is not over the base", "tally %d on %v, and %v", t.Number, t.Seal.Cohort, base)
	}
	for _, earlier := range w.scoresOn(t.Panel) {
		switch {
		case earlier.Number >= t.Number || earlier.Seal == nil || (earlier.Number != t.Rescores && earlier.Rescores != t.Rescores):
		case slices.Equal(t.Seal.Cohort, earlier.Seal.Cohort):
			w.fail("a second score has an earlier one's cohort", "tally %d on %v", t.Number, t.Seal.Cohort)
		case recordsOf(panel, t.Seal.Cohort) < recordsOf(panel, earlier.Seal.Cohort):
			w.events["best scores that followed their board to fewer records"]++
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
