package mixed

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	disconnected = "blocks in which a quorum had seen a hospital's streams end"
	passedOver   = "seals that passed over a hospital that was restarting"
)

func TestHospitalsThatRestartAndReadRoundedTimers(t *testing.T) {
	playAll(t, kind{restarts: true}, 8, nil, disconnected)
}

func TestAWidePanelPassesOverHospitalsThatRestart(t *testing.T) {
	playAll(t, kind{restarts: true, wide: true}, 4, nil, passedOver)
}

// isRestarting now and then takes a healthy hospital down, for less than its silence. The honest members say that
// it is disconnected, and the lying one says so of everyone.
func (w *world) isRestarting(h *hospital, record *wire.Hospital) bool {
	if !w.healed() && h.conduct <= slow && w.turn > h.backAt+20 && w.chance(3) {
		h.backAt = w.turn + 1 + w.rand.IntN(3)
	}
	word := &wire.Entry{Step: &wire.Entry_Unreachable{Unreachable: &wire.Unreachable{Hospitals: []string{h.name}, SeenHeight: w.At.Height, Disconnected: true}}}
	for _, m := range w.Everyone() {
		if (m == w.liar || w.turn < h.backAt) && ledger.WantsWordOf(record, m, true) {
			w.send(w.Entry(lt.MemberName(m), word))
		}
	}
	if record.Disconnected {
		w.events[disconnected]++
	}
	return w.turn < h.backAt
}

// owesSignOfLife goes by the record as it is stored, as a hospital's node does, if the world has restarts.
// The others keep the draws of their saved seeds, in which a hospital speaks after 400 ms.
func (w *world) owesSignOfLife(record *wire.Hospital) bool {
	if !w.restarts {
		return w.silentMs(record) >= 400
	}
	return record.Disconnected || slices.ContainsFunc(record.Duties, func(duty *wire.Duty) bool {
		return record.SilentMs >= ledger.SignOfLifeMs(w.challenge(duty.Panel).Spec)
	})
}

// checkTimer lets rounding hide no silence for which a hospital should speak.
func (w *world) checkTimer(record *wire.Hospital) {
	for _, duty := range record.Duties {
		if signMs := w.challenge(duty.Panel).Spec.SilenceMs / 4; record.SilentMs < signMs && signMs <= w.silentMs(record) {
			w.fail("a hospital cannot read that a sign of life is due", "%s reads %d ms of %d", record.Card.Name, record.SilentMs, w.silentMs(record))
		}
	}
}

// checkPassedOver follows the seal of a submission's score. It may do without a report that a healthy hospital of the base owed only
// if it is ranked all the same. And a first score may only if that hospital was restarting, and a second only after the stall time.
func (w *world) checkPassedOver(t *wire.Tally) {
	panel, base := lt.Must(w.view.Panel(t.Panel)), state.Epochs.Get(w.view, t.Panel).GetCurrent()
	if base == nil || base.Began.Height == w.At.Height || w.heavy[string(lt.Must(form.SubmissionOf(t)).Model)] > 0 {
		return
	}
	hasWaited := w.At.TimeMs-t.Saved.TimeMs >= int64(w.challenge(t.Panel).Spec.StallMs)
	for _, seat := range base.Seats {
		h := w.hospitals[w.placeOf(panel.Seats[seat].Hospital)]
		switch {
		case h.conduct > slow || !slices.Contains(h.owed, t.Number) || h.reported[t.Number] || w.isRevoked(panel, seat):
		case !isWithinTolerance(panel, base, t.Seal.Cohort), t.Rescores == 0 && w.turn > h.backAt+1, t.Rescores != 0 && !hasWaited:
			w.fail("a score did not wait for a healthy hospital", "tally %d on %v, without %s, beside %v", t.Number, t.Seal.Cohort, h.name, base)
		case t.Rescores == 0:
			w.events[passedOver]++
		}
	}
}

// isWithinTolerance reports whether a cohort and a base differ by no more records than that allows.
func isWithinTolerance(panel *wire.Panel, base *wire.Base, cohort []uint32) bool {
	inOne := slices.DeleteFunc(slices.Concat(base.Seats, cohort), func(seat uint32) bool {
		return slices.Contains(base.Seats, seat) && slices.Contains(cohort, seat)
	})
	return recordsOf(panel, inOne) <= base.Tolerance
}
