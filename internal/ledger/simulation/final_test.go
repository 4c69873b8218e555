package simulation

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// In a timed world the first challenge closes into a final, and the second opens and closes by the clock.
const (
	opensAfterMs  = 4_000
	closesAfterMs = 9_000
	turnsForFinal = 40
	maxSkewMs     = 3_000
)

func (k kind) finalPanel() string {
	if k.noBoard {
		return form.TestPanel(challenges[0])
	}
	return form.FinalPanel(challenges[0])
}

func (k kind) setTimes(spec *wire.ChallengeSpec, nowMs int64) {
	if !k.timed {
		return
	}
	spec.ClosesMs = nowMs + closesAfterMs
	if spec.Name == challenges[0] {
		spec.FinalPatienceMs, spec.SealedFinal, spec.NoBoard = spec.StallMs, k.sealed, k.noBoard
		if k.shortlist {
			spec.FinalShortlist = uint32(len(teams) - 1)
		}
	} else if !k.changing { // hospitals here do not enrol again under a new key
		spec.OpensMs = nowMs + opensAfterMs
	}
}

// castFinal leaves time for trouble after the close. In some worlds most hospitals cannot finish one finalist.
func (w *world) castFinal() {
	w.healAt += turnsForFinal
	if heavy := w.chance(30); heavy {
		for _, h := range w.hospitals {
			if w.chance(70) {
				h.conduct = passingOver
			}
		}
	}
}

func (w *world) isClosed(challenge string) bool {
	return ledgertest.Must(w.view.Challenge(challenge)).Closed
}

// timekeepersAct has members tick, and teams choose any tally at all. The rules refuse many of these.
func (w *world) timekeepersAct() {
	for _, m := range w.members {
		due := func(next *wire.Appointment) bool { return w.nowMs+m.skewMs >= next.DueMs }
		if w.turn >= m.pausedTill && slices.ContainsFunc(w.agenda.Timetable, due) {
			w.send(parcel{entry: w.Tick(m.id)})
		}
	}
	if w.shortlist && w.chance(30) { // the organiser names any teams at any time, and some twice
		w.send(parcel{entry: w.Shortlist(challenges[0], []string{pick(w, teams...), pick(w, teams...)}[w.rand.IntN(2):]...)})
	}
	if team := pick(w, teams...); w.agenda.Tallies > 0 && !w.healed() && w.chance(30) {
		revision := state.EntrantOf(ledgertest.Must(w.view.TeamNamed(team)), challenges[0]).GetRevision()
		w.send(parcel{entry: w.Choose(team, 1+w.rand.Uint64N(w.agenda.Tallies), revision+1)})
	}
}

// checkOnTime holds a saved submission against the true time, which the ledger does not know.
func (w *world) checkOnTime(s *submission, t *wire.Tally) {
	closesMs := w.spec(t.Panel).ClosesMs
	w.require(closesMs == 0 || s.firstSentMs < closesMs+maxSkewMs, "tally %d was first sent %d ms after the close", t.Number, s.firstSentMs-closesMs)
}

func (w *world) checkFinalist(t *wire.Tally) {
	w.require(w.nowMs+maxSkewMs > w.spec(t.Panel).ClosesMs, "the finalist %d began before the close", t.Number)
	if team := ledgertest.Must(w.view.TeamNamed(t.Team)); t.Entered != state.EntrantOf(team, challenges[0]).Latest {
		w.events["finalists that were not the latest"]++
	}
}

// checkEntry is for a submission that was saved only for the final. It wants a reason for that, and no work on it.
func (w *world) checkEntry(t *wire.Tally) {
	w.require(t.Seal == nil && !slices.Contains(w.agenda.Collecting, t.Number), "tally %d is run before the final", t.Number)
	if t.Saved.Height == w.At.Height {
		isSpent := w.sealed && w.noisy && ledger.ScoresUsed(ledgertest.Must(w.view.TeamNamed(t.Team)), challenges[0]) == w.spec(t.Panel).Noise.ScoresPerTeam
		w.require(w.noBoard || isSpent || !w.hasCohort(t.Panel), "tally %d is saved only for the final, though its board could score it", t.Number)
		w.events["submissions saved only for the final"]++
	}
}

// checkJointSeal leaves it to the audit's record to see that the finalists have one cohort.
func (w *world) checkJointSeal(t *wire.Tally) {
	if final := ledgertest.Must(w.view.Final(challenges[0])); final.Sealed.Height != w.At.Height {
		w.events["finalists postponed, and sealed later"]++
		return
	}
	rule := w.rule(w.finalPanel())
	var due []int
	for seat := range rule.Records {
		if w.hospitals[seat].isHealthy() || slices.Contains(t.Seal.Cohort, uint32(seat)) {
			due = append(due, seat)
		}
	}
	w.require(len(rule.ChooseOnce(due)) <= len(t.Seal.Cohort), "the finalist %d is sealed on %v, and could have had %v", t.Number, t.Seal.Cohort, due)
	w.require(len(due) == len(t.Seal.Cohort) || len(due) < len(rule.Records) && !twin(rule.Records).hides(seatsOf(due), 3, 4),
		"the finalist %d is sealed on %v, and all of %v make a cohort", t.Number, t.Seal.Cohort, due)
	w.events["finalists sealed"]++
	if len(t.Seal.Cohort) < len(rule.Records) {
		w.events["finals that left a hospital out"] = 1
	}
}

// finalistCanBeSealed is false only where revocations have left it no cohort.
func (w *world) finalistCanBeSealed(number uint64) bool {
	revoked := func(seat uint32) bool { return w.hospitals[seat].revoked }
	if final := ledgertest.Must(w.view.Final(challenges[0])); final.Sealed != nil {
		progress := ledgertest.Must(w.view.Progress(number))
		return !slices.ContainsFunc(final.Cohort, func(seat uint32) bool { return revoked(seat) && ledger.Counted(progress, seat) == nil })
	}
	left := 0
	for seat := range w.rule(w.finalPanel()).Records {
		if !revoked(uint32(seat)) {
			left++
		}
	}
	return left >= form.MinHospitals
}
