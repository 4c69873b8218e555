package state

import (
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/centred"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// CentredRound is a final that has one, with the tallies of its steps so far.
type CentredRound struct {
	*wire.Final
	Spec  *wire.ChallengeSpec
	Steps []*wire.Tally
	Spent uint64 // of the final's budget
}

// CentredRound returns that of a challenge's final, or nil if it has none, or none yet.
func (v *View) CentredRound(challenge string) (_ *CentredRound, err error) {
	defer Catch(&err)
	spec := Challenges.Must(v, challenge).Spec
	if !spec.GetCentredRound() || Finals.Get(v, challenge).GetCentred() == nil {
		return nil, nil
	}
	r := &CentredRound{Final: Finals.Must(v, challenge), Spec: spec, Spent: Accounts.Get(v, form.PanelOfFinal(spec)).GetSpent()}
	r.Steps = v.Numbered(r.Centred.Steps)
	return r, nil
}

// Last returns the step that has the round's result, once that is sealed, or nil. The ledger seals only one.
func (r *CentredRound) Last() *wire.Tally {
	return lists.Find(r.Steps, func(t *wire.Tally) bool { return t.Seal != nil && t.Step.GetKind() != wire.Step_KIND_LENGTHS })
}

// HasEnded reports whether the final's ranking needs nothing more of the round.
func (r *CentredRound) HasEnded() bool { return r.Centred.GivenUp || r.Last().GetResult() != nil }

var errNoStepDue = errors.New("no further step of the centred round was due")

// StepAfter returns the tally that follows the first so many steps of a round, if it begins at a height, as yet without its number.
// It follows from published plaintexts alone, so it costs no privacy, and a receipt can work it out again.
func (v *View) StepAfter(r *CentredRound, done int, height uint64) (_ *wire.Tally, err error) {
	defer Catch(&err)
	t := &wire.Tally{Panel: form.PanelOfFinal(r.Spec), Step: new(wire.Step)}
	published := lists.Filter(v.Numbered(r.Tallies), func(t *wire.Tally) bool { return t.Result != nil && t.Result.At.GetHeight() <= height })
	panel := Panels.Must(v, t.Panel)
	isOdd := func(t *wire.Tally) bool {
		return !t.Carries || t.NoiseWidth != published[0].NoiseWidth || !slices.Equal(t.Seal.GetCohort(), r.Cohort) || len(t.Result.Counts) != form.ShapeOf(r.Spec, t).Published()
	}
	if len(published) == 0 || len(r.Cohort) == 0 || int(slices.Max(r.Cohort)) >= len(panel.Seats) || slices.ContainsFunc(published, isOdd) {
		return nil, errNoStepDue
	}
	records := CohortRecords(panel, published[0])
	proved := slices.DeleteFunc(slices.Clone(published), func(t *wire.Tally) bool { return !form.CanBeCentred(r.Spec, t) })
	finalists, percent := published, uint64(0)
	var previous *wire.Tally
	if done > 0 {
		previous = r.Steps[done-1]
	}
	switch {
	case previous == nil && len(proved) >= form.FewestCentred && form.StepFits(r.Spec, len(proved), records):
		t.Step.Kind, finalists, percent = wire.Step_KIND_LENGTHS, form.Kept(r.Spec, proved), centred.LengthsPercent
	case previous == nil || (previous.Dropped != nil && previous.Seal == nil):
		t.Step.Kind, t.Step.Weight, t.NoiseWidth = wire.Step_KIND_SPARE, lists.Sum(records), form.SpareWidth(r.Spec, published[0]).Stated()
	case previous.Step.GetKind() == wire.Step_KIND_LENGTHS && previous.Seal != nil && len(previous.Result.GetCounts()) == centred.Classes:
		top, weight := form.RoundOf(r.Spec, previous).Choose(form.SignedOfStep(r.Spec, previous, lists.Sum(records)), previous.NoiseWidth, len(records), lists.Sum(records))
		t.Step.Kind, t.Step.Top, t.Step.Weight, percent = wire.Step_KIND_SUMS, uint32(top), weight, centred.WeighedPercent
		finalists = slices.DeleteFunc(proved, func(t *wire.Tally) bool { return !slices.Contains(previous.Step.Finalists, t.Number) })
	default:
		return nil, errNoStepDue
	}
	t.Step.Finalists = lists.Map(finalists, (*wire.Tally).GetNumber)
	t.Id = wire.Digest("step", append(lists.Map(finalists, (*wire.Tally).GetId), wire.Encode(t.Step))...)
	if !form.IsSpare(t) {
		t.Reserved = form.OwnBudget(r.Spec.Noise) * percent / 100
		t.NoiseWidth = form.RoundOf(r.Spec, t).Sigma(t.Reserved, len(records))
		t.Proof, t.Sampling = form.StepProof(finalists), &wire.Sampling{Stride: 1, RareStride: 1}
	}
	return t, nil
}

// SpareSum returns what a sealed spare decrypts, once its coin has added the noise.
func (v *View) SpareSum(key *tally.Key, t *wire.Tally) (_ *tally.Sum, err error) {
	defer Catch(&err)
	spec, cohort := v.SpecOf(t.Panel), Finals.Must(v, form.ChallengeOf(t.Panel)).Cohort
	vouched := tally.Vouched{Noise: make([][]byte, len(cohort)), NoiseBound: form.WidthOf(spec, t).Bound()}
	for _, seat := range lists.Pick(Panels.Must(v, t.Panel).Seats, cohort) {
		vouched.Hospitals = append(vouched.Hospitals, Enrolments.Must(v, PairID(t.Panel, seat.Hospital)).Key)
		vouched.Bound += (seat.Records + uint64(spec.Noise.Withdrawals)) * form.RoundOf(spec, t).Steps
	}
	for _, number := range t.Step.Finalists {
		carried := Tallies.Must(v, NumberID(number)).Result.GetCarried()
		vouched.Counts = append(vouched.Counts, carried.GetSum()...)
		for place, noise := range carried.GetSpareNoise()[:min(len(carried.GetSpareNoise()), len(cohort))] { // any that is missing fails below
			vouched.Noise[place] = append(vouched.Noise[place], noise...)
		}
	}
	return key.VouchedSum(form.SumContext(v.at.Consortium, t), vouched)
}
