package cohort

import (
	"flag"
	"math/rand/v2"
	"testing"
)

var coverageRuns = flag.Int("coverage-runs", 2, "challenges to simulate for each kind of absence")

// TestCoverage simulates challenges among 40 hospitals, beside the rule of summing whoever
// reported. With -v it prints figures of journal/2027-01-04-cohort-rule.md.
func TestCoverage(t *testing.T) {
	const hospitals = 40
	r := Rule{K: 5, Records: zipf(hospitals)}
	total := float64(r.recordsOf(upTo(hospitals)))
	for _, c := range []struct{ absent, unreliable, outages, scores int }{
		{1, 40, 200, 1}, {4, 40, 200, 1}, {4, 6, 200, 1}, {4, 40, 10, 30}, {4, 40, 50, 30}, {2, 40, 50, 30}, {1, 40, 50, 30}, {4, 6, 50, 30},
	} {
		var covered, reachable, pending, patches, naiveLeaks float64
		for run := range *coverageRuns {
			random := rand.New(rand.NewPCG(uint64(run), 0))
			unreliable := random.Perm(hospitals)[:c.unreliable]
			h := oneCell(hospitals)
			var cohorts, naive [][]int
			for range c.outages {
				random.Shuffle(len(unreliable), func(i, j int) { unreliable[i], unreliable[j] = unreliable[j], unreliable[i] })
				reported := allBut(unreliable[:c.absent]...)
				var present []int
				for h := range hospitals {
					if reported(h) {
						present = append(present, h)
					}
				}
				naive = append(naive, present)
				for score := range c.scores {
					cohort, next, _, err := r.ChooseAndPatch(h, reported)
					h = next
					if err != nil {
						pending++
					}
					if score < 2 { // the rest are the same
						cohorts = append(cohorts, cohort)
					}
					covered += float64(r.recordsOf(cohort)) / total
					reachable += float64(r.recordsOf(present)) / total
				}
			}
			patches += float64(len(h.Patches))

			if leak, err := Exposed(cohorts, r.K); leak != nil || err != nil {
				t.Fatalf("run %d: the rule gave %v, %v", run, leak, err)
			}
			if leak, _ := Exposed(naive, r.K); leak != nil {
				confirm(t, naive, leak)
				naiveLeaks++
			}
		}
		runs := float64(*coverageRuns)
		percent := 100 / runs / float64(c.outages*c.scores)
		t.Logf("%d outages of %d scores, %d absent of %d: %.1f%% covered, %.1f%% reachable, %.2f%% pending, %.1f patches; K alone leaked in %.0f of %.0f runs",
			c.outages, c.scores, c.absent, c.unreliable, covered*percent, reachable*percent, pending*percent, patches/runs, naiveLeaks, runs)
	}
}
