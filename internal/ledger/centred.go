package ledger

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Once the finalists that were sealed are published, a centred round goes on in steps, each of which is one tally: the lengths, and then the sums.
// A step is sealed over the final's whole cohort or not at all, so there is never a second cohort. One that a hospital does not finish
// is dropped unsealed, and the spare takes its place. The spare spends what the sums would have, so only one of the two is ever sealed.
//
// Each step begins in the block that ends the one before, and [state.View.StepAfter] says what it is.

// willCentre reports whether a final on these submissions gets its centred round.
func (v *View) willCentre(spec *wire.ChallengeSpec, entered []*wire.Tally) bool {
	if !spec.CentredRound {
		return false
	}
	panel := form.PanelOfFinal(spec)
	proved := lists.Count(entered, func(t *wire.Tally) bool { return form.CanBeCentred(spec, t) && !v.isBarred(t) })
	return form.WillCentre(spec, len(entered), proved, state.RecordsIn(state.Panels.Must(v, panel), v.widestCohort(panel)))
}

func (v *View) centredRound(challenge string) *state.CentredRound {
	round, err := v.CentredRound(challenge)
	if err != nil {
		state.Fail(err)
	}
	return round
}

// goOnCentred follows the publication of a finalist or of a step.
func (s *step) goOnCentred(t *wire.Tally) {
	round := s.centredRound(form.ChallengeOf(t.Panel))
	if round == nil {
		return
	}
	isFinalist := func(number uint64) bool { return slices.Contains(round.Tallies, number) }
	if t.Step.GetKind() == wire.Step_KIND_LENGTHS || (len(round.Steps) == 0 && !slices.ContainsFunc(s.agenda.Decrypting, isFinalist)) {
		s.beginStep(round)
	}
}

func (s *step) beginStep(round *state.CentredRound) {
	if round.Centred.GivenUp {
		return
	}
	t, err := s.StepAfter(round, len(round.Steps), s.At().Height)
	if err != nil {
		state.Fail(err)
	}
	s.agenda.Tallies++
	t.Number, t.Saved = s.agenda.Tallies, s.now()
	takeNewestFormats(t)
	state.Tallies.Put(s.View, state.NumberID(t.Number), t)
	state.Submissions.Put(s.View, state.BytesID(t.Id), &wire.Number{Tally: t.Number})
	round.Centred.Steps = append(round.Centred.Steps, t.Number)
	state.Accounts.Edit(s.View, t.Panel).Reserved += t.Reserved
	if form.IsSpare(t) {
		t.Seal = &wire.Seal{At: s.now()}
		s.charge(t, len(round.Cohort))
		s.agenda.Decrypting = append(s.agenda.Decrypting, t.Number)
		return
	}
	s.renewPatience(t.Panel, round.Cohort)
	s.collect(t)
}

// endStep seals a step for which nobody is awaited, or else gives it up for the spare.
func (s *step) endStep(t *wire.Tally) {
	round, progress := s.centredRound(form.ChallengeOf(t.Panel)), state.Progresses.Edit(s.View, state.NumberID(t.Number))
	if slices.ContainsFunc(round.Cohort, func(seat uint32) bool { return Counted(progress, seat) == nil }) {
		s.setAside(t, wire.Grounds_GROUNDS_UNSPECIFIED)
		s.beginStep(round)
		return
	}
	s.sealOver(t, round.Cohort)
	remove(&s.agenda.Collecting, t.Number)
}

// giveUpCentred follows a recovery that may have lost blocks. Those may have sealed the sums or the spare, and nobody can say which,
// so a round that has sealed neither may seal neither now, and counts as having spent all.
// A final with no seal at all is begun again, on records that its hospitals retire.
func (s *step) giveUpCentred(challenge string) {
	round := s.centredRound(challenge)
	if round == nil || round.Sealed == nil || round.Last() != nil {
		return
	}
	round.Centred.GivenUp = true
	for _, t := range round.Steps {
		if state.IsCollecting(t) {
			s.setAside(t, wire.Grounds_GROUNDS_UNSPECIFIED)
		}
	}
	account := state.Accounts.Edit(s.View, form.PanelOfFinal(round.Spec))
	account.Spent = form.OwnBudget(round.Spec.Noise) - account.Reserved
}
