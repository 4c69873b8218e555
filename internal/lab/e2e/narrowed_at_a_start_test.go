package e2e

import (
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAJobThatBothPoliciesAllowOutlastsAStart(t *testing.T) {
	team := local.Names("team", 3)[:1]
	c := startTrial(t, "cancer", hospital.Training{Teams: team, AllowExactSums: true})
	n := c.Hospitals[0]
	n.Kill()
	f := c.data.Job("logistic")
	f.Rounds = 2
	job, err := c.team.Train(c.ctx, c.plan(f).Spec)
	ok(t, err)
	id := fmt.Sprintf("%x", job.ID)

	cfg, err := settings.ReadConfig(n.Config())
	ok(t, err)
	startOn := func(teams, jobs []string) {
		t.Helper()
		n.Kill()
		cfg.Challenges[0].Training.Teams, cfg.Challenges[0].Training.Jobs = teams, jobs
		ok(t, cfg.Write(n.Config()))
		before := timesInLog(n, "enrolled and ready to report")
		c.restart(n)
		c.await(func() error {
			return atLeast(before+2, timesInLog(n, "enrolled and ready to report"), "sets are ready")
		})
		view, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Hospital{Hospital: cfg.Name}})
		ok(t, err)
		consent, err := view.Consent("cancer/training", cfg.Name)
		ok(t, err)
		if policy := consent.Policy; consent.Revision != 1 {
			t.Fatalf("on the teams %q and the jobs %q, it has posted %v", teams, jobs, policy)
		}
	}
	startOn(nil, []string{id, fmt.Sprintf("%x", wire.Hash([]byte("no job")))})
	c.awaitRounds(job.ID, 2)
	startOn(team, nil)

	// The search for teams that have joined reads rounds too, and takes none for a submission.
	c.approveOnly(n)
	c.succeed("cancer", "hospital", "enrol", "--config", n.Config())
}
