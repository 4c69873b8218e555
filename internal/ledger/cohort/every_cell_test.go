package cohort

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// S804.
func TestAPanelThatHasLostAHospitalFromEachCellGetsASafeCohort(t *testing.T) {
	const k = 5
	var everyone, remaining []int
	remains := func(hospital int) bool { return hospital%k != 0 }
	for hospital := range k * k {
		everyone = append(everyone, hospital)
		if remains(hospital) {
			remaining = append(remaining, hospital)
		}
	}
	cells := slices.Collect(slices.Chunk(everyone, k))
	if leak, err := Exposed(append(slices.Clone(cells), remaining), k); leak != nil || err != nil {
		t.Fatal("the sum over those who remain is not safe")
	}
	rule := Rule{K: k, Records: slices.Repeat([]uint64{100}, k*k)}
	history, _ := rule.PatchAhead(History{Cells: cells}, remains)
	if cohort, _, _, err := rule.ChooseAndPatch(history, remains); err != nil || !slices.Equal(cohort, remaining) {
		t.Error(cohort, err)
	}
}

func TestNoCohortOfAPanelThatHadNoneExposesAHospital(t *testing.T) {
	const k = 5
	random, rescued := rand.New(rand.NewPCG(804, 1)), 0
	for range 300 {
		rule, h, lost := Rule{K: k}, History{}, map[int]bool{}
		for range 2 + random.IntN(4) {
			var cell []int
			for i := range k + random.IntN(4) {
				lost[len(rule.Records)] = i == 0 || random.IntN(8) == 0
				cell, rule.Records = append(cell, len(rule.Records)), append(rule.Records, 50+random.Uint64N(400))
			}
			h.Cells = append(h.Cells, cell)
		}
		remains := func(hospital int) bool { return !lost[hospital] }
		next, _ := rule.PatchAhead(h, remains)
		cohort, _, err := rule.Choose(next, remains)
		if err != nil {
			continue
		}
		rescued++
		leak, err := Exposed(append(slices.Clone(h.Cells), cohort), k)
		if leak != nil || err != nil || slices.ContainsFunc(cohort, func(hospital int) bool { return lost[hospital] }) {
			t.Fatalf("%v after %v: %v, %v", cohort, h.Cells, leak, err)
		}
	}
	t.Logf("%d of 300 got a cohort", rescued)
	if rescued < 150 {
		t.Error("that is too few")
	}
}
