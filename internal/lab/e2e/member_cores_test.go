package e2e

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyboard/tallyboard/internal/hospital"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/host/cputime"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/lab/synth"
	"github.com/tallyboard/tallyboard/internal/lab/workload"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// This shows how much of a member's work is serial. It is off because it is a benchmark, which needs twenty idle cores.
// Run make bench-cores after a change to intake or to running blocks. See journal/2027-01-08-small-hospitals.md.
var coreScores = flag.Int("core-scores", 0, "time a member on 4 cores and on 16, with the reports of this many scores")

// The member is a consortium by itself, so it has no fragments to pass on, and no other's vouches or shares.
func TestAMemberWithSixteenCoresCarriesThreeTimesWhatOneWithFourDoes(t *testing.T) {
	if *coreScores == 0 {
		t.Skip("run make bench-cores")
	}
	w := lt.Must(workload.Load("../../../workloads/rush-default.json"))
	w.Phases, w.Teams.OverQuotaShare = []workload.Phase{{Submissions: 2 * *coreScores}}, 0
	w.Teams.Count = 2 * *coreScores // each score has a team of its own
	drawn := lt.Must(workload.Draw(w))
	world := synth.New(drawn)
	challenges := lt.Must(local.Synthetic(w, world)).Challenges
	for _, c := range challenges {
		c.File.Silence, c.File.Stall = "1h", "1h"
	}
	c := start(t, setup{members: 1, hospitals: w.Hospitals.Count, challenges: challenges, patience: time.Hour,
		configure: func(_ *local.Consortium, _ int, cfg *member.Config) error {
			cfg.MemoryMiB = 8 << 10
			return nil
		}})
	timed := c.Members[0]
	binary, first := timed.Binary, 0
	perSecond := func(cores int) float64 {
		timed.Kill()
		timed.Binary, timed.Wrapper = "taskset", []string{"-c", fmt.Sprint("0-", cores-1), binary}
		c.restart(timed)
		defer func() { first += *coreScores }()
		return c.timeMember(drawn, world, first, *coreScores)
	}
	four, sixteen := perSecond(4), perSecond(16)
	t.Logf("%.1f scores a second on 4 cores, and %.1f on 16: %.2f times", four, sixteen, sixteen/four)
	if sixteen < 3*four {
		t.Fail()
	}
}

// timeMember returns the scores a second at which the member publishes some arrivals, once the hospitals let go of all their reports together.
func (c *cluster) timeMember(drawn *workload.Plan, world *synth.World, first, arrivals int) float64 {
	t, timed := c.t, c.Members[0]
	held, letGo, stop := c.holdReports()
	defer stop()

	var (
		saving, publishing errgroup.Group
		saved              atomic.Int64
	)
	saving.SetLimit(8)
	ids := make([][]byte, arrivals)
	for i := first; i < first+arrivals; i++ {
		a := drawn.Arrivals[i]
		if a.Model.Kind == workload.Malformed {
			continue
		}
		saving.Go(func() error {
			team, name := identity.NewKey(), drawn.Challenges[a.Challenge].Name
			file, bins, err := world.Submission(a.Challenge, world.Model(i))
			if err != nil {
				return err
			}
			if err := c.Client.Invite(c.ctx, name, team.TeamCard(fmt.Sprint("rival-", i))); err != nil {
				return err
			}
			status, err := c.Client.Send(c.ctx, team, name, file, bins, "")
			if err == nil {
				ids[saved.Add(1)-1] = status.ID
			}
			return err
		})
	}
	ok(t, saving.Wait())
	ids = ids[:saved.Load()]
	c.await(func() error { return atLeast(len(ids)*len(c.Hospitals), int(held.Load()), "reports are made") })

	began, used := time.Now(), cputime.Process(timed.PID())
	letGo()
	publishing.SetLimit(8)
	for _, id := range ids {
		publishing.Go(func() error {
			_, err := c.Client.WaitPublished(c.ctx, id, nil)
			return err
		})
	}
	ok(t, publishing.Wait())
	took, used := time.Since(began), cputime.Process(timed.PID())-used
	t.Logf("%d scores took %.2f s, and %.3f CPU-s each", len(ids), took.Seconds(), used.Seconds()/float64(len(ids)))
	for _, id := range ids {
		ok(t, atLeast(len(c.Hospitals), len(lt.Must(c.Client.Wait(c.ctx, id, nil)).Score.Hospitals), "hospitals are in a score"))
	}
	return float64(len(ids)) / took.Seconds()
}

// holdReports runs the hospitals in this process, where no report leaves before letGo is called.
func (c *cluster) holdReports() (held *atomic.Int64, letGo, stop func()) {
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(c.ctx)
	holding, letGo := context.WithCancel(ctx)
	held = new(atomic.Int64)
	hold := func(_ context.Context, _ int, request *wire.Request) (*wire.Request, error) {
		if request.GetReport() != nil {
			held.Add(1)
			<-holding.Done()
		}
		return request, nil
	}
	for _, n := range c.Hospitals {
		n.Kill()
		cfg := lt.Must(settings.ReadConfig(n.Config()))
		running.Go(func() {
			if err := hospital.Run(ctx, cfg, slog.New(slog.DiscardHandler), func(hooks *hospital.Hooks) { hooks.Requests, hooks.OutboxBytes = hold, 1<<30 }); err != nil {
				c.t.Error(err)
			}
		})
	}
	return held, letGo, func() { cancel(); running.Wait() }
}
