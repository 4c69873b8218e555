package enrolment

import (
	"errors"
	"os"
	"testing"
	"time"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestACorrectionToAnyFileIsNoticed(t *testing.T) {
	st := &standing{Listing: settings.Listing{Path: ht.WriteFile(t, "test.csv", "1")}}
	file, modified := recordsFile{stamp: stampOf(st.Path), set: new(recordset.Set)}, lt.Must(os.Stat(st.Path)).ModTime()
	if file.isStale(st) {
		t.Fatal("a file that has not changed is read again")
	}
	// The file keeps its size and its time of modification. Only the kernel's coarse clock has to move on.
	for tries := 0; !file.isStale(st); tries++ {
		if tries == 200 {
			t.Fatal("a change was not noticed")
		}
		ht.WantError(t, errors.Join(os.WriteFile(st.Path, []byte("2"), 0o600), os.Chtimes(st.Path, time.Time{}, modified)), "")
		time.Sleep(time.Millisecond)
	}
}

func TestANewSetNeedsIDsAndABudgetWithinTheLimits(t *testing.T) {
	const identified, anonymous, named = "id,x,y\na,1,ill\n", "x,y\n1,ill\n", "patient_id,x,y\na,1,ill\n"
	for name, c := range map[string]struct {
		file           string
		epsilon, delta float64
		limits         settings.Limits
		want           string
	}{
		"the defaults":             {identified, 8, 1e-6, settings.Limits{}, ""},
		"a little more":            {identified, 8.01, 1e-6, settings.Limits{}, "max_epsilon is 8"},
		"more, at a smaller delta": {identified, 9, 1e-9, settings.Limits{}, "max_epsilon is 8"},
		"a larger delta":           {identified, 1, 1e-5, settings.Limits{}, "max_delta is 1e-06"},
		"only epsilon is raised":   {identified, 32, 0.01, settings.Limits{MaxEpsilon: 32}, "max_delta"},
		"only delta is raised":     {identified, 32, 0.01, settings.Limits{MaxDelta: 0.01}, "max_epsilon"},
		"both are raised":          {identified, 32, 0.01, settings.Limits{MaxEpsilon: 32, MaxDelta: 0.01}, ""},
		"ids in capitals":          {" ID ,x,y\na,1,ill\n", 8, 1e-6, settings.Limits{}, ""},
		"no ids":                   {anonymous, 8, 1e-6, settings.Limits{}, "one_row_per_patient"},
		"no ids, as stated":        {anonymous, 8, 1e-6, settings.Limits{OneRowPerPatient: true}, ""},
		"ids under another name":   {named, 8, 1e-6, settings.Limits{}, "id_column"},
		"visits beside patients":   {"id,patient_id,x,y\n1,a,1,ill\n", 8, 1e-6, settings.Limits{}, `id_column = "patient_id"`},
		"which of them is stated":  {"id,patient_id,x,y\n1,a,1,ill\n", 8, 1e-6, settings.Limits{IDColumn: "id"}, ""},
		"ids that are named":       {named, 8, 1e-6, settings.Limits{IDColumn: "Patient_ID"}, ""},
	} {
		for _, panel := range []string{form.TestPanel("sepsis"), form.FinalPanel("sepsis"), form.TrainingPanel("sepsis")} {
			t.Run(name+" in "+panel, func(t *testing.T) {
				spec, budget := ht.Spec("sepsis"), lt.Must(privacy.Budget(c.epsilon, c.delta))
				st := &standing{Listing: settings.Listing{Challenge: "sepsis", Panel: panel, Limits: c.limits}}
				if st.IsScored() {
					spec.Noise = &wire.Noise{Budget: budget, Delta: c.delta}
				} else {
					st.Policy, st.Delta = &wire.Policy{Budget: budget}, c.delta
				}
				st.set = lt.Must(recordsettest.Loader(ht.Key).WithIDColumn(c.limits.IDColumn).Load(t.Context(), ht.WriteFile(t, "records.csv", c.file), panel, spec))
				ht.WantError(t, errors.Join(st.checkProtection(), st.checkPolicy()), c.want)

				// What the ledger has already is held only against limits that the operator has written.
				st.consent, st.Limits = &wire.Consent{Policy: st.Policy}, settings.Limits{AllowExactCounts: true, AllowUnprovedModels: true}
				ht.WantError(t, errors.Join(st.Limits.Allow(spec), st.checkPolicy()), "")
			})
		}
	}
}

func TestASetWhoseIDsVersion1PassedOverStaysEnrolledAndGuardsNewSets(t *testing.T) {
	on := func(challenge, file, enrolledAs string) *standing {
		st := &standing{Listing: settings.Listing{Challenge: challenge, Panel: form.TestPanel(challenge), Path: ht.WriteFile(t, "records.csv", file)}, open: true}
		if enrolledAs != "" {
			st.enrolment = &wire.Enrolment{Commitment: recordsettest.Of(t, challenge, enrolledAs).Commitment}
		}
		st.set = lt.Must(recordsettest.Loader(ht.Key).ForEnrolling().LoadEnrolled(t.Context(), st.Path, st.Panel, ht.Spec(challenge), st.enrolment.GetCommitment()))
		return st
	}
	all := []*standing{
		on("first", "ID,x,y\n1,1,well\n2,2,ill\n", "1,well\n2,ill"),
		on("numbered-afresh", "ID,x,y\n1,3,well\n2,4,ill\n", "3,well\n4,ill"),
		on("repeated", "ID,x,y\n3,5,well\n3,6,ill\n", "5,well\n6,ill"),
		on("blank", "ID,x,y\n4,7,well\n,8,ill\n", "7,well\n8,ill"),
		on("apart", "ID,x,y\n9,9,well\n", ""),
		on("sharing", "ID,x,y\n2,10,well\n", ""),
		on("with-a-comma", "id;x;y\n2,0;11;well\n", ""),
		on("twice", "id,x,y\nab50,12,well\nAB 50,13,ill\n", ""),
	}
	judge(all)
	for i, want := range []string{"", "", "", "", errUnenrolled.Error(), "shares records with", "shares records with", "1 ids that repeat"} {
		ht.WantError(t, all[i].problem, want)
	}
}
