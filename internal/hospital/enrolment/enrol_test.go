package enrolment

import (
	"fmt"
	"io"
	"strings"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestJudge(t *testing.T) {
	var (
		first     = recordsettest.Of(t, "first", "1,well", "2,ill")
		relabeled = recordsettest.Of(t, "first", "1,ill", "2,ill")
		apart     = recordsettest.Of(t, "second", "3,well", "4,ill")
		sharing   = recordsettest.Of(t, "second", "3,well", "2,well")
	)
	// at is a standing with a set on disk, and perhaps another on the ledger.
	at := func(onDisk, enrolled *recordset.Set, open bool) *standing {
		st := &standing{set: onDisk, open: open, Listing: settings.Listing{Path: "records.csv"}}
		if onDisk == nil {
			st.Path, st.problem = "", errNotListed
		}
		if enrolled != nil {
			st.enrolment = &wire.Enrolment{Commitment: enrolled.Commitment}
		}
		return st
	}
	const (
		ready, enrols, unlisted  = "", "not show these records enrolled", "do not list"
		frozen, overlaps, unseen = "has opened; restore", "shares records with", "cannot check"
	)
	for name, c := range map[string]struct {
		standings []*standing
		want      []string
	}{
		"a first set":                     {[]*standing{at(first, nil, false)}, []string{enrols}},
		"a latecomer":                     {[]*standing{at(first, nil, true)}, []string{enrols}},
		"an enrolled set":                 {[]*standing{at(first, first, true)}, []string{ready}},
		"a label changed before opening":  {[]*standing{at(relabeled, first, false)}, []string{enrols}},
		"a label changed after opening":   {[]*standing{at(relabeled, first, true)}, []string{frozen}},
		"a second set":                    {[]*standing{at(first, first, true), at(apart, nil, false)}, []string{ready, enrols}},
		"one record in common":            {[]*standing{at(first, first, true), at(sharing, nil, false)}, []string{ready, overlaps}},
		"a revision that would overlap":   {[]*standing{at(sharing, apart, false), at(first, first, true)}, []string{overlaps, ready}},
		"the first set unlisted":          {[]*standing{at(nil, first, true), at(apart, nil, false)}, []string{unlisted, unseen}},
		"the first set swapped":           {[]*standing{at(relabeled, first, true), at(apart, nil, false)}, []string{frozen, unseen}},
		"an overlap that got enrolled":    {[]*standing{at(first, first, true), at(sharing, sharing, true)}, []string{ready, overlaps}},
		"one lost set stops no other set": {[]*standing{at(nil, first, true), at(apart, apart, true)}, []string{unlisted, ready}},
	} {
		t.Run(name, func(t *testing.T) {
			judge(c.standings)
			for i, st := range c.standings {
				ht.WantError(t, st.problem, c.want[i])
			}
		})
	}
}

func TestTheSamePatientsUnderNewIDsAreWarnedOf(t *testing.T) {
	export := func(prefix string, first int) *standing {
		file := "id,x,y\n"
		for i := range 50 {
			file += fmt.Sprintf("%s%d,%d,well\n", prefix, i, first+i)
		}
		path := ht.WriteFile(t, prefix+".csv", file)
		set := lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), path, form.TestPanel(prefix), ht.Spec(prefix)))
		return &standing{set: set, Listing: settings.Listing{Path: path}}
	}
	first, renamed, apart := export("first", 0), export("second", 0), export("third", 50)
	var e Exposure
	e.describeLookAlikes(first, []*standing{first, renamed, apart, {}})
	if len(e.Warnings) != 1 || !strings.Contains(e.Warnings[0], "50 records have the same features as records of "+renamed.Path) {
		t.Errorf("the warnings are %q", e.Warnings)
	}
}

func TestATestSetNeverShutsItsHospitalOutOfTheFinal(t *testing.T) {
	listed := func() (test, final *standing) {
		return &standing{Listing: settings.Listing{Challenge: "first", Panel: form.TestPanel("first")}, problem: errUnenrolled},
			&standing{Listing: settings.Listing{Challenge: "first", Panel: form.FinalPanel("first")}, problem: errUnenrolled}
	}
	test, final := listed()
	if next := nextToEnrol([]*standing{test, final}, nil); next != final {
		t.Errorf("the first to be enrolled is %v", next)
	}
	test, final = listed()
	if next := nextToEnrol([]*standing{test, final}, map[string]error{final.Panel: io.EOF}); next != nil || test.problem != errFinalFirst {
		t.Errorf("after the final's enrolment failed, the next is %v, and the test set has the problem %v", next, test.problem)
	}
	test, final = listed()
	final.enrolment, final.problem = new(wire.Enrolment), nil
	if next := nextToEnrol([]*standing{test, final}, nil); next != test {
		t.Errorf("after the final's enrolment, the next is %v", next)
	}
	for path, finalFirst := range map[string]bool{"final.csv": true, "": false} {
		test, final = listed()
		test.keyEpoch, test.enrolment, final.enrolment, final.Path = 2, &wire.Enrolment{KeyEpoch: 1}, &wire.Enrolment{KeyEpoch: 1}, path
		if next := nextToEnrol([]*standing{test, final}, nil); (next == final) != finalFirst {
			t.Errorf("under a new key, with the final's records in %q, the first is %v", path, next)
		}
	}
}

func TestThePatientsOfOneStatementAreNotDividedOtherwise(t *testing.T) {
	file := "id,x,y\n"
	for i := range 42 {
		file += fmt.Sprintf("p%d,%d,well\n", i, i)
	}
	path := ht.WriteFile(t, "records.csv", file)
	on := func(name, sameRecordsAs string, cuts ...float32) *standing {
		spec := ht.Spec(name)
		spec.SameRecordsAs = sameRecordsAs
		if len(cuts) > 0 {
			spec.Groupings, spec.MinSubgroupRecords = []*wire.Grouping{{Column: "x", Values: []string{"a", "b", "c"}[:len(cuts)+1], Cuts: cuts}}, 5
		}
		panel := form.TestPanel(name)
		return &standing{Listing: settings.Listing{Challenge: name, Panel: panel, Path: path}, set: lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), path, panel, spec))}
	}
	for name, c := range map[string]struct {
		first, later                 *standing
		withdrawn, overruled, refuse bool
	}{
		"the same subgroups":         {first: on("first", "", 17), later: on("later", "first", 17)},
		"none":                       {first: on("first", "", 17), later: on("later", "first")},
		"the first to have any":      {first: on("first", ""), later: on("later", "first", 17)},
		"finer ones":                 {first: on("first", "", 17), later: on("later", "first", 17, 30), refuse: true},
		"finer ones, overruled":      {first: on("first", "", 17), later: on("later", "first", 17, 30), overruled: true},
		"others, after a withdrawal": {first: on("first", "", 17), later: on("later", "", 18), withdrawn: true, refuse: true},
		"the same, after one":        {first: on("first", "", 17), later: on("later", "", 17), withdrawn: true},
	} {
		t.Run(name, func(t *testing.T) {
			set := c.first.set
			c.first.enrolment, c.first.terms = &wire.Enrolment{Commitment: set.Commitment, Records: 42, Subgroups: set.Subgroups}, set.Spec
			if c.withdrawn {
				c.first.neverOpens, c.first.set, c.first.problem = true, nil, errNotListed
			}
			c.later.Limits.AllowOtherSubgroups = c.overruled
			judge([]*standing{c.first, c.later})
			ht.WantError(t, c.later.problem, map[bool]string{true: "allow_other_subgroups", false: errUnenrolled.Error()}[c.refuse])
		})
	}
}
