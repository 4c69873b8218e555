package e2e

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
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

// The other five could hide each other, but their sum could be subtracted from the first challenge's over all six.
func TestAnOrganiserLearnsBeforeTheOpeningThatALaterChallengeWouldWait(t *testing.T) {
	const specialist = 5
	first := newTask("sepsis", 6)
	for h, set := range first.sets {
		for i := range set.Len() {
			set.Row(i)[1] = 1
			if (i < 5) != (h == specialist) {
				set.Row(i)[1] = -1
			}
		}
	}
	c := start(t, setup{tasks: []*task{first}})
	later := taskOf("stay", first.sets)
	later.file.SameRecordsAs, later.file.Subgroups = "sepsis", []challenge.Grouping{{Column: "b", Cuts: []float32{0}}}
	c.admitFile(later.file)
	for _, n := range c.Hospitals {
		cfg, err := settings.ReadConfig(n.Config())
		ok(t, err)
		cfg.Challenges = append(cfg.Challenges, hospital.Challenge{Name: "stay", Records: cfg.Challenges[0].Records, Limits: cfg.Challenges[0].Limits})
		ok(t, cfg.Write(n.Config()))
	}
	ok(t, c.Enrol(c.ctx, c.Hospitals...))
	c.await(func() error {
		_, panel, err := c.Client.Challenge(c.ctx, "stay")
		ok(t, err)
		return atLeast(6, len(panel.Seats), "hospitals have enrolled")
	})
	const warning = "no score would come until more hospitals have enrolled"
	c.expect(warning, "challenge", "show", "stay")
	c.expect(warning, "challenge", "open", "stay", "--key", c.OrganiserKey())
	c.expect("not yet open", "challenge", "show", "stay")
	c.expect("stay is open", "challenge", "open", "stay", "--early", "--key", c.OrganiserKey())
}
