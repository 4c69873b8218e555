package enrolment

import (
	"fmt"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The rule against subtraction: "a hospital refuses to enrol the same records twice". Many exports number their rows afresh.
// A warning in the log is not enough, since an enrolment cannot be taken back once the challenge is open.
func TestTheSamePatientsUnderNewIDsAreRefused(t *testing.T) {
	export := func(name string) *standing {
		file := "id,x,y\n"
		for i := range 1000 {
			file += fmt.Sprintf("%s%d,%d,well\n", name, i, i)
		}
		path := ht.WriteFile(t, name+".csv", file)
		set := lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), path, form.TestPanel(name), ht.Spec(name)))
		return &standing{set: set, open: true, Listing: settings.Listing{Path: path}}
	}
	first, second := export("first"), export("second")
	first.enrolment = &wire.Enrolment{Commitment: first.set.Commitment}
	judge([]*standing{first, second})
	if second.problem == errUnenrolled {
		t.Error("a set whose 1,000 records are all in another, under other ids, is about to be enrolled")
	}
	second.problem, second.Limits.AllowLookAlikeRecords = nil, true
	judge([]*standing{first, second})
	if second.problem != errUnenrolled {
		t.Errorf("the operator could not overrule that: %v", second.problem)
	}
}

// F372.
func TestFrozenSetsThatOverlapDoNotServeInTurn(t *testing.T) {
	frozen := func(name string, from int) *standing {
		set := lt.Must(recordsettest.Loader(ht.Key).Load(t.Context(), ht.WriteFile(t, "records.csv", patients("", from)), form.TestPanel(name), ht.Spec(name)))
		return &standing{Listing: settings.Listing{Panel: form.TestPanel(name)}, set: set, terms: set.Spec, enrolment: set.AsEnrolled(), open: true}
	}
	for _, c := range []struct {
		atHand              *recordset.Set
		revision, delivered int
		want                string
	}{
		{frozen("first", 0).set, 1, 0, "shares records"},
		{nil, 1, 0, "cannot check"},
		{frozen("first", 500).set, 1, 0, "cannot check"},
		{nil, 0, 0, ""},
		{nil, 1, 7, ""},
	} {
		first, second := frozen("first", 0), frozen("second", 0)
		first.set, first.enrolment.Revision, second.duty = c.atHand, uint32(c.revision), &wire.Duty{Delivered: uint64(c.delivered)}
		judge([]*standing{first, second})
		ht.WantError(t, second.problem, c.want)
	}
}
