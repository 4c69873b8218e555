package enrolment

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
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

// fewestInSample is the smallest public sample whose likeness to a set counts. With fewer, luck alone
// hides a classifier with an AUROC of 0.7, even at a hospital with 150 records.
const fewestInSample = 50

// Exposure is what a challenge's scores or trained models could show of one set, though each patient is protected by noise.
// It is worked out on the hospital's premises, and told to its operator before the set is enrolled.
type Exposure struct {
	Panel string `json:"panel"`
	// Epsilon is the challenge's privacy budget, or 0 if it has exact counts.
	Epsilon float64 `json:"epsilon"`
	// FromSample is how well the set's features can be told from the public sample's, or nil if there is none to compare with.
	FromSample *records.Difference `json:"from_sample"`
	// HiddenBy is how many records the smallest hospitals that could make a cohort with this one have enrolled.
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
	if st.IsScored() {
		e.describeScores(spec)
	} else {
		e.say(false, "no score covers these records. Only training jobs that the settings allow use them, within the budget that is given there")
	}
	switch most, doubt := (holding{Listing: st.Listing, set: st.set}).mostWithdrawn(), st.set.DoubtOfIDs(); {
	case doubt != nil:
		e.say(true, "%s%v", noWithdrawals, doubt)
	case most > 0 && st.set.HasIDs():
		e.say(false, "up to %d of these patients can withdraw once the challenge has opened", most)
	default:
		e.say(false, "none of these patients can withdraw once the challenge has opened, unless the whole hospital does")
	}
	var err error
	e.FromSample, err = r.fromSample(ctx, st.set)
	e.describeFeatures(err)
	e.refusal = allowFeatures(st.Limits, e.FromSample, err)
	e.describeLookAlikes(st, all)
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
	e.describeCohort(r.site.Name, uint64(st.set.Records.Len()), panel, int(spec.MinHospitals))
	if st.WithoutFinal && form.HasFinal(spec) {
		e.say(true, "the challenge has a final, and the settings list no final_records, which cannot be added once it has opened")
	}
	return e, nil
}

const noWithdrawals = "no patient can withdraw from this set: "

func (e *Exposure) describeScores(spec *wire.ChallengeSpec) {
	if noise := spec.Noise; noise != nil {
		e.Epsilon = privacy.RoundEpsilon(privacy.Epsilon(noise.Budget, noise.Delta))
		e.say(false, "all scores together protect each record with an epsilon of %g, at a delta of %g", e.Epsilon, noise.Delta)
	} else {
		e.say(true, "scores are exact counts, from which a team can read patients' outcomes and whole records")
	}
	if spec.Inference != wire.Inference_INFERENCE_REQUIRED {
		e.say(true, "it admits models with no proof of inference; %s", settings.UnprovedRisk)
	}
	if spec.SameRecordsAs != "" {
		e.say(false, "it uses the records of %s, so the two share one history of cohorts, and any privacy budget is for both together", spec.SameRecordsAs)
	} else if left := spec.Noise.GetLeftPerMille(); left > 0 {
		e.say(false, "it leaves %g%% of that budget to later challenges on the same records, which the hospital joins only if it lists them", float64(left)/10)
	}
}

// differenceOf returns nil if there are too few records to say.
func differenceOf(set *recordset.Set, sample *records.Set) *records.Difference {
	defer set.Read()()
	if d := records.Distinguish(set.Records, sample); d != nil && (d.Telling || sample.Len() >= fewestInSample) {
		return d
	}
	return nil
}

// allowFeatures refuses a set that stands out from the public sample, or that cannot be compared with one.
func allowFeatures(l settings.Limits, d *records.Difference, trouble error) error {
	switch {
	case l.AllowRecognisableRecords:
		return nil
	case trouble != nil:
		return fmt.Errorf("the features must first be compared with the public sample: %w", trouble)
	case d == nil:
		return fmt.Errorf("cannot check whether a model could recognise this hospital's records and read its overall results, which takes a public sample of %d records, and 20 here; "+
			"stay out, or to accept that risk, set allow_recognisable_records = true", fewestInSample)
	case d.Telling:
		return errors.New("the features can be told from the public sample's, so a model could recognise this hospital's records and read its overall results; " +
			`put right the columns that "tallyboard hospital check" names, or to accept that, set allow_recognisable_records = true`)
	}
	return nil
}

