package ledger

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A tally's noise is sized when it begins, for most of its panel. If the cohort turns out too small for the budget to pay,
// the rules raise the width, forget the reports, and ask for them again. Only the last reports are ever summed.
//
// The tally keeps its id and its number. So a hospital makes the same commitment and gets the same coin, and gains no try.
// Each report and each vouch names its width, and one with another width counts for nothing and accuses nobody.

// widen begins a tally again, with noise that its own share pays for over most of a cohort of so many hospitals.
func (s *step) widen(t *wire.Tally, hospitals int) {
	spec := s.SpecOf(t.Panel)
	sizing := form.SizeNoiseFor(spec, t.Reserved, hospitals*9/10)
	if spec.SealedFinal && t.Entered != 0 {
		sizing = form.SizeSealedNoise(spec, t.Reserved, hospitals)
	}
	t.NoiseWidth = max(uint32(sizing.Width), t.NoiseWidth+1)
	t.Widenings++
	s.forgetReports(t)
}

// maxNarrowings keeps hospitals that come and go from holding a score. They are counted in a tally's AskedAgain, modulo one more than this.
const maxNarrowings = 2

// mayBeNarrowed reports whether a tally is a study's.
func (v *View) mayBeNarrowed(t *wire.Tally) bool {
	return drawsOnPanel(t) && !form.IsInFinal(t) && v.SpecOf(t.Panel).Noise.Study
}

// narrow begins a study's tally again, if its cohort has grown to need a tenth less noise than it was widened to. A study has no second try.
func (s *step) narrow(t *wire.Tally, hospitals int) (narrowed bool) {
	if t.Widenings == 0 || !s.mayBeNarrowed(t) || t.AskedAgain%(maxNarrowings+1) == maxNarrowings {
		return false
	}
	width := uint32(form.SizeNoise(s.SpecOf(t.Panel), hospitals).Width)
	if 10*uint64(width) > 9*uint64(t.NoiseWidth) {
		return false
	}
	t.NoiseWidth = width
	t.AskedAgain++
	s.forgetReports(t)
	return true
}

// forgetReports has every hospital owe a tally again.
func (s *step) forgetReports(t *wire.Tally) {
	progress := state.Progresses.Edit(s.View, state.NumberID(t.Number))
	progress.Candidates, progress.Held = nil, false
	delete(s.mostlyReported, t.Number)
	if t.Rescores != 0 { // no hospital has kept it waiting so far
		progress.ExcusedMs = s.At().TimeMs - t.Saved.TimeMs
	}
	// No member would judge their evidence now. Lies that are on record stay there.
	progress.Accusations = slices.DeleteFunc(progress.Accusations, func(a *wire.Accusation) bool { return !isOnRecord(a, s.faulty) })
	s.agenda.Disputes = slices.DeleteFunc(s.agenda.Disputes, func(d *wire.Dispute) bool { return d.Tally == t.Number })
	s.ask(t)
}

// widenFinal widens all the finalists, which have one cohort. Those who had made that cohort get the whole
// patience again, even if they ran out of it on a finalist that was about to be postponed.
func (s *step) widenFinal(finalists []*wire.Tally, seats []uint32) {
	for _, t := range finalists {
		s.widen(t, len(seats))
	}
	s.renewPatience(finalists[0].Panel, seats)
}

func (s *step) renewPatience(panel string, seats []uint32) {
	for _, seat := range seats {
		_, duty := s.seated(panel, seat)
		duty.IdleMs, duty.IdleProposers = 0, nil
	}
}

func forgetWidth(duty *wire.Duty, number uint64) {
	duty.Widened = slices.DeleteFunc(duty.Widened, func(w *wire.Widened) bool { return w.Tally == number })
}
