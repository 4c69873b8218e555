package hospital

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Limits say what scores may show of the hospital's test sets. They can stand at the top of the settings,
// for every challenge, or in one challenge's table, where each replaces the one at the top.
type Limits struct {
	// AllowExactCounts also joins challenges without noise, whose scores are sharper: Off, in [challenge.Noise], has the figures. It is off because a
	// team can read patients' outcomes, and whole records, from exact counts. On real nodes, one read 2,646 of 2,646 known patients' outcomes in 48 s.
	// Set it only for records that are public or made up. See journal/2027-01-04-noise.md.
	AllowExactCounts bool `toml:"allow_exact_counts,omitempty"`
	// AllowUnprovedModels also joins challenges that do not require a proof of inference, as those on images do not by default. The gain was not
	// measured. It is off because their models run in ONNX Runtime, and one that finds a flaw there or in the cost model can signal past the noise: see
	// [unprovedRisk]. Set it to join such a challenge, if the hospital accepts that risk. See journal/bugs/W6-unproved-scores-win.md.
	AllowUnprovedModels bool `toml:"allow_unproved_models,omitempty"`
	// AllowRecognisableRecords also enrols a test set whose features can be told from the public sample's, so an unusual hospital can take part. The
	// gain was not measured. It is off because a model can then recognise the hospital's records, and read its overall result whatever the noise: among
	// five hospitals, one score gave an accuracy of 0.600 as 0.596. Set it only if that result may be known. See journal/bugs/P9-recognised-hospital.md.
	AllowRecognisableRecords bool `toml:"allow_recognisable_records,omitempty"`
	// AllowLookAlikeRecords also enrols a set that seems to hold patients of another, under other ids, and so overrules a false alarm. The gain was not
	// measured. It is off because many exports number their rows afresh, and the same patients would be enrolled twice, for good. Set it only if they
	// really are other patients. See journal/bugs/P5-same-patients-new-ids.md.
	AllowLookAlikeRecords bool `toml:"allow_look_alike_records,omitempty"`
	// AllowOtherSubgroups also enrols patients in a challenge with other subgroups than those whose rounded sizes the hospital has stated for them. The
	// gain was not measured. It is off because the two statements together can, rarely, show an exact size. Set it if the hospital accepts that, as when
	// an organiser has withdrawn a challenge to correct its subgroups. See journal/bugs/P52-renamed-subgroups.md.
	AllowOtherSubgroups bool `toml:"allow_other_subgroups,omitempty"`
	// MaxEpsilon is the greatest privacy budget of a challenge that the hospital joins, at a δ of one in a million. It keeps the hospital out of those
	// with too little noise. The gain was not measured. Left out, it is any, since the limit is each hospital's own choice. Set it once the hospital has
	// made that choice. No journal entry covers the default; journal/2027-01-04-noise.md explains the budget.
	MaxEpsilon float64 `toml:"max_epsilon,omitzero"`
}

func (l Limits) check() error {
	if !(l.MaxEpsilon >= 0 && l.MaxEpsilon <= privacy.MaxEpsilon) {
		return fmt.Errorf("max_epsilon must be above 0 and at most %d", privacy.MaxEpsilon)
	}
	return nil
}

// unprovedRisk is what an operator must know before allowing unproved models.
const unprovedRisk = "such a model runs in ONNX Runtime, and one that finds a flaw there can signal past the noise, by its running time, by an overrun or " +
	"by changing other records' results, whether this hospital holds a record with certain features, and so how models do here"

// allow says why the hospital stays out of a challenge's scores, if it does.
func (l Limits) allow(spec *wire.ChallengeSpec) error {
	return errors.Join(l.allowNoise(spec), l.allowModels(spec))
}

func (l Limits) allowModels(spec *wire.ChallengeSpec) error {
	if l.AllowUnprovedModels || spec.Inference == wire.Inference_INFERENCE_REQUIRED {
		return nil
	}
	return fmt.Errorf("%s admits models with no proof of inference; %s; stay out, or to accept that, set allow_unproved_models = true", spec.Name, unprovedRisk)
}

