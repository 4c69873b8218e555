package enrolment

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// patients returns a table of 200, whose ids begin with a prefix and whose feature rises from a value.
func patients(prefix string, from int) string {
	table := "id,x,y\n"
	for i := range 200 {
		table += fmt.Sprintf("%s%d,%d,ill\n", prefix, i, from+i)
	}
	return table
}

// surveyAlone does for enrolled sets what a survey does once the members have answered. Their key is outgrown.
func surveyAlone(t *testing.T, k *Keeper, sets map[string]*recordset.Set, earlier ...*standing) {
	listed, _ := k.readSettings()
	all := slices.Clone(earlier)
	for _, l := range listed {
		set := sets[l.Panel]
		st := &standing{Listing: l, open: true, enrolment: set.AsEnrolled(), terms: set.Spec, leastThreshold: 1}
		all = append(all, st)
		st.problem = k.registrar.fill(&reading{st: st, spec: set.Spec, file: recordsFile{set: set}})
		st.problem = cmp.Or(st.problem, k.registrar.checkEnrolled(t.Context(), st, all))
	}
	k.publish(all)
}

// N3, N4, N6, N7, N8. Scores, second scores and comparisons take the test set's seat, a final its own, and rounds the training set's.
func TestEveryConsentAndLimitHoldsForEveryKindOfWork(t *testing.T) {
	if testing.Short() {
		t.Skip("it syncs hundreds of files")
	}
	const (
		top = "name = 'north'\nkey = 'k'\ntrust = 't'\ndata = 'd'\nallow_exact_counts = true\nallow_unproved_models = true\nallow_large_models = true\nallow_recognisable_records = true\n" +
			"allow_look_alike_records = true\nallow_other_subgroups = true\nallow_outgrown_key = true\none_row_per_patient = true\nmax_epsilon = 8\nmax_delta = 1e-6\n"
		table          = sepsisTable + "training = { records = 't', teams = ['*'], epsilon = 8, delta = 1e-6 }\n"
		all, training  = "test final training", "training"
		onlyInTheTable = "report = false"
	)
	sample := []byte(patients("public", -500))
	sets := func(line string) map[string]*recordset.Set {
		byPanel := map[string]*recordset.Set{}
		for i, use := range strings.Fields(all) {
			// Each needs every allowance: two ids differ only in case, and another column may have the patients'.
			file := strings.ReplaceAll(patients(use, 1000*i)+strings.ToUpper(use)+"0,0,ill\n", "\n", ",patient_id\n")
			set := lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), ht.WriteFile(t, "records.csv", file), "sepsis/"+use, ht.Spec("sepsis")))
			set.Spec.Sample, set.Spec.MaxModelBytes = ledger.SampleOf("sample.csv", sample), 1<<30
			if !strings.HasPrefix(line, "allow_exact_counts") {
				set.Spec.Noise = &wire.Noise{Budget: lt.Must(privacy.Budget(8, 1e-6)), Delta: 1e-6}
			}
			if use != training {
				set.Subgroups = []uint64{100, 100}
			}
			byPanel["sepsis/"+use] = set
		}
		return byPanel
	}
	withdrawnChallenge := &standing{neverOpens: true, problem: errNotListed, enrolment: &wire.Enrolment{Records: 201, Subgroups: []uint64{200}}, terms: &wire.ChallengeSpec{Groupings: []*wire.Grouping{{}}}}
	for line, want := range map[string]string{
		"allow_exact_counts = false": training, "allow_unproved_models = false": training, "allow_large_models = false": training, "allow_other_subgroups = false": training,
		"allow_recognisable_records = false": "", "allow_look_alike_records = false": "", "allow_outgrown_key = false": "", "one_row_per_patient = false": "",
		"max_epsilon = 0.5": "", "max_epsilon = 0": "", "max_epsilon = -0.0": "", "max_epsilon = nan": "", "max_delta = 1e-9": "", "max_delta = 0": "", onlyInTheTable: "",
		"max_epsilon = 9": all, "allow_recognisable_records = true": all,
	} {
		enrolled, name := sets(line), strings.Fields(line)[0]
		texts := []string{top + table + line}
		if line != onlyInTheTable {
			texts = append(texts, strings.Replace(top, name, line+"\n#", 1)+table)
		}
		for _, text := range texts {
			for _, way := range []string{"running", "stopped", "linked"} {
				file := ht.WriteFile(t, "hospital.toml", top+table)
				path := file
				if way == "linked" {
					path = filepath.Join(t.TempDir(), "hospital.toml")
					ht.WantError(t, os.Symlink(file, path), "")
				}
				cfg := lt.Must(settings.ReadConfig(path))
				k := keeperOf(t, cfg)
				k.registrar.samples.Store(string(enrolled["sepsis/test"].Spec.Sample.Hash), sample)
				check := func(when, want string, exactly bool) {
					k.ConfirmConsent()
					seats, _ := k.Seats.Get()
					for _, use := range strings.Fields(all) {
						if has, may := seats.Ready("sepsis/"+use) != nil, strings.Contains(want, use); has != may && (has || exactly) {
							t.Errorf("%s, %s, %s: the %s set has a seat: %t", line, way, when, use, has)
						}
					}
				}
				if way != "stopped" {
					surveyAlone(t, k, enrolled, withdrawnChallenge)
					check("before", all, true)
				}
				if way == "linked" {
					ht.WantError(t, cmp.Or(cfg.WriteWithdrawn(nil), cfg.NameWithdrawn()), "")
				}
				ht.WantError(t, os.WriteFile(file, []byte(text), 0o600), "")
				check("once it is saved", want, false)
				if line == onlyInTheTable {
					ht.WantError(t, os.WriteFile(file, []byte(top+table), 0o600), "")
					check("once the earlier settings are restored", want, true)
				}
				surveyAlone(t, k, enrolled, withdrawnChallenge)
				check("after a survey", want, true)
			}
		}
	}
}

// N3.
func TestNoJobWaitsForATrainingSetThatIsOverALimit(t *testing.T) {
	policy := &wire.Policy{AnyTeam: true, Budget: lt.Must(privacy.Budget(8, 1e-6))}
	for limit, stays := range map[float64]bool{0: true, 8: true, 0.5: false} {
		st := &standing{consent: &wire.Consent{Policy: policy}}
		st.Listing = settings.Listing{Challenge: "sepsis", Panel: form.TrainingPanel("sepsis"), Policy: policy, Delta: 1e-6, Limits: settings.Limits{MaxEpsilon: limit}}
		if (st.policyToPost() != nil) != stays {
			t.Errorf("with a limit of %g, it posts %v", limit, st.policyToPost())
		}
	}
}

func TestATrainingSetInAnotherUnitIsRefusedAndOneThatOnlyStandsOutIsNot(t *testing.T) {
	spec := ht.Spec("sepsis")
	sample := lt.Must(recordsettest.Loader(ht.Key).ForEnrolling().Load(t.Context(), ht.WriteFile(t, "sample.csv", patients("public", 0)), form.TestPanel("sepsis"), spec))
	for from, want := range map[int][2]bool{0: {false, false}, 90: {true, false}, 1000: {true, true}} {
		f := lt.Must(Foresee(t.Context(), spec, sample.Records, settings.Challenge{Name: "sepsis", Training: settings.Training{Records: ht.WriteFile(t, "training.csv", patients("p", from))}}))
		if [2]bool{len(f.Advice) > 0, strings.Contains(fmt.Sprint(f.Refusals), "another unit")} != want {
			t.Errorf("from %d, it is told %q and refused for %q", from, f.Advice, f.Refusals)
		}
	}
}
