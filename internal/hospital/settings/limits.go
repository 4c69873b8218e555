package settings

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Limits say what scores and training may show of the hospital's records. They can stand at the top of the settings,
// for every challenge, or in one challenge's table, where each replaces the one at the top.
type Limits struct {
	// AllowExactCounts also joins challenges without noise, whose scores are sharper: Off, in [challenge.Noise], has the figures. It is off because a
	// team can read patients' outcomes, and whole records, from exact counts. On real nodes, one read 2,646 of 2,646 known patients' outcomes in 48 s.
	// Set it only for records that are public or made up. See journal/2027-01-04-noise.md.
	AllowExactCounts bool `toml:"allow_exact_counts,omitempty"`
	// AllowUnprovedModels also joins challenges that do not require a proof of inference, as those on images do not by default. The gain was not
	// measured. It is off because their models run in ONNX Runtime, and one that finds a flaw there or in the cost model can signal past the noise: see
	// [UnprovedRisk]. Set it to join such a challenge, if the hospital accepts that risk. See journal/bugs/W6-unproved-scores-win.md.
	AllowUnprovedModels bool `toml:"allow_unproved_models,omitempty"`
	// AllowLargeModels also joins challenges that allow files of over 128 MiB, such as ViT-Base's, or whose records have over 2²⁰ values, as scans do. It is
	// off because one run can then take up to 16 GiB, beyond memory_mib. Set it if the machine has the memory that the refusal states. See
	// journal/2027-01-08-one-record-a-call.md.
	AllowLargeModels bool `toml:"allow_large_models,omitempty"`
	// AllowRecognisableRecords allows nothing, since every operator accepts that risk. Written as false, it keeps a set that stands out from the sample out of all work.
	AllowRecognisableRecords bool `toml:"allow_recognisable_records,omitempty"`
	// UnusualColumns may be empty, or far off the public sample's, as the ages at a children's hospital are. It is empty because such a column is more often
	// a mistake in an export, which would spoil every score. Name one once you have checked it, or give [AnyColumn]. See journal/2027-01-10-one-page-to-accept.md.
	UnusualColumns []string `toml:"unusual_columns,omitempty"`
	// AllowLookAlikeRecords also enrols a set that seems to hold patients of another, under other ids, and so overrules a false alarm. The gain was not
	// measured. It is off because many exports number their rows afresh, and the same patients would be enrolled twice, for good. Set it only if they
	// really are other patients. See journal/bugs/P5-same-patients-new-ids.md.
	AllowLookAlikeRecords bool `toml:"allow_look_alike_records,omitempty"`
	// AllowOtherSubgroups also enrols patients in a challenge with other subgroups than those whose rounded sizes the hospital has stated for them. The
	// gain was not measured. It is off because the two statements together can, rarely, show an exact size. Set it if the hospital accepts that, as when
	// an organiser has withdrawn a challenge to correct its subgroups. See journal/bugs/P52-renamed-subgroups.md.
	AllowOtherSubgroups bool `toml:"allow_other_subgroups,omitempty"`
	// AllowOutgrownKey also joins a challenge that opened when the consortium was far smaller, which gains a latecomer its place there. It is off because
	// no more members than may now lie could decrypt the hospital's reports. Set it if you trust those members. See journal/bugs/P480-an-outgrown-key.md.
	AllowOutgrownKey bool `toml:"allow_outgrown_key,omitempty"`
	// MaxEpsilon and MaxDelta are the greatest privacy budget with which the hospital enrols a test set or a training set. Left out, they are 8 and
	// one in a million. More gives sharper scores, but a team could guess 77% of outcomes at those, and 99.8% at 32 and 0.01. Raise them only if the
	// hospital accepts that. One that is written also stops reports on a set that is enrolled with more. See journal/2027-01-08-hospital-defaults.md.
	MaxEpsilon float64 `toml:"max_epsilon,omitzero"`
	MaxDelta   float64 `toml:"max_delta,omitzero"`
	// IDColumn names the column that says which patient a row is about, if that is not "id".
	IDColumn string `toml:"id_column,omitempty"`
	// OneRowPerPatient also enrols a set with no such column. It is off because nothing then finds a patient who is there twice, and the privacy budget
	// covers only one row. Set it if every row, in all the hospital's sets, is another patient. See journal/2027-01-08-hospital-defaults.md.
	OneRowPerPatient bool `toml:"one_row_per_patient,omitempty"`

	// Refused has each allowance that the file says is false. That also stops a set which an earlier version enrolled without asking for it.
	Refused Allowances[bool] `toml:"-"`
}

