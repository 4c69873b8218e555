package season

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

var (
	ranking  = flag.Bool("ranking", false, "follow the ranking through each draw of the workload")
	toTheEnd = flag.Bool("result", false, "then play on to the result, and check it and all the sums")
)

// apart counts as the benchmark does: the submissions that have a score, and none that the board ranks.
// It also counts those whose first score the board does not rank, which is what is left if hospitals have no time for second ones.
func (j *judge) apart() (all, byFirst int) {
	for _, had := range j.had {
		if !slices.ContainsFunc(had, func(g *group) bool { return g.isRanked }) {
			all++
		}
		if !had[0].isRanked {
			byFirst++
		}
	}
	return all, byFirst
}

// beyondAnyCells counts the submissions at whose time the hospitals that are down, and will return, alone hold over a tenth of the records
// that are not lost for good. No way to form cells ranks those at once on a base that has these hospitals.
func (w *world) beyondAnyCells() (count int) {
	for _, s := range w.submitted {
		var down, all uint64
		for h, size := range w.size {
			if up := w.upAt(h, s.at); up < w.end {
				all += size
				if up > s.at {
					down += size
				}
			}
		}
		if 10*down > all {
			count++
		}
	}
	return count
}

// The challenge is still open at both counts, so neither has the close's epoch or its fund.
func TestTheRankingOfAWorkload(t *testing.T) {
	if !*ranking {
		t.Skip("give -ranking, with -workload")
	}
	for draw := range *draws {
		g := newGame(t, worldOf(t, draw))
		phasesEnd := g.closes - afterPhasesMs
		g.playUntil(phasesEnd + 5*second)
		apart, byFirst := g.judge.apart()
		together := float64(g.judge.togetherMs) / float64(g.judge.lastMs)
		teams, active := len(g.judge.ranked), len(g.judge.active)
		g.playUntil(g.closes - second)
		later, _ := g.judge.apart()
		f, panel := g.judge.figures(), lt.Must(g.view.Panel(panelName))
		t.Logf("draw %d: of %d, apart %d (%d by first scores, %d with any cells), ten minutes on %d; teams %d/%d; together %.0f%%; reach %.1f%%; tallies %.2f; epoch %d/%d, %d gone, %d patches; rank %v; first p99 %d s",
			draw, len(g.submitted), apart, byFirst, g.beyondAnyCells(), later, teams, active, 100*together, 100*f.reach, f.tallies,
			g.judge.base.GetEpoch(), lt.Must(g.view.EpochsOf(challenge)).Current.Epoch, len(panel.Gone), len(panel.Patches), f.ranked, f.first.at(0.99)/second)
		if *toTheEnd {
			g.play()
			g.judge.checkAllSums()
			g.judge.checkResult()
		}
	}
}

// One hospital of 60 is gone, and with its cell takes up most of the tolerance. Others then come and go, one at a time.
func TestABaseDropsTheGoneWhenTeamsWait(t *testing.T) {
	w := &world{plan: plan{hospitals: 60, teams: 20, quota: 600}, closes: hour, end: day, joins: never, patience: 150 * second, drainer: -1,
		size: slices.Repeat([]uint64{1000}, 60), outages: make([][]span, 60), rng: rand.New(rand.NewPCG(1, 1))}
	w.takeDown(0, 5*second, never)
	for i := range 4 {
		w.takeDown(10+12*i, 10*second+int64(i)*2*minute, 2*minute)
	}
	w.drawSites()
	for i := range 160 {
		w.submit(submission{at: int64(i) * 3 * second, team: i % w.teams, quality: 0.8 + float64(i)/1e4, failsAt: -1})
	}
	g := newGame(t, w)
	g.playUntil(8*minute + 5*second)
	if apart, _ := g.judge.apart(); apart > 0 || slices.Contains(g.judge.base.Seats, 0) {
		t.Errorf("%d of 160 are ranked apart, on a base of %d hospitals", apart, len(g.judge.base.Seats))
	}
	g.play()
	g.judge.checkAllSums()
	g.judge.checkResult()
}

// A large hospital withholds a rival's model. Just before that debt is due it goes down, so that teams wait and the base drops another that is gone.
// Latecomers, who add no more than that one costs, then get their epoch too.
func TestDroppingTheGoneForgivesNoDebt(t *testing.T) {
	for _, latecomers := range []int{0, 5} {
		w := &world{plan: plan{hospitals: 60, teams: 20, quota: 600}, closes: 5 * hour, end: day, joins: 70 * minute, patience: hour, drainer: -1, victim: 3,
			size: slices.Repeat([]uint64{1000}, 60+latecomers), outages: make([][]span, 60+latecomers), rng: rand.New(rand.NewPCG(1, 1))}
		w.size[30], w.mute = 6000, liar{30, span{80 * minute, 4 * hour}}
		w.takeDown(0, 5*second, never)
		w.takeDown(30, 125*minute, 4*minute)
		w.drawSites()
		for i := range 20 {
			w.submit(submission{at: int64(i) * minute, team: i, quality: 0.8, failsAt: -1})
		}
		w.submit(submission{at: 80 * minute, team: w.victim, quality: 0.9, failsAt: -1})
		for i := range 160 {
			w.submit(submission{at: 125*minute + int64(i)*second, team: 4 + i%16, quality: 0.7, failsAt: -1})
		}
		g := newGame(t, w)
		g.playUntil(136 * minute)
		if seats := lt.Must(g.view.EpochsOf(challenge)).Current.Seats; len(seats) != 55+latecomers {
			t.Errorf("with %d latecomers, the base is %v before the debt is due", latecomers, seats)
		}
		g.play()
		if waited := g.judge.figures().victimRanked; len(waited) != 1 || waited.at(1) > w.patience+5*minute {
			t.Errorf("with %d latecomers, the rival's model was ranked after %v", latecomers, waited)
		}
	}
}
