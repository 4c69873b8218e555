package season

import (
	"flag"
	"fmt"
	"strconv"
	"strings"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

var (
	hospitals = flag.String("hospitals", "", "play the half-year with so many hospitals, such as 40,250")
	seed      = flag.Uint64("seed", 1, "the half-year's")
	days      = flag.Int64("days", 180, "shorten it, with as many submissions a day")
	epochs    = flag.Bool("epochs", false, "log each base")
	killed    = flag.Bool("killed", false, "end the streams of each hospital that is down, as when it is killed; otherwise it only falls silent")
	honest    = flag.Bool("honest", false, "leave out the liars, and the team that drains the fund")
)

// playOut plays a season, and checks what must hold whatever happens in it.
func playOut(t *testing.T, p plan) figures {
	g := newGame(t, newWorld(p))
	g.play()
	f, panel := g.judge.figures(), lt.Must(g.view.Panel(panelName))
	t.Logf("%v\nin all                       %d epochs, %d cells, %d patches, %d different sums, at least %d hospitals in each; %.1f%% of the budget, %d blocks",
		f, g.judge.base.GetEpoch(), len(panel.Cells), len(panel.Patches), len(g.judge.sums), g.judge.fewest, 100*float64(g.judge.spent)/float64(g.spec.Noise.Budget), g.blocks)
	g.judge.checkAllSums()
	g.judge.checkResult()
	if f.victimRanked.at(1) > 6*hour {
		t.Error("one hospital kept a rival's model unranked for longer than the patience")
	}
	if f.first.at(1) > g.end {
		t.Error("a submission never got a score")
	}
	return f
}

func TestAHalfYear(t *testing.T) {
	if *hospitals == "" {
		t.Skip("run make test-season")
	}
	for count := range strings.SplitSeq(*hospitals, ",") {
		p := halfYear(*seed, lt.Must(strconv.Atoi(count)))
		p.honest, p.days, p.submissions = *honest, *days, p.submissions*int(*days)/180
		t.Run(fmt.Sprint(count, " hospitals"), func(t *testing.T) {
			t.Parallel()
			playOut(t, p).holdToTargets(t, p)
		})
	}
}

// holdToTargets takes them from docs/performance.md.
func (f figures) holdToTargets(t *testing.T, p plan) {
	coverage := 0.9
	if p.hospitals >= 1000 {
		coverage = 0.8
	}
	for target, isMet := range map[string]bool{
		"half of the teams' bests are ranked in 10 s": f.ranked.at(0.5) <= 10*second,
		"99% are within the patience":                 f.ranked.at(0.99) <= 6*hour,
		"one ranking for 99% of the time":             f.together >= 0.99,
		"the coverage, in the last third too":         min(f.reach, f.reachAtLast) >= coverage,
		"1.5 tallies for each submission":             f.tallies <= 1.5,
	} {
		if !isMet {
			t.Errorf("a target is missed: %s", target)
		}
	}
}

// The outages of a half-year are pressed into three weeks, with a tolerance and without. That is too harsh for the targets on coverage and cost.
func TestThreeWeeks(t *testing.T) {
	for _, hospitals := range []int{24, 56} {
		t.Run(fmt.Sprint(hospitals, " hospitals"), func(t *testing.T) {
			t.Parallel()
			f := playOut(t, plan{seed: 1, hospitals: hospitals, teams: 12, submissions: 150, quota: 100, days: 21, longOutages: 1})
			if f.ranked.at(0.5) > 10*second || f.together < 0.95 {
				t.Error("the board does not keep its teams together")
			}
		})
	}
}
