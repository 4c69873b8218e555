package e2e

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
)

// Of eleven hospitals, the last offers only some of its patients to the later challenge, and the first has lost its disk.
func TestALaterChallengeUsesTheSameRecords(t *testing.T) {
	first := newTask("sepsis", 11).withNoise(3, 20)
	first.file.Noise.Leaves = 0.5
	c := start(t, setup{tasks: []*task{first}})
	c.scoreOver(11, c.submit(first.linear(0)))

	var sets []*records.Set
	for _, set := range first.sets {
		relabelled := *set
		relabelled.Labels = slices.Clone(set.Labels)
		slices.Reverse(relabelled.Labels)
		sets = append(sets, &relabelled)
	}
	later := taskOf("stay", sets).withNoise(3, 20)
	later.file.SameRecordsAs, later.file.Noise.Takes = "sepsis", 0.5
	c.admitFile(later.file)
	c.wipe(c.Hospitals[0])
	join := func(h int, set *records.Set) {
		n := c.Hospitals[h]
		cfg, err := settings.ReadConfig(n.Config())
		ok(t, err)
		cfg.Challenges = append(cfg.Challenges[:1], hospital.Challenge{Name: "stay", Records: filepath.Join(n.Folder, "stay.csv"), Limits: cfg.Challenges[0].Limits})
		ok(t, set.Save(cfg.Challenges[1].Records))
		ok(t, cfg.Write(n.Config()))
	}
	enrolled := func(want int) {
		ok(t, c.Enrol(c.ctx, c.Hospitals[:want]...))
		c.await(func() error {
			_, panel, err := c.Client.Challenge(c.ctx, "stay")
			ok(t, err)
			return atLeast(want, len(panel.Seats), "hospitals have enrolled")
		})
	}
	for h, set := range sets[:10] {
		join(h, set)
	}
	some := *sets[10]
	some.Features, some.Labels, some.IDs = some.Features[features:], some.Labels[1:], some.IDs[1:]
	join(10, &some)
	c.fail("must hold exactly the patients", "hospital", "enrol", "--config", c.Hospitals[10].Config(), c.accepting(c.Hospitals[10]))
	enrolled(10)
	c.expect("invited", "challenge", "invite", "stay", filepath.Join(c.Dir, "teams", c.Teams[0].Name+".card"), "--key", c.OrganiserKey())
	c.expect("open", "challenge", "open", "stay", "--key", c.OrganiserKey())

	// A sum over ten, taken from the first challenge's over eleven, would be the last hospital's.
	narrow := later.linear(0)
	got := c.score(c.submit(narrow)).Score
	c.checkCounts(narrow, got)
	if cohort := c.cohort(got); !slices.Equal(cohort, []int{4, 5, 6, 7, 8, 9}) {
		t.Errorf("the cohort is %v, and should lack the four smallest hospitals too", cohort)
	}
	c.scoreOver(11, c.submit(first.linear(1)))
	join(10, sets[10])
	enrolled(11)
	c.scoreOver(11, c.submit(later.linear(1)))
	c.expect("50% that is for other challenges", "challenge", "show", "stay")
	c.audit()
}
