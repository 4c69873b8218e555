package e2e

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
)

// The last hospital has 120 of the 145 records in which b is under 0.
func TestAHospitalThatHoldsMostOfASubgroupIsLeftOut(t *testing.T) {
	const specialist = 5
	k := newTask("sepsis", 6)
	k.file.Subgroups = []challenge.Grouping{{Column: "b", Cuts: []float32{0}}}
	for h, set := range k.sets {
		for i := range set.Len() {
			set.Row(i)[1] = 1
			if (i < 5) != (h == specialist) {
				set.Row(i)[1] = -1
			}
		}
	}
	c := start(t, setup{tasks: []*task{k}})
	c.expect(`whose share of the records in which b is "under 0" is too large`, "challenge", "show", "sepsis")
	m := k.linear(1)
	s := c.score(c.submit(m)).Score
	if cohort := c.cohort(s); len(cohort) != 5 || slices.Contains(cohort, specialist) {
		t.Errorf("the score covers %v", s.Hospitals)
	}
	c.checkSubgroups(m, s)
	c.audit()
}
