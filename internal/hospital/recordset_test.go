package hospital

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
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
	if bugtest.StillOpen(t, "P52") {
		return
	}
	c := lt.New(4)
	for seat := range 2000 {
		hospital := fmt.Sprint("h", seat)
		first, later := statedSizes(c, hospital, "sepsis", "age"), statedSizes(c, hospital, "stroke", "age group")
		if max(first[0], later[0]) == 24 && max(first[1], later[1]) == 32 {
			t.Fatalf("%s states %v and %v, which leave only 17 children and 25 adults", hospital, first, later)
		}
	}
}