func (l Limits) allowNoise(spec *wire.ChallengeSpec) error {
	if spec.Noise == nil {
		if l.AllowExactCounts {
			return nil
		}
		return fmt.Errorf("%s publishes exact counts, with no noise, so a team could read patients' outcomes and whole records from its scores; "+
			"stay out, or if these records need no protection, set allow_exact_counts = true", spec.Name)
	}
	// The budget is compared, and not the ε that the organiser states, which a larger δ would make look small.
	if most, err := privacy.Budget(l.MaxEpsilon, challenge.DefaultDelta); err == nil && spec.Noise.Budget > most {
		return fmt.Errorf("the privacy budget of %s is an epsilon of %.3g at a delta of %g, and max_epsilon is %g; ask its organiser for more noise, or raise max_epsilon",
			spec.Name, privacy.Epsilon(spec.Noise.Budget, challenge.DefaultDelta), challenge.DefaultDelta, l.MaxEpsilon)
	}
	return nil
}

// fewHiding is the number of other records below which a hospital is warned that a cohort hides it poorly.
const fewHiding = 1000

// Exposure is what a challenge's scores could show of one test set, though each patient is protected by noise.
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

// exposure assesses a test set whose records have been read, among all the hospital's sets.
func (s *site) exposure(ctx context.Context, st *standing, all []*standing) (*Exposure, error) {
	view, err := s.read(ctx, &wire.Query{About: &wire.Query_Challenge{Challenge: st.challenge}})
	if err != nil {
		return nil, err
	}
	panel, err := view.Panel(st.panel)
	if err != nil {
		return nil, err
	}
	e, spec := &Exposure{Panel: st.panel, Notes: []string{}, Warnings: []string{}}, st.set.spec
	if noise := spec.Noise; noise != nil {
		e.Epsilon = privacy.RoundEpsilon(privacy.Epsilon(noise.Budget, noise.Delta))
		e.say(false, "all scores together protect each record with an epsilon of %g, at a delta of %g", e.Epsilon, noise.Delta)
	} else {
		e.say(true, "scores are exact counts, from which a team can read patients' outcomes and whole records")
	}
	if spec.Inference != wire.Inference_INFERENCE_REQUIRED {
		e.say(true, "it admits models with no proof of inference; %s", unprovedRisk)
	}
	if spec.SameRecordsAs != "" {
		e.say(false, "it uses the records of %s, so the two share one history of cohorts, and any privacy budget is for both together", spec.SameRecordsAs)
	} else if left := spec.Noise.GetLeftPerMille(); left > 0 {
		e.say(false, "it leaves %g%% of that budget to later challenges on the same records, which the hospital joins only if it lists them", float64(left)/10)
	}
	sample, err := s.publicSample(ctx, spec)
	if err == nil && sample != nil {
		done := st.set.read()
		e.FromSample = records.Distinguish(st.set.records, sample)
		done()
	}
	e.describeFeatures(err)
	e.refusal = st.limits.allowFeatures(e.FromSample, err)
	e.describeLookAlikes(st, all)
	e.describeCohort(s.name, uint64(st.set.records.Len()), panel, int(spec.MinHospitals))
	if st.withoutFinal && ledger.HasFinal(spec) {
		e.say(true, "the challenge has a final, and the settings list no final_records, which cannot be added once it has opened")
	}
	return e, nil
}

