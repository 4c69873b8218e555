package enrolment

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// fewHiding is the number of other records below which a hospital is warned that a cohort hides it poorly.
const fewHiding = 1000

// Exposure is what the records and the other hospitals so far add to a challenge's [Page], for one set.
// It is worked out on the hospital's premises, and told to its operator before the set is enrolled.
type Exposure struct {
	Panel string `json:"panel"`
	*Page
	// Epsilon is the challenge's privacy budget, or 0 if it has exact counts.
	Epsilon float64 `json:"epsilon"`
	// FromSample is how well the set's features can be told from the public sample's, or nil if there is none to compare with.
	FromSample *records.Difference `json:"from_sample"`
	// HiddenBy is the fewest records that can hide this set from any one other hospital, among those that have enrolled so far.
	HiddenBy uint64 `json:"hidden_by_records"`
	// Notes say all of that in sentences, and Warnings are those that should make the operator think again.
	Notes    []string `json:"notes"`
	Warnings []string `json:"warnings"`

	refusal error // why the set is not enrolled, on the hospital's limits
}

func (e *Exposure) say(warn bool, format string, args ...any) {
	if text := fmt.Sprintf(format, args...); warn {
		e.Warnings = append(e.Warnings, text)
	} else {
		e.Notes = append(e.Notes, text)
	}
}

// exposure assesses a set whose records have been read, among all the hospital's sets.
func (r *registrar) exposure(ctx context.Context, st *standing, all []*standing) (*Exposure, error) {
	e, spec := &Exposure{Panel: st.Panel, Notes: []string{}, Warnings: []string{}}, st.set.Spec
	var err error
	e.Page, err = r.pageOf(ctx, st.Challenge)
	if err != nil {
		return nil, err
	}
	e.say(false, "%s has %d records", st.Path, st.set.Records.Len())
	if noise := spec.Noise; noise != nil && st.IsScored() {
		e.Epsilon = privacy.RoundEpsilon(privacy.Epsilon(noise.Budget, noise.Delta))
	} else if st.IsScored() {
		e.say(true, "scores are exact counts, from which a team can read patients' outcomes and whole records")
	}
	switch most, doubt := (holding{Listing: st.Listing, set: st.set}).mostWithdrawn(), st.set.DoubtOfIDs(); {
	case doubt != nil:
		e.say(true, "%s%v", noWithdrawals, doubt)
	case most > 0 && st.set.HasIDs():
		e.say(false, "up to %d of these patients can withdraw once the challenge has opened", most)
	default:
		e.say(false, "none of these patients can withdraw once the challenge has opened, unless the whole hospital does")
	}
	compared := r.withSample(ctx, st.set)
	standsOut, advice := compared.advice()
	e.say(standsOut, "%s", advice)
	e.FromSample, e.refusal = compared.difference, compared.checkColumns(st.Limits)
	if e.refusal == nil && st.Limits.Refused.RecognisableRecords {
		e.refusal = compared.checkAlike()
	}
	e.describeLookAlikes(st, all)
	if why := Exclusion(st.duty); why != "" {
		e.say(true, "%s", why)
		return e, nil
	}
	if !st.IsScored() { // each job has hospitals of its own
		return e, nil
	}
	view, err := r.site.Read(ctx, &wire.Query{About: &wire.Query_Challenge{Challenge: st.Challenge}})
	if err != nil {
		return nil, err
	}
	panel, err := view.Panel(st.Panel)
	if err != nil {
		return nil, err
	}
	e.describeCohort(spec, panel, seatOf(r.site.Name, st.set))
	if st.WithoutFinal && form.HasFinal(spec) && !spec.NoBoard {
		e.say(true, "the challenge has a final, and the settings list no final_records, which cannot be added once it has opened")
	}
	return e, nil
}

const noWithdrawals = "no patient can withdraw from this set: "

// describeLookAlikes warns of patients who seem to be in another set too, even if the operator has allowed that.
func (e *Exposure) describeLookAlikes(st *standing, all []*standing) {
	for _, other := range all {
		if other == st || other.set == nil || other.neverOpens || ledger.MayShareRecords(st.Panel, st.set.Spec, other.Panel, other.set.Spec) {
			continue
		}
		if n := other.set.LookAlikes(st.set); n > 0 {
			e.say(true, "%d records have the same features as records of %s, which is more than chance explains; a patient who is in both sets "+
				"spends both privacy budgets, so keep each patient to one set, with the same id in every file", n, other.Path)
		}
	}
}

// seatOf returns the one that a set would take.
func seatOf(hospital string, set *recordset.Set) *wire.Seat {
	return &wire.Seat{Hospital: hospital, Records: uint64(set.Records.Len()), Subgroups: set.Subgroups}
}

// describeCohort takes the worst case: the smallest cohort that the rules allow, as the largest other hospital in it sees that.
func (e *Exposure) describeCohort(spec *wire.ChallengeSpec, panel *wire.Panel, own *wire.Seat) {
	var others []uint64
	joined := &wire.Panel{Seats: slices.Clone(panel.Seats), Cells: panel.Cells, Revoked: panel.Revoked}
	for i, seat := range panel.Seats {
		if seat.Hospital != own.Hospital {
			others = append(others, seat.Records)
		} else {
			joined.Seats[i] = own
		}
	}
	if len(others) == len(panel.Seats) {
		joined.Seats = append(joined.Seats, own)
	}
	k := int(spec.MinHospitals)
	if len(others) < k-1 {
		e.say(true, "a score covers at least %d other hospitals, and so far %d have enrolled; the rest may be of any size, so ask again before the challenge opens", k-1, len(others))
		return
	}
	if tooLarge, unbalanced := ledger.TooLarge(spec, joined); unbalanced || slices.Contains(tooLarge, own.Hospital) {
		e.say(true, "with the hospitals so far, %s", ledger.DescribeTooLarge(spec, joined))
		return
	}
	slices.Sort(others)
	for _, records := range others[:k-2] {
		e.HiddenBy += records
	}
	e.HiddenBy = max(e.HiddenBy, (own.Records+2)/3)
	e.say(e.HiddenBy < fewHiding, "at worst, another hospital that subtracts its own results sees this one's %d records mixed with %d others, so that they make up %.0f%% of what it sees",
		own.Records, e.HiddenBy, 100*float64(own.Records)/float64(own.Records+e.HiddenBy))
}

// Assess returns the exposure of each set that cfg lists, and enrols nothing.
// Its error explains each set that could not be assessed, or that the hospital would not enrol.
func Assess(ctx context.Context, cfg *settings.Config) (exposures []*Exposure, _ error) {
	r, err := openRegistrar(cfg, nil)
	if err != nil {
		return nil, err
	}
	defer r.site.Close()
	standings, problems := r.survey(ctx, r.listed, false)
	for _, st := range standings {
		if _, isUnaccepted := errors.AsType[unaccepted](st.problem); st.Path != "" && st.problem != nil && st.problem != errUnenrolled && st.problem != errRetired && !isUnaccepted {
			problems = errors.Join(problems, fmt.Errorf("%s: %w", st.Panel, st.problem))
		}
		if st.set == nil || st.Retired {
			continue
		}
		exposure, err := r.exposure(ctx, st, standings)
		if err != nil {
			return nil, err
		}
		exposures = append(exposures, exposure)
		if exposure.refusal != nil && !st.set.Matches(st.enrolment) {
			problems = errors.Join(problems, fmt.Errorf("%s: %w", st.Panel, exposure.refusal))
		}
	}
	return exposures, problems
}
