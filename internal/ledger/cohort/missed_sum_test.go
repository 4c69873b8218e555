package cohort

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/lab/checker/dominance"
)

// Each cell has lost a hospital. Two checkers that share no code with the rule say whether the sum over all the others is safe.
func TestAPanelWithASafeSumGetsACohort(t *testing.T) {
	if bugtest.StillOpen(t, "K16") {
		return
	}
	for _, k := range []int{5, 6, 7} {
		random, safe, missed := rand.New(rand.NewPCG(16, 1)), 0, 0
		cells := slices.Collect(slices.Chunk(upTo(k*k), k))
		remains := func(hospital int) bool { return hospital%k != 0 }
		sums := append(slices.Clone(cells), slices.DeleteFunc(upTo(k*k), func(hospital int) bool { return !remains(hospital) }))
		if leak, err := Exposed(sums, k); leak != nil || err != nil {
			bugtest.SetUpFailed(t, []any{leak, err})
		}
		for range 40 {
			rule := Rule{K: k}
			for range k * k {
				rule.Records = append(rule.Records, uint64(50*math.Pow(30, random.Float64())))
			}
			if dominance.Find(sums, rule.Records) != nil {
				continue
			}
			safe++
			history, _ := rule.PatchAhead(History{Cells: cells}, remains)
			if _, _, _, err := rule.ChooseAndPatch(history, remains); err != nil {
				missed++
			}
		}
		t.Logf("with a K of %d, %d of the %d panels with a safe sum get no cohort", k, missed, safe)
		if missed > 0 {
			t.Fail()
		}
	}
}

// This is the panel that seed 777046870291 of the mixed simulation left under version 2.
func TestAPatchedPanelWithASafeSumGetsACohort(t *testing.T) {
	if bugtest.StillOpen(t, "K16") {
		return
	}
	rule := Rule{K: 6, Records: []uint64{7, 34, 40, 13, 16, 14, 35, 52, 24, 41, 9, 11, 8, 8, 8, 7, 24}}
	history := History{
		Cells:   [][]int{{1, 3, 4, 5, 6, 7, 8, 9, 10, 11, 16}, {0, 2, 12, 13, 14, 15}},
		Patches: [][]int{{0, 2, 4, 10, 11, 15}, {0, 2, 3, 4, 5, 12}},
	}
	remains, safe := allBut(0, 2, 3, 4, 8, 16), []int{1, 5, 6, 7, 10, 12}
	sums := slices.Concat(history.Cells, history.Patches, [][]int{safe})
	if leak, err := Exposed(sums, rule.K); leak != nil || err != nil || dominance.Find(sums, rule.Records) != nil {
		bugtest.SetUpFailed(t, "the sum is not safe")
	}
	history, _ = rule.PatchAhead(history, remains)
	if _, _, _, err := rule.ChooseAndPatch(history, remains); err != nil {
		t.Errorf("a sum over %v is safe, but: %v", safe, err)
	}
}
