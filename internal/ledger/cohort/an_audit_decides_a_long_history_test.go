package cohort_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/cohort"
)

// Every cohort here is the rule's own choice, and "tallyboard audit" counts ErrUndecided as a failure.
// 988 hospitals have about 6 of them away at a time, over 40,000 scores: eight days at the deadline's rate. It takes about two minutes.
func TestAnAuditDecidesALongHonestHistoryOnAWidePanel(t *testing.T) {
	if bugtest.StillOpen(t, "W26") {
		return
	}
	const hospitals, scores = 988, 40_000
	random, rule, history := rand.New(rand.NewPCG(1, 0)), cohort.Rule{K: 5}, cohort.History{Cells: make([][]int, 1)}
	for h := range hospitals {
		rule.Records, history.Cells[0] = append(rule.Records, uint64(200_000/(1+h))), append(history.Cells[0], h)
	}
	backAt, seen := make([]int, hospitals), map[string]bool{}
	var cohorts [][]int
	for score := range scores {
		for h := range backAt {
			if backAt[h] <= score && random.Float64() < 0.001 {
				backAt[h] = score + 2 + random.IntN(10)
			}
		}
		chosen, next, _, err := rule.ChooseAndPatch(history, func(h int) bool { return backAt[h] <= score })
		if name := fmt.Sprint(chosen); err == nil && !seen[name] {
			seen[name], cohorts = true, append(cohorts, chosen)
		}
		history = next
	}
	if leak, err := cohort.Exposed(cohorts, rule.K); leak != nil || err != nil {
		t.Errorf("on %d different cohorts, of %d cells and %d patches: leak %v, %v", len(cohorts), len(history.Cells), len(history.Patches), leak, err)
	}
}