// allowFeatures refuses a set that stands out from the public sample, or that trouble kept from being compared with it.
func (l Limits) allowFeatures(d *records.Difference, trouble error) error {
	switch {
	case l.AllowRecognisableRecords:
		return nil
	case trouble != nil:
		return fmt.Errorf("the features must first be compared with the public sample: %w", trouble)
	case d != nil && d.Telling:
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
		e.say(false, "there is no public sample, or too few records, to compare the features with; %s", risk)
	case !d.Telling:
		e.say(false, "a simple classifier does not tell the features from the public sample's (AUROC %.2f)", d.AUROC)
	default:
		columns := "many columns together"
		if len(d.Columns) > 0 {
			columns = strings.Join(d.Columns[:min(len(d.Columns), 8)], ", ")
		}
		e.say(true, "the features can be told from the public sample's (AUROC %.2f), by %s; %s. Check those columns' units, rounding and stand-ins for missing values",
			d.AUROC, columns, risk)
	}
}

// describeLookAlikes warns of patients who seem to be in another set too, even if the operator has allowed that.
func (e *Exposure) describeLookAlikes(st *standing, all []*standing) {
	for _, other := range all {
		if other == st || other.set == nil || other.neverOpens || ledger.MayShareRecords(st.panel, st.set.spec, other.panel, other.set.spec) {
			continue
		}
		if n := other.set.lookAlikes(st.set); n > 0 {
			e.say(true, "%d records have the same features as records of %s, which is more than chance explains; a patient who is in both sets "+
				"spends both privacy budgets, so keep each patient to one set, with the same id in every file", n, other.path)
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
func (s *site) publicSample(ctx context.Context, spec *wire.ChallengeSpec) (*records.Set, error) {
	if spec.Sample == nil {
		return nil, nil
	}
	file, err := s.sampleFile(ctx, spec)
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
	// A hostile sample can take a minute to refuse, and a hospital that is stopping does not wait for that. Its reader ends by itself.
	var (
		set     *records.Set
		trouble error
		loaded  = make(chan struct{})
	)
	go func() {
		defer close(loaded)
		set, trouble = challenge.LoadSample(path, spec)
	}()
	select {
	case <-loaded:
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	return set, trouble
}

// sampleFile fetches a sample once, since a hospital that refuses a set tries it again for as long as it is listed.
// Each part is a question of its own to the ledger, and gets that time, or a hospital on a slow link could never enrol.
func (s *site) sampleFile(ctx context.Context, spec *wire.ChallengeSpec) ([]byte, error) {
	if file, found := s.samples.Load(string(spec.Sample.Hash)); found {
		return file.([]byte), nil
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout*time.Duration(len(spec.Sample.Parts)))
	defer cancel()
	file, err := s.client.Sample(ctx, spec)
	if err == nil {
		s.samples.Store(string(spec.Sample.Hash), file)
	}
	return file, err
}

// isScored reports whether these are records that models are scored on, and not a training set.
func (l listing) isScored() bool { return l.panel != ledger.TrainingPanel(l.challenge) }

// Assess returns the exposure of each test set that cfg lists, and enrols nothing.
// Its error explains each set that could not be assessed, or that the hospital would not enrol.
func Assess(ctx context.Context, cfg *Config) (exposures []*Exposure, _ error) {
	s, err := openSite(cfg)
	if err != nil {
		return nil, err
	}
	defer s.close()
	listed, err := listings(cfg.joined())
	if err != nil {
		return nil, err
	}
	standings, problems := newRegistrar(s, cfg.cores(), nil).survey(ctx, listed, false)
	for _, st := range standings {
		if st.path != "" && st.problem != nil && st.problem != errUnenrolled && st.problem != errRetired {
			problems = errors.Join(problems, fmt.Errorf("%s: %w", st.panel, st.problem))
		}
		if st.set == nil || !st.isScored() || st.retired {
			continue
		}
		exposure, err := s.exposure(ctx, st, standings)
		if err != nil {
			return nil, err
		}
		exposures = append(exposures, exposure)
		if exposure.refusal != nil && !st.set.matches(st.enrolment) {
			problems = errors.Join(problems, fmt.Errorf("%s: %w", st.panel, exposure.refusal))
		}
	}
	return exposures, problems
}
