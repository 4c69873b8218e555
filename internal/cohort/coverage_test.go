package cohort

import (
	"flag"
	"math/rand/v2"
	"testing"
)

var coverageRuns = flag.Int("coverage-runs", 2, "challenges to simulate for each kind of absence")

// TestCoverage simulates challenges of 200 scores among 40 hospitals, beside the
// rule of summing whoever reported. With -v it prints the table in journal/cohort-rule.md.
func TestCoverage(t *testing.T) {
	const hospitals, scores = 40, 200
	r := Rule{5, zipf(hospitals)}
	total := float64(recordsOf(r, upTo(hospitals)))
	for _, c := range []struct{ absent, unreliable int }{{1, 40}, {4, 40}, {4, 6}} {
		var covered, reachable, pending, cellCount, naiveLeaks float64
		for run := range *coverageRuns {
			random := rand.New(rand.NewPCG(uint64(run), 0))
			unreliable := random.Perm(hospitals)[:c.unreliable]
			cells := [][]int{upTo(hospitals)}
			var cohorts, naive [][]int
			for range scores {
				random.Shuffle(len(unreliable), func(i, j int) { unreliable[i], unreliable[j] = unreliable[j], unreliable[i] })
				reported := allBut(unreliable[:c.absent]...)
				var present []int
				for h := range hospitals {
					if reported(h) {
						present = append(present, h)
					}
				}
				cohort, newCells, err := r.Choose(cells, reported)
				if err != nil {
					pending++
				}
				cells, cohorts, naive = newCells, append(cohorts, cohort), append(naive, present)
				covered += float64(recordsOf(r, cohort)) / total
				reachable += float64(recordsOf(r, present)) / total
			}
			cellCount += float64(len(cells))

			if leak, err := Exposed(cohorts, r.K); leak != nil || err != nil {
				t.Fatalf("run %d: cells gave %v, %v", run, leak, err)
			}
			if leak, _ := Exposed(naive, r.K); leak != nil {
				confirm(t, naive, leak)
				naiveLeaks++
			}
		}
		runs := float64(*coverageRuns)
		t.Logf("%d absent of %d: %.1f%% covered, %.1f%% reachable, %.2f%% pending, %.1f cells; K alone leaked in %.0f of %.0f runs",
			c.absent, c.unreliable, 100*covered/scores/runs, 100*reachable/scores/runs, 100*pending/scores/runs, cellCount/runs, naiveLeaks, runs)
	}
}
