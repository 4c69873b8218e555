package mixed

import (
	"cmp"
	"math/bits"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/checker/dominance"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/cohort"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAHospitalThatStaysAway(t *testing.T) {
	playAll(t, kind{lasting: true}, 24, []uint64{777046870291}, "returns to a ledger at rest", "best scores that followed their board to fewer records")
}

// meritOf gives no two of a world's tallies the same.
func meritOf(number uint64) int64 { return int64(number * 7919 % 10007) }

// scoresOn returns the tallies of a test panel.
func (w *world) scoresOn(panel string) (scores []*wire.Tally) {
	for number := range w.agenda.Tallies {
		if t := w.tally(number + 1); t.Panel == panel {
			scores = append(scores, t)
		}
	}
	return scores
}

// bests returns each team's best published submission on a panel.
func (w *world) bests(panel string) map[string]*wire.Tally {
	bests := map[string]*wire.Tally{}
	for _, t := range w.scoresOn(panel) {
		best := bests[t.Team]
		isBetter := best == nil || (t.Proof != nil && best.Proof == nil) || ((t.Proof == nil) == (best.Proof == nil) && meritOf(t.Number) > meritOf(best.Number))
		if t.Rescores == 0 && t.Result != nil && isBetter && !ledger.IsPair(t) {
			bests[t.Team] = t
		}
	}
	return bests
}

// isBest takes any submission for the best when decryptions are real, since those carry no merit.
func (w *world) isBest(first *wire.Tally) bool {
	return *realFlag || w.bests(first.Panel)[first.Team].GetNumber() == first.Number
}

// ledItsTeam reports whether a submission was its team's best in one of the board's groups, before a height.
// Real figures over different cohorts cannot be compared, though these merits can.
func (w *world) ledItsTeam(first *wire.Tally, height uint64) bool {
	own := slices.DeleteFunc(w.scoresOn(first.Panel), func(t *wire.Tally) bool {
		return t.Team != first.Team || t.Result == nil || t.Result.At.Height > height || ledger.IsPair(t)
	})
	return *realFlag || slices.ContainsFunc(own, func(t *wire.Tally) bool {
		return cmp.Or(t.Rescores, t.Number) == first.Number && !slices.ContainsFunc(own, func(other *wire.Tally) bool {
			if (other.Proof == nil) != (t.Proof == nil) {
				return t.Proof == nil
			}
			return slices.Equal(other.Seal.Cohort, t.Seal.Cohort) && meritOf(cmp.Or(other.Rescores, other.Number)) > meritOf(first.Number)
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
		case isNarrower && w.ledItsTeam(w.tally(t.Rescores), t.Seal.At.Height) && len(panel.Gone)+len(panel.Revoked) > 0:
			w.events["best scores that followed their board to fewer records"]++
		case isNarrower || slices.Equal(t.Seal.Cohort, earlier.Seal.Cohort):
			w.fail("a second score has an earlier one's cohort, or fewer records", "tally %d on %v, after %v", t.Number, t.Seal.Cohort, earlier.Seal.Cohort)
		}
	}
}

// checkBoards wants one cohort to have every team's best, on each panel that has nothing left to do.
func (w *world) checkBoards() {
	for _, spec := range w.specs {
		name := ledger.TestPanel(spec.Name)
		scores, bests := w.scoresOn(name), w.bests(name)
		isPending := func(t *wire.Tally) bool { return t.Result == nil && t.Dropped == nil }
		losesCoins := func(h *hospital) bool { return h.conduct == doubleCommitting && spec.ProofSample > 0 }
		// A budget here has at most eight scores to spare.
		if *realFlag || spec.Noise != nil || len(bests) == 0 || slices.ContainsFunc(scores, isPending) || slices.ContainsFunc(w.hospitals, losesCoins) {
			continue
		}
		hasEveryTeam := func(of *wire.Tally) bool {
			for _, best := range bests {
				isRevoked := lt.Must(w.view.Party(lt.Must(w.view.TeamNamed(best.Team)).Card.Key)).Revoked
				if !isRevoked && !slices.ContainsFunc(scores, func(t *wire.Tally) bool {
					wasSetAside := t.Grounds != wire.Grounds_GROUNDS_UNSPECIFIED
					return (t == best || t.Rescores == best.Number) && (wasSetAside || (t.Seal != nil && slices.Equal(t.Seal.Cohort, of.Seal.GetCohort())))
				}) {
					return false
				}
			}
			return true
		}
		w.events["boards"]++
		switch {
		case slices.ContainsFunc(scores, hasEveryTeam):
		case w.hasNoCohortLeft(name):
			w.events["split boards that revocations have left without any cohort"]++
		default:
			w.fail("no cohort has every team's best", "%s: %v", name, lt.Must(w.view.Panel(name)))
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

// hasNoCohortLeft reports whether the hospitals of a panel that are neither revoked nor staying away make no cohort, even with a new patch.
func (w *world) hasNoCohortLeft(name string) bool {
	panel, rule := lt.Must(w.view.Panel(name)), cohort.Rule{K: int(w.challenge(name).Spec.MinHospitals)}
	for _, seat := range panel.Seats {
		rule.Records = append(rule.Records, seat.Records)
	}
	remains := func(seat int) bool {
		return !w.isRevoked(panel, uint32(seat)) && !w.hospitals[w.placeOf(panel.Seats[seat].Hospital)].leaves
	}
	return hasNoCohort(rule, panel, remains) && !w.shared
}

// hasNoCohort takes the rule's word only if it finds one. Otherwise it tries every sum over those who remain, with checks that share no code with the rule.
func hasNoCohort(rule cohort.Rule, panel *wire.Panel, remains func(seat int) bool) bool {
	history := ledger.CohortHistory(panel)
	patched, _ := rule.PatchAhead(history, remains)
	if _, _, err := rule.Choose(patched, remains); err == nil {
		return false
	}
	left := slices.DeleteFunc(slices.Concat(history.Cells...), func(seat int) bool { return !remains(seat) })
	for chosen := range uint(1) << len(left) {
		if bits.OnesCount(chosen) < rule.K {
			continue
		}
		var sum []int
		for i, seat := range left {
			if chosen>>i&1 == 1 {
				sum = append(sum, seat)
			}
		}
		sums := slices.Concat(history.Cells, history.Patches, [][]int{sum})
		if leaksModulo(2, rule, sums) || leaksModulo(3, rule, sums) {
			continue
		}
		if leak, _ := cohort.Exposed(sums, rule.K); leak == nil && dominance.Find(sums, rule.Records) == nil {
			return false
		}
	}
	return true
}

// leaksModulo tries every combination of sums, counting through their coefficients like an odometer.
func leaksModulo(prime int, rule cohort.Rule, sums [][]int) bool {
	coefficients, weights := make([]int, len(sums)), make([]int, len(rule.Records))
	for i := 0; i < len(sums); {
		for _, seat := range sums[i] {
			weights[seat] = (weights[seat] + 1) % prime
		}
		coefficients[i] = (coefficients[i] + 1) % prime
		if coefficients[i] == 0 {
			i++
			continue
		}
		i = 0
		if covered := len(slices.DeleteFunc(slices.Clone(weights), func(w int) bool { return w == 0 })); covered > 0 && covered < rule.K {
			return true
		}
	}
	return false
}
