package enrolment

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/centred"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This file has the words of a [Page]. Any change to them gives each page another fingerprint. The organiser's text is quoted, so that it cannot pass for ours.

// lines gathers a section's items.
type lines []string

func (l *lines) add(format string, args ...any) { *l = append(*l, fmt.Sprintf(format, args...)) }

func (l *lines) addIf(holds bool, format string, args ...any) {
	if holds {
		l.add(format, args...)
	}
}

func (a agreement) isScored() bool { return a.sets[0].IsScored() } // test sets are listed first

// training returns the training set, or nil.
func (a agreement) training() *settings.Listing {
	if last := &a.sets[len(a.sets)-1]; !last.IsScored() {
		return last
	}
	return nil
}

func (a agreement) challenge() (l lines) {
	l.add("%s takes part in %s, at the consortium %q (%s).", a.hospital.Name, a.terms.Name, a.trust.Genesis.Name, identity.Fingerprint(a.trust.ID))
	l.add("Other people's models are run on its patients' records, on its own machines. No record is sent out. Totals over several hospitals are published. " +
		"Only noise, which is a random amount that is added to each, can keep those from showing a patient.")
	var about []string
	for _, text := range [][2]string{{"Title", a.terms.Title}, {"Purpose", a.terms.Description}, {"Contact", a.terms.Contact}} {
		if words := strings.Join(strings.Fields(text[1]), " "); words != "" {
			about = append(about, fmt.Sprintf("%s: %q.", text[0], words))
		}
	}
	l.addIf(about != nil, "The organiser says this, which nothing checks. %s", strings.Join(about, " "))
	members := lists.Map(a.trust.Cards(), (*wire.Card).GetName)
	l.add("The consortium's members are %s. They can admit and remove members without asking you.", strings.Join(members, ", "))
	return l
}

func (a agreement) fields() (l lines) {
	uses := map[string]string{form.TestPanel(a.terms.Name): "testing models", form.FinalPanel(a.terms.Name): "the final", form.TrainingPanel(a.terms.Name): "joint training"}
	var sets, given []string
	for _, set := range a.sets {
		sets = append(sets, uses[set.Panel])
	}
	l.add("Staff choose a separate set of patients for %s. Those records, and the hospital's own results, are kept unencrypted on its machines.", strings.Join(sets, ", and for "))
	if len(a.terms.Shape) > 0 {
		given = append(given, fmt.Sprintf("an image or signal of shape %v, with any text that is burnt into it", a.terms.Shape))
	}
	for _, in := range a.terms.Inputs {
		given = append(given, fmt.Sprintf("the array %q of shape %v", in.Name, in.Shape))
		if len(in.Channels) > 0 {
			given[len(given)-1] += " (" + quoted(in.Channels) + ")"
		}
	}
	if columns := a.terms.Features[:len(a.terms.Features)-int(a.terms.Encoder.GetWidth())]; len(columns) > 0 && len(a.terms.Shape) == 0 {
		given = append(given, quoted(columns))
	}
	if e := a.terms.Encoder; e != nil {
		given = append(given, fmt.Sprintf("%d numbers that the encoder %q makes of an image or a note", e.Width, e.Name))
	}
	l.add("Models are given: %s.", strings.Join(given, "; "))
	if m := a.terms.ExternalModel; m != nil {
		l.add("That is the risk from the model %s. Staff run it themselves, outside this software, which neither confines it nor checks it. No other model is scored. "+
			"Run it on each patient apart from the others: the privacy budget does not hold if one patient can change another's risk.", form.DescribeExternal(m))
	}
	l.add("Their answers are compared with: %s.", quoted(target.Columns(a.terms.Targets)))
	groupings := lists.Map(a.terms.Groupings, (*wire.Grouping).GetColumn)
	l.addIf(len(groupings) > 0 && a.isScored(), "Scores are also given for subgroups, by: %s.", quoted(groupings))
	l.add("Patients' ids, in the column %q, only keep each patient to one set, and let one withdraw. No model is given them.", cmp.Or(a.sets[0].Limits.IDColumn, records.IDColumn))
	return l
}

