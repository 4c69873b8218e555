package hospital

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestJudge(t *testing.T) {
	var (
		first     = setOf(t, "first", "1,well", "2,ill")
		relabeled = setOf(t, "first", "1,ill", "2,ill")
		apart     = setOf(t, "second", "3,well", "4,ill")
		sharing   = setOf(t, "second", "3,well", "2,well")
	)
	// at is a standing with a set on disk, and perhaps another on the ledger.
	at := func(onDisk, enrolled *recordSet, open bool) *standing {
		st := &standing{set: onDisk, open: open, listing: listing{path: "records.csv"}}
		if onDisk == nil {
			st.path, st.problem = "", errNotListed
		}
		if enrolled != nil {
			st.enrolment = &wire.Enrolment{Commitment: enrolled.commitment}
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
				wantError(t, st.problem, c.want[i])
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
		path := writeFile(t, prefix+".csv", file)
		set := must(loaderOf(testKey).load(t.Context(), path, ledger.TestPanel(prefix), testSpec(prefix)))
		return &standing{set: set, listing: listing{path: path}}
	}
	first, renamed, apart := export("first", 0), export("second", 0), export("third", 50)
	var e Exposure
	e.describeLookAlikes(first, []*standing{first, renamed, apart, {}})
	if len(e.Warnings) != 1 || !strings.Contains(e.Warnings[0], "50 records have the same features as records of "+renamed.path) {
		t.Errorf("the warnings are %q", e.Warnings)
	}
}

func TestATestSetNeverShutsItsHospitalOutOfTheFinal(t *testing.T) {
	listed := func() (test, final *standing) {
		return &standing{listing: listing{challenge: "first", panel: ledger.TestPanel("first")}, problem: errUnenrolled},
			&standing{listing: listing{challenge: "first", panel: ledger.FinalPanel("first")}, problem: errUnenrolled}
	}
	test, final := listed()
	if next := nextToEnrol([]*standing{test, final}, nil); next != final {
		t.Errorf("the first to be enrolled is %v", next)
	}
	test, final = listed()
	if next := nextToEnrol([]*standing{test, final}, map[string]error{final.panel: io.EOF}); next != nil || test.problem != errFinalFirst {
		t.Errorf("after the final's enrolment failed, the next is %v, and the test set has the problem %v", next, test.problem)
	}
	test, final = listed()
	final.enrolment, final.problem = new(wire.Enrolment), nil
	if next := nextToEnrol([]*standing{test, final}, nil); next != test {
		t.Errorf("after the final's enrolment, the next is %v", next)
	}
	for path, finalFirst := range map[string]bool{"final.csv": true, "": false} {
		test, final = listed()
		test.keyEpoch, test.enrolment, final.enrolment, final.path = 2, &wire.Enrolment{KeyEpoch: 1}, &wire.Enrolment{KeyEpoch: 1}, path
		if next := nextToEnrol([]*standing{test, final}, nil); (next == final) != finalFirst {
			t.Errorf("under a new key, with the final's records in %q, the first is %v", path, next)
		}
	}
}

func TestCommitmentNeedsOnlyTheKeyAndTheRecords(t *testing.T) {
	path := writeFile(t, "records.csv", "y,audit_record,x\nwell,a,1\nill,b,2.0\n")
	commitment := func(challenge string, key *identity.Key) []byte {
		return must(loaderOf(key).load(t.Context(), path, ledger.TestPanel(challenge), testSpec(challenge))).commitment
	}
	same := setOf(t, "first", "1,well", "2,ill").commitment
	if !bytes.Equal(commitment("first", testKey), same) {
		t.Error("the same records and key gave another commitment")
	}
	if bytes.Equal(commitment("first", identity.NewKey()), same) || bytes.Equal(commitment("second", testKey), same) {
		t.Error("the salt does not depend on the key and the panel")
	}
}

func TestBadRowIsNamed(t *testing.T) {
	_, err := loaderOf(testKey).load(t.Context(), writeFile(t, "records.csv", "x,y\n1,well\nhigh,ill\n"), ledger.TestPanel("first"), testSpec("first"))
	wantError(t, err, "row 2")
	wantError(t, err, `"x"`)
}