// AnyColumn, among the unusual ones, stands for them all.
const AnyColumn = "*"

// DefaultMaxEpsilon and DefaultMaxDelta stand for limits that are left out.
const DefaultMaxEpsilon, DefaultMaxDelta = challenge.UsualEpsilon, challenge.DefaultDelta

func (l Limits) check() error {
	if !(l.MaxEpsilon >= 0 && l.MaxEpsilon <= privacy.MaxEpsilon) {
		return fmt.Errorf("max_epsilon must be above 0 and at most %d", privacy.MaxEpsilon)
	}
	if err := privacy.CheckDelta(cmp.Or(l.MaxDelta, DefaultMaxDelta)); err != nil {
		return fmt.Errorf("max_delta: %w", err)
	}
	return nil
}

// UnprovedRisk is what an operator must know before allowing unproved models.
const UnprovedRisk = "such a model runs in ONNX Runtime, and one that finds a flaw there can signal past the noise, by its running time, by an overrun or " +
	"by changing other records' results, whether this hospital holds a record with certain features, and so how models do here"

// Allow says why the hospital stays out of a challenge's scores, even if it has enrolled. A new set needs [Limits.AllowBudget] too.
func (l Limits) Allow(spec *wire.ChallengeSpec) error {
	return errors.Join(l.allowNoise(spec), l.AllowUnproved(spec))
}

// AllowUnproved says why the hospital runs none of a challenge's unproved models, even for itself.
func (l Limits) AllowUnproved(spec *wire.ChallengeSpec) error {
	return errors.Join(l.allowModels(spec), l.allowMemory(spec))
}

func (l Limits) allowMemory(spec *wire.ChallengeSpec) error {
	most := model.TaskOf(spec).MaxResident()
	if l.AllowLargeModels || most <= model.MaxResident || spec.Inference == wire.Inference_INFERENCE_REQUIRED {
		return nil
	}
	return fmt.Errorf("%s admits files of %d MiB, and models that take %d MiB of memory to run; stay out, or if this machine has that to spare, set allow_large_models = true",
		spec.Name, spec.MaxModelBytes>>20, most>>20)
}

func (l Limits) allowModels(spec *wire.ChallengeSpec) error {
	if l.AllowUnprovedModels || spec.Inference == wire.Inference_INFERENCE_REQUIRED {
		return nil
	}
	return fmt.Errorf("%s admits models with no proof of inference; %s; stay out, or to accept that, set allow_unproved_models = true", spec.Name, UnprovedRisk)
}

func (l Limits) allowNoise(spec *wire.ChallengeSpec) error {
	if spec.Noise == nil {
		if l.AllowExactCounts {
			return nil
		}
		return fmt.Errorf("%s publishes exact counts, with no noise, so a team could read patients' outcomes and whole records from its scores; "+
			"stay out, or if these records need no protection, set allow_exact_counts = true", spec.Name)
	}
	return l.AllowEnrolledBudget(spec.Name, spec.Noise.Budget, spec.Noise.Delta)
}

// AllowEnrolledBudget refuses a privacy budget, stated at some δ, that is beyond a limit which the operator has written.
func (l Limits) AllowEnrolledBudget(of string, budget uint64, delta float64) error {
	if l.MaxDelta != 0 && delta > l.MaxDelta {
		return l.AllowBudget(of, budget, delta)
	}
	if l.MaxEpsilon == 0 {
		return nil
	}
	return withinEpsilon(of, budget, l.MaxEpsilon, cmp.Or(l.MaxDelta, DefaultMaxDelta))
}

// AllowBudget refuses to commit records to a privacy budget, stated at some δ, that is beyond the limits or their defaults.
func (l Limits) AllowBudget(of string, budget uint64, delta float64) error {
	err := withinEpsilon(of, budget, cmp.Or(l.MaxEpsilon, DefaultMaxEpsilon), delta)
	if most := cmp.Or(l.MaxDelta, DefaultMaxDelta); delta > most {
		return errors.Join(err, fmt.Errorf("the privacy budget of %s has a delta of %g, and max_delta is %g; keep to that, or to accept weaker protection of patients, raise max_delta", of, delta, most))
	}
	return err
}

func withinEpsilon(of string, budget uint64, epsilon, delta float64) error {
	most, err := privacy.Budget(epsilon, delta)
	if err == nil && budget > most {
		return fmt.Errorf("the privacy budget of %s is an epsilon of %.3g at a delta of %g, and max_epsilon is %g; keep to that, or to accept weaker protection of patients, raise max_epsilon",
			of, privacy.Epsilon(budget, delta), delta, epsilon)
	}
	return err
}