// quoted lists names, as many as a page has room for.
func quoted(names []string) string {
	const most = 100
	shown := lists.Map(names[:min(len(names), most)], strconv.Quote)
	if len(names) > most {
		shown = append(shown, fmt.Sprintf(`and %d more, which "tallyboard challenge show" lists`, len(names)-most))
	}
	return strings.Join(shown, ", ")
}

func (a agreement) readers() (l lines) {
	k, sizes := a.terms.MinHospitals, "how many records it enrols"
	if len(a.terms.Groupings) > 0 && a.isScored() {
		sizes += ", roughly how many are in each subgroup"
	}
	l.add("Anyone learns the hospital's name, %s, and when it reports. No noise covers those.", sizes)
	l.addIf(a.isScored() && a.terms.NoBoard, "No model is run on the test set before the close. Then one model of each team is scored on it, once.")
	if a.isScored() {
		teams := "any team that the organiser invites"
		if a.sets[0].NeedsApproval {
			teams += " and your staff approve, a list that they can change or lift without a new page"
		}
		l.add("Anyone learns each model's score: counts of predictions against outcomes, added up over at least %d hospitals. Models come from %s.", k, teams)
	}
	l.addIf(a.training() != nil, "Anyone learns each model that is trained, and its updates, added up over at least %d hospitals. "+
		"Jobs come from the teams that your staff list. They can change that list, even to every team, without a new page.", k)
	l.add("Another hospital can subtract its own results. Yours then make up at most 75%% of what is left, by number of records, in any total or difference of totals. "+
		"Two or more hospitals together can come closer, and %d can get yours exactly, but for your own noise.", k-1)
	members := len(a.trust.Cards())
	l.add("If over %d of the %d members are dishonest, they can have made-up hospitals summed with yours, and so get your counts. "+
		"Any %d who pool their keys can read all that you ever encrypted, without noise. If members are removed, fewer can, also for what you sent before.", identity.Faulty(members), members, a.threshold)
	return l
}

func (a agreement) duration() (l lines) {
	closes := "The challenge has no closing date."
	if a.terms.ClosesMs != 0 {
		closes = fmt.Sprintf("The challenge closes on %s. Any final, and scores that are still owed, come after that.", time.UnixMilli(a.terms.ClosesMs).UTC().Format("2 January 2006"))
	}
	l.add("%s Without asking you, members can put off a close, reword the title and purpose, and allow larger models. They cannot change the fields, the noise or its budget.", closes)
	l.add("All that is sent is kept for good, in public, and nobody can erase it. That includes the encrypted counts, which a large quantum computer could read.")
	withdrawals := "A single patient cannot be taken out of the scores once the challenge has opened."
	if most := a.terms.Noise.GetWithdrawals(); most > 0 || !a.isScored() {
		withdrawals = fmt.Sprintf("Up to %d patients of a set, and at most one in a hundred, can withdraw from later totals. Their rows must stay in the enrolled file, and models still run on them.", cmp.Or(most, form.MaxWithdrawals))
	}
	if t := a.training(); t != nil && t.Policy.ExactSums {
		withdrawals += " None can withdraw from the training set while it allows jobs without noise."
	}
	l.add("The hospital can stop at any time, but can take nothing back. %s", withdrawals)
	return l
}

func (a agreement) risks() (l lines) {
	l.add("THE HOSPITAL'S OWN RESULT. A model that recognises your records, by their units, rounding, scanner or mix of patients, can show anyone how it does on them, " +
		"and how common an outcome is here. Noise hides a patient, and not a hospital. No check can rule this out.")
	if noise := a.terms.Noise; noise != nil && a.isScored() {
		l.add("A PATIENT, IN PART. All scores on a set together have %s", worstOf(noise.Budget, noise.Delta))
		l.addIf(a.terms.SealedFinal, "The final spends all of its budget at once, in equal shares among the teams that enter. If only one does, its model has all of it.")
		l.addIf(a.terms.CentredRound, "If enough teams enter, %d%% of that goes to a centred round. The models are run twice more, and anyone learns two more totals, with noise: "+
			"how many patients the models disagree on by how much, and each model's error less the mean of all. One team whose model stands apart on a patient can aim most of that at them. "+
			"If any hospital stops after the first round, the first reports are decrypted once more instead, with less noise and within the same budget. Those have any patient who has withdrawn since.", centred.LengthsPercent+centred.WeighedPercent)
		l.addIf(a.terms.SameRecordsAs != "", "That budget is shared with %s, which has the same patients.", a.terms.SameRecordsAs)
	} else if a.isScored() {
		l.add("ANY PATIENT. Scores have NO NOISE. A team can read patients' outcomes, and whole records, from them.")
	}
	if t := a.training(); t != nil {
		l.addIf(t.Policy.Budget > 0, "A PATIENT IN THE TRAINING SET, IN PART. All jobs with noise together have %s", worstOf(t.Policy.Budget, cmp.Or(t.Delta, settings.DefaultMaxDelta)))
		l.addIf(t.Policy.ExactSums, "ANY PATIENT IN THE TRAINING SET. Jobs may have NO NOISE, and can then give whole records away.")
	}
	l.addIf(a.isScored() && a.terms.Inference != wire.Inference_INFERENCE_REQUIRED, "Models need no proof of inference: %s.", settings.UnprovedRisk)
	l.add("A patient who is also in another set, here or at another hospital, is exposed by both. The software has not been peer reviewed.")
	return l
}

