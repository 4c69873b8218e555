package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// setsOfSizes have the label "feature d is positive", except for a tenth of the records.
func setsOfSizes(sizes ...int) (sets []*records.Set) {
	schema := records.Schema{Features: []string{"a", "b", "c", "d"}, Targets: target.Classification("outcome", "well", "ill")}
	random := rand.New(rand.NewPCG(1, 0))
	for h, size := range sizes {
		set := &records.Set{Schema: schema}
		for i := range size {
			a, d := float32(1+random.IntN(8)), random.IntN(2)
			label := d
			if random.Float64() < 0.1 {
				label = 1 - d
			}
			set.Features = append(set.Features, a, float32(random.IntN(9)), float32(random.IntN(9)), float32(d))
			set.Labels, set.IDs = append(set.Labels, label), append(set.IDs, fmt.Sprint(h, "-", i))
		}
		sets = append(sets, set)
	}
	return sets
}

func TestAScoreIsNeverOneLargeHospitalsResult(t *testing.T) {
	sets := setsOfSizes(50_000, 10, 10, 10, 10)
	k := taskOf("sepsis", sets).withNoise(300, 600)
	c := layOut(t, setup{tasks: []*task{k}})
	ok(t, c.StartMembers(c.ctx))
	ok(t, c.Admit(c.ctx))
	c.enrolUpTo(5)
	ok(t, c.Invite(c.ctx))
	const why = "holds over 75% of the records"
	c.expect(why, "challenge", "show", "sepsis")
	if output, exitCode := c.run("challenge", "open", "sepsis", "--key", c.OrganiserKey(), "--trust", c.TrustFile()); exitCode == 0 || !strings.Contains(output, why) {
		t.Errorf("opening it gives %d:\n%s", exitCode, output)
	}
	ok(t, c.Open(c.ctx))
	if status := c.held(c.submit(k.linear(0)), "5 of 6 hospitals"); !strings.Contains(status.Held, why) {
		t.Errorf("the submission is held for %q", status.Held)
	}
}

// The operator takes the challenge out of the settings for a moment, or restores a copy from before it was listed.
func TestAHospitalThatIsAwayStillRequiresItsApproval(t *testing.T) {
	k := newTask("sepsis", 5).withNoise(3, 20)
	c := start(t, setup{tasks: []*task{k}})
	strict := c.Hospitals[0]
	cfg, err := settings.ReadConfig(strict.Config())
	ok(t, err)
	cfg.Challenges[0].RequireApproval, cfg.Challenges[0].ApprovedTeams = true, []string{c.Teams[0].Name}
	ok(t, cfg.Write(strict.Config()))
	ok(t, c.Enrol(c.ctx, strict))
	c.await(func() error {
		view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Hospital{Hospital: strict.Name}})
		ok(t, err)
		consent, _ := view.Consent(form.TestPanel("sepsis"), strict.Name)
		return atLeast(1, int(consent.GetRevision()), "policies were posted")
	})

	unlisted := *cfg
	unlisted.Challenges = nil
	ok(t, unlisted.Write(strict.Config()))
	strict.Stop()
	c.restart(strict)
	c.awaitLog(strict, "the settings do not list these records")
	status, err := c.Client.Submit(c.ctx, c.Teams[1].Key, "sepsis", k.linear(0).file, "")
	if wire.ReasonOf(err) == wire.Reason_REASON_NOT_ALLOWED {
		return
	}
	ok(t, err)
	ok(t, cfg.Write(strict.Config()))
	first := c.score(submission{k.linear(0), status.ID, status.Tally}).Score
	later := c.score(c.submitAs(1, k.linear(1))).Score
	t.Errorf("%s never approved %s, whose scores cover %v and then %v", strict.Name, c.Teams[1].Name, first.Hospitals, later.Hospitals)
}