func (e *Exposure) describeFeatures(trouble error) {
	const risk = "a model that recognises this hospital's records can read its overall results, noise or not"
	switch d := e.FromSample; {
	case trouble != nil:
		e.say(true, "the features could not be compared with the public sample (%v); %s", trouble, risk)
	case d == nil:
		e.say(true, "there is no public sample, or too few records, to compare the features with; %s", risk)
	case !d.Telling:
		e.say(false, "a simple classifier does not tell the features from the public sample's (AUROC %.2f)", d.AUROC)
	default:
		e.say(true, "%s; %s. Check those columns' units, rounding and stand-ins for missing values", describeDifference(d), risk)
	}
}

func describeDifference(d *records.Difference) string {
	columns := "many columns together"
	if len(d.Columns) > 0 {
		columns = strings.Join(d.Columns[:min(len(d.Columns), 8)], ", ")
	}
	return fmt.Sprintf("the features can be told from the public sample's (AUROC %.2f), by %s", d.AUROC, columns)
}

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

// describeCohort takes the worst case, since K counts hospitals and not their records.
func (e *Exposure) describeCohort(self string, own uint64, panel *wire.Panel, k int) {
	var others []uint64
	for _, seat := range panel.Seats {
		if seat.Hospital != self {
			others = append(others, seat.Records)
		}
	}
	slices.Sort(others)
	for _, records := range others[:min(len(others), k-1)] {
		e.HiddenBy += records
	}
	if len(others) < k-1 {
		e.say(true, "a score covers at least %d other hospitals, and so far %d have enrolled, with %d records; the rest may be of any size, so ask again before the challenge opens",
			k-1, len(others), e.HiddenBy)
		return
	}
	e.say(e.HiddenBy < max(fewHiding, own/3), "in the worst cohort, this hospital's %d records are hidden among %d others, those of the %d smallest hospitals so far", own, e.HiddenBy, k-1)
}

// publicSample returns the challenge's sample, or nil if it has none.
func (r *registrar) publicSample(ctx context.Context, spec *wire.ChallengeSpec) (*records.Set, error) {
	if spec.Sample == nil {
		return nil, nil
	}
	if refusal, found := r.slowSamples.Load(spec.Name); found {
		return nil, refusal.(error)
	}
	file, err := r.sampleFile(ctx, spec)
	if err != nil {
		return nil, err
	}
	folder, err := os.MkdirTemp("", "tallyboard-sample-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(folder)
	path := filepath.Join(folder, filepath.Base(spec.Sample.Name))
	if err := os.WriteFile(path, file, 0o600); err != nil {
		return nil, err
	}
	sample, err := challenge.LoadPublicSample(ctx, path, spec, false)
	if errors.Is(err, records.ErrTooSlow) {
		r.slowSamples.Store(spec.Name, err)
	}
	return sample, err
}

// sampleFile fetches a sample once for a challenge's test set and its final's.
// Each part is a question of its own to the ledger, and gets that time, or a hospital on a slow link could never enrol.
func (r *registrar) sampleFile(ctx context.Context, spec *wire.ChallengeSpec) ([]byte, error) {
	if file, found := r.samples.Load(string(spec.Sample.Hash)); found {
		return file.([]byte), nil
	}
	ctx, cancel := r.site.Limit(ctx, len(spec.Sample.Parts))
	defer cancel()
	file, err := r.site.Client.Sample(ctx, spec)
	if err == nil {
		r.samples.Store(string(spec.Sample.Hash), file)
	}
	return file, err
}

// Assess returns the exposure of each set that cfg lists, and enrols nothing.
// Its error explains each set that could not be assessed, or that the hospital would not enrol.
func Assess(ctx context.Context, cfg *settings.Config) (exposures []*Exposure, _ error) {
	r, err := openRegistrar(cfg, nil)
	if err != nil {
		return nil, err
	}
	defer r.site.Close()
	listed, err := settings.Listings(cfg.Joined())
	if err != nil {
		return nil, err
	}
	standings, problems := r.survey(ctx, listed, false)
	for _, st := range standings {
		if st.Path != "" && st.problem != nil && st.problem != errUnenrolled && st.problem != errRetired {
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
