package e2e

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/client"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/meter"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// This times a sealed final. It is off because it is a long run that wants an idle machine: run make time-final. See journal/2027-01-10-a-sealed-final.md.
var timedModels = flag.String("timed-final", "", "also time a sealed final of 100 models: mixed, or forests")
var timedCentred = flag.Bool("timed-centred", false, "give that final its centred round")

// The mixed models are those of the rush.
var modelsToTime = map[string]string{
	"forests": `{"kind": "trees", "share": 1, "trees": 100, "depth": 6}`,
	"mixed": `{"kind": "linear", "share": 0.42}, {"kind": "mlp", "share": 0.33, "hidden": [64]}, {"kind": "mlp", "share": 0.06, "hidden": [128, 64, 32]},
		{"kind": "trees", "share": 0.17, "trees": 100, "depth": 6}, {"kind": "trees", "share": 0.02, "trees": 500, "depth": 6}`,
}

func TestTimeASealedFinal(t *testing.T) {
	if *timedModels == "" {
		t.Skip("run make time-final")
	}
	const finalists, hospitals = 100, 7
	world := synth.New(lt.Must(workload.Draw(lt.Must(workload.Parse(fmt.Appendf(nil, `{"name": "final", "seed": 1, "members": 12, "threshold": 9,
		"hospitals": {"count": %d, "records": 20000, "size_skew": 0.5}, "teams": {"count": %d, "activity_skew": 0, "over_quota_share": 0},
		"challenges": [{"name": "sepsis", "share": 1, "classes": 2, "features": 32, "ciphertexts": 220, "label_skew": 1, "min_hospitals": 5, "prove_inference": true, "noise": true}],
		"models": [%s], "phases": [{"seconds": 1, "submissions": %[2]d}], "reads_per_second": 0, "drain_seconds": 1}`, hospitals, finalists, modelsToTime[*timedModels]))))))
	closes, k := time.Now().Add(time.Hour), &task{file: lt.Must(world.Challenge(0))}
	seal(k.file, finalists, closes)
	k.file.Bins, k.file.Lanes, k.file.RankBy, k.file.Noise.Withdrawals = nil, nil, "", 10
	if *timedCentred {
		k.file.CentredRound, k.file.Noise.Withdrawals = true, form.MaxCentredWithdrawals
	}
	for h := range hospitals {
		k.sets = append(k.sets, world.TestSet(0, h))
	}
	c := startRogues(t, setup{members: 12, tasks: []*task{k}, patience: time.Hour, memoryMiB: 2048})
	var entering errgroup.Group
	entering.SetLimit(4)
	for i := range finalists {
		team := c.Teams[i%len(c.Teams)]
		if i >= len(c.Teams) {
			team = c.inviteTeam(i)
		}
		entering.Go(func() error {
			_, err := c.Client.SubmitWithBins(c.ctx, team.Key, "sepsis", world.Model(i), c.fixedBins("sepsis"), "")
			return err
		})
	}
	ok(t, entering.Wait())

	began := c.skipToward(closes)
	time.Sleep(time.Until(began))
	used, ownCPU := lt.Must(meter.Start()), meter.OwnCPU()
	each(c.nodes(), func(n *local.Node) { used.Watch(n.Name, n.PID()) })
	t.Log("closed, in", c.Dir)
	bytes := 0
	b, err := c.newClient().WaitFinal(c.ctx, "sepsis", func(words string) { t.Logf("%5.1f s: %s", time.Since(began).Seconds(), words) },
		func(r *client.Receipt) error { bytes += len(r.Data); return nil })
	ok(t, err)
	took, cpu := time.Since(began), map[string]time.Duration{"client": meter.OwnCPU() - ownCPU}
	for name, usage := range used.Stop() {
		role, _, _ := strings.Cut(name, "-")
		cpu[role] += usage.CPU
	}
	t.Logf("%d finalists were ranked and checked %.1f s after the close, with %d MB of receipts; CPU: %v; %s", len(b.Scores), took.Seconds(), bytes/1e6, cpu, c.peakMemory())
	if len(b.Scores) != finalists || len(b.Groups[0].Hospitals) != hospitals || (*timedCentred && b.Centred.RankedWith != "sums") {
		t.Errorf("the final has %d scores, over %v", len(b.Scores), b.Groups[0].Hospitals)
	}
}
