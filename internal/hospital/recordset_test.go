package hospital

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// statedSizes returns what a hospital states of 17 children and 25 adults, in a challenge that has them in this column.
func statedSizes(c *lt.Consortium, hospital, challenge, column string) []uint64 {
	spec := c.Spec(challenge)
	spec.Groupings, spec.MinSubgroupRecords = []*wire.Grouping{{Column: column, Values: []string{"child", "adult"}}}, 5
	set := &recordSet{panel: ledger.TestPanel(challenge), spec: spec, kinds: append(make([]int, 17), slices.Repeat([]int{2}, 25)...)}
	if err := set.countClasses(c.Key(hospital), c.Trust.ID); err != nil {
		panic(err)
	}
	return set.subgroups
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

func TestThePatientsOfOneStatementAreNotDividedOtherwise(t *testing.T) {
	file := "id,x,y\n"
	for i := range 42 {
		file += fmt.Sprintf("p%d,%d,well\n", i, i)
	}
	path := writeFile(t, "records.csv", file)
	on := func(name, sameRecordsAs string, cuts ...float32) *standing {
		spec := testSpec(name)
		spec.SameRecordsAs = sameRecordsAs
		if len(cuts) > 0 {
			spec.Groupings, spec.MinSubgroupRecords = []*wire.Grouping{{Column: "x", Values: []string{"a", "b", "c"}[:len(cuts)+1], Cuts: cuts}}, 5
		}
		panel := ledger.TestPanel(name)
		return &standing{listing: listing{challenge: name, panel: panel, path: path}, set: must(loaderOf(testKey).load(t.Context(), path, panel, spec))}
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
			c.first.enrolment, c.first.terms = &wire.Enrolment{Commitment: set.commitment, Records: 42, Subgroups: set.subgroups}, set.spec
			if c.withdrawn {
				c.first.neverOpens, c.first.set, c.first.problem = true, nil, errNotListed
			}
			c.later.limits.AllowOtherSubgroups = c.overruled
			judge([]*standing{c.first, c.later})
			wantError(t, c.later.problem, map[bool]string{true: "allow_other_subgroups", false: errUnenrolled.Error()}[c.refuse])
		})
	}
}