// worstOf says what a budget allows.
func worstOf(budget uint64, delta float64) string {
	guessed, found := privacy.BestGuesses(budget)
	return fmt.Sprintf("a privacy budget of epsilon = %g, at delta = %g. If all of it were aimed at patients whose fields someone knows, they could guess an even-odds outcome "+
		"%.0f%% of the time, where chance gives 50%%. They could find %.0f%% of the patients who have a rare outcome, while wrongly marking 1%% of those who do not.",
		privacy.RoundEpsilon(privacy.Epsilon(budget, delta)), delta, math.Ceil(100*guessed), math.Ceil(100*found))
}

func (a agreement) overrides() (l lines) {
	limits, training := a.sets[0].Limits, a.training()
	l.addIf(limits.AllowExactCounts, "allow_exact_counts: it joins challenges without noise.")
	l.addIf(training != nil && training.Policy.ExactSums, "allow_exact_sums: it joins training jobs without noise.")
	l.addIf(limits.MaxEpsilon > settings.DefaultMaxEpsilon, "max_epsilon = %g: it accepts a larger budget than the usual %g.", limits.MaxEpsilon, float64(settings.DefaultMaxEpsilon))
	l.addIf(limits.MaxDelta > settings.DefaultMaxDelta, "max_delta = %g: it accepts a greater chance that the budget fails than the usual %g.", limits.MaxDelta, settings.DefaultMaxDelta)
	l.addIf(limits.AllowUnprovedModels, "allow_unproved_models: it runs models that have no proof of inference.")
	l.addIf(limits.AllowLargeModels, "allow_large_models: it runs models that take gigabytes of memory.")
	l.addIf(a.hospital.RunModelsWithoutASandbox, "run_models_without_a_sandbox: a model that finds a flaw can reach the records, the key and the network.")
	l.addIf(limits.OneRowPerPatient, "one_row_per_patient: sets need no ids. Without them nothing finds a patient who is in twice, or lets one withdraw.")
	l.addIf(limits.AllowLookAlikeRecords, "allow_look_alike_records: it enrols sets that seem to hold the same patients twice.")
	l.addIf(limits.AllowOtherSubgroups, "allow_other_subgroups: it states rough sizes of other subgroups of the same patients, which together may show an exact size.")
	l.addIf(limits.AllowOutgrownKey, "allow_outgrown_key: it uses a key that no more members could misuse than are assumed to be dishonest.")
	l.addIf(slices.Contains(limits.UnusualColumns, settings.AnyColumn), "unusual_columns: any column may be empty, or far off the public sample's, which makes the hospital easy to recognise.")
	l.addIf(len(limits.UnusualColumns) > 0 && !slices.Contains(limits.UnusualColumns, settings.AnyColumn),
		"unusual_columns: %s may be empty, or far off the public sample's, which makes the hospital easy to recognise.", quoted(slices.Sorted(slices.Values(limits.UnusualColumns))))
	l.addIf(a.hospital.WithdrawnReplaces != "", "withdrawn_replaces: a list of patients who withdrew was lost, and any who were only on that are counted again.")
	l.addIf(len(l) == 0, "None.")
	return l
}
