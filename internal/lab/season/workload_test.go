package season

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/lab/workload"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

var (
	file   = flag.String("workload", "../../../workloads/season.json", "the workload whose faults of hospitals are played")
	draws  = flag.Int64("draws", 1, "how many draws of its victims to play, beginning with the file's own")
	drawn  = flag.Int64("workload-seed", 0, "the first draw's seed, in the place of the file's")
	revive = flag.Duration("revive", 0, "end every fault so long after the last phase, as the benchmark does when its clock stops")
)

// restartMs is how long a hospital takes to be heard again once its fault has ended.
const restartMs = 2 * second

// afterPhasesMs is how long the challenge stays open after the last submission.
const afterPhasesMs = 10 * minute

// worldOf plays a workload's first challenge. A hospital that lies does so for every team.
func worldOf(t *testing.T, draw int64) *world {
	file := lt.Must(workload.Parse(lt.Must(os.ReadFile(*file))))
	file.Seed = cmp.Or(*drawn, file.Seed) + 1000*draw
	planned := lt.Must(workload.Draw(file))
	w := &world{
		plan:   plan{hospitals: file.Hospitals.Count, teams: file.Teams.Count, quota: 600},
		closes: planned.PhasesEnd().Milliseconds() + afterPhasesMs, joins: never, victim: everyTeam, drainer: -1, rng: rand.New(rand.NewPCG(uint64(file.Seed), 1)),
		patience: planned.Challenges[0].Patience.Duration().Milliseconds(), outages: make([][]span, file.Hospitals.Count),
	}
	w.end = w.closes + day
	for _, records := range planned.TestRecords {
		w.size = append(w.size, uint64(records))
	}
	for i, victims := range lt.Must(file.Victims(nil)) {
		f := file.Faults[i]
		end := f.End()
		if *revive > 0 {
			end = min(end, planned.PhasesEnd()+*revive)
		}
		for _, h := range victims {
			switch during := (span{f.At.Duration().Milliseconds(), end.Milliseconds()}); {
			case !f.Who.IsHospital():
			case f.Do == workload.Stall:
				w.mute = liar{h, during}
			case f.Do == workload.Cheat:
				w.forger = liar{h, during}
			case slices.Contains([]workload.Action{workload.Kill, workload.Cut, workload.Pause}, f.Do):
				w.takeDown(h, during.from, during.to-during.from+restartMs)
			default:
				t.Fatalf("the fault %q cannot be played in virtual time", f.Do)
			}
		}
	}
	w.drawSites()
	for _, a := range planned.Arrivals {
		if a.Challenge == 0 && a.Expect == workload.Scored {
			w.submit(submission{at: a.Due.Milliseconds(), team: a.Team, quality: 0.8 + 0.01*w.rng.NormFloat64(), failsAt: -1})
		}
	}
	return w
}

// The targets are those of season.json on real nodes, where the work takes longer.
func TestAWorkload(t *testing.T) {
	var (
		all         figures
		fewest      = records
		bases, runs float64
	)
	for draw := range *draws {
		g := newGame(t, worldOf(t, draw))
		g.play()
		g.judge.checkAllSums()
		f := g.judge.figures()
		all.first, all.ranked, all.reach, all.tallies = append(all.first, f.first...), append(all.ranked, f.ranked...), all.reach+f.reach, all.tallies+f.tallies
		fewest, bases, runs = min(fewest, g.judge.fewest), bases+float64(g.judge.base.GetEpoch()), runs+1
	}
	t.Logf("\nfirst score: %v\nrank: %v\n%.1f%% of the reachable, at least %d hospitals, %.0f%% made again, %.1f epochs",
		all.first, all.ranked, 100*all.reach/runs, fewest, 100*(all.tallies/runs-1), bases/runs)
	if all.reach/runs < 0.9 || fewest < 20 || all.tallies/runs > 4.0/3 || all.first.at(0.99) > minute {
		t.Error("a target is missed: 90%, 20 hospitals, a third made again, and a p99 of a minute")
	}
}
