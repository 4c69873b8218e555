package recordset

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// statedSizes returns what a hospital states of 17 children and 25 adults, in a challenge that has them in this column.
func statedSizes(c *lt.Consortium, hospital, challenge, column string) []uint64 {
	spec := c.Spec(challenge)
	spec.Groupings, spec.MinSubgroupRecords = []*wire.Grouping{{Column: column, Values: []string{"child", "adult"}}}, 5
	set := &Set{panel: form.TestPanel(challenge), Spec: spec, kinds: append(make([]int, 17), slices.Repeat([]int{2}, 25)...)}
	if err := set.countClasses(c.Key(hospital), c.Trust.ID); err != nil {
		panic(err)
	}
	return set.Subgroups
}

func TestASubgroupIsRoundedAlikeInEveryChallenge(t *testing.T) {
	c := lt.New(4)
	for seat := range uint32(100) {
		hospital := lt.HospitalName(seat)
		if first, later := statedSizes(c, hospital, "sepsis", "age"), statedSizes(c, hospital, "stroke", "age"); !slices.Equal(first, later) {
			t.Fatalf("%s states %v, and then %v", hospital, first, later)
		}
	}
}

// To state 24 children shows that there are at least 17, and to state 32 adults that there are at least 25. There are 42 records.
func TestARenamedSubgroupGivesNoExactCount(t *testing.T) {
	c := lt.New(4)
	for seat := range 2000 {
		hospital := fmt.Sprint("h", seat)
		first, later := statedSizes(c, hospital, "sepsis", "age"), statedSizes(c, hospital, "stroke", "age group")
		if max(first[0], later[0]) == 24 && max(first[1], later[1]) == 32 {
			t.Fatalf("%s states %v and %v, which leave only 17 children and 25 adults", hospital, first, later)
		}
	}
}

func TestOnePatientCannotBeEnrolledTwice(t *testing.T) {
	path := ht.WriteFile(t, "records.csv", "id,x,y\nJane,1,well\nJohn,2,ill\nJane,3,ill\n")
	for _, panel := range []string{form.TestPanel("sepsis"), form.FinalPanel("sepsis"), form.TrainingPanel("sepsis")} {
		_, err := testLoader(ht.Key).Load(t.Context(), path, panel, ht.Spec("sepsis"))
		ht.WantError(t, err, `row 3, column "id": it repeats the id of row 1`)
		if err != nil && strings.Contains(err.Error(), "Jane") {
			t.Errorf("the error quotes an id: %v", err)
		}
	}
}

func TestCommitmentNeedsOnlyTheKeyAndTheRecords(t *testing.T) {
	path := ht.WriteFile(t, "records.csv", "y,audit_record,x\nwell,a,1\nill,b,2.0\n")
	commitment := func(challenge string, key *identity.Key) []byte {
		return lt.Must(testLoader(key).Load(t.Context(), path, form.TestPanel(challenge), ht.Spec(challenge))).Commitment
	}
	same := lt.Must(testLoader(ht.Key).Load(t.Context(), ht.WriteFile(t, "records.csv", "x,y\n1,well\n2,ill\n"), form.TestPanel("first"), ht.Spec("first"))).Commitment
	if !bytes.Equal(commitment("first", ht.Key), same) {
		t.Error("the same records and key gave another commitment")
	}
	if bytes.Equal(commitment("first", identity.NewKey()), same) || bytes.Equal(commitment("second", ht.Key), same) {
		t.Error("the salt does not depend on the key and the panel")
	}
}

func TestBadRowIsNamed(t *testing.T) {
	_, err := testLoader(ht.Key).Load(t.Context(), ht.WriteFile(t, "records.csv", "x,y\n1,well\nhigh,ill\n"), form.TestPanel("first"), ht.Spec("first"))
	ht.WantError(t, err, "row 2")
	ht.WantError(t, err, `"x"`)
}

func testLoader(key *identity.Key) Loader {
	return NewLoader(key, ht.Consortium, 1, os.TempDir(), new(atomic.Int64))
}
