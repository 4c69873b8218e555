package cohort

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/dominance"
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

// So no rule can mend every board while a hospital is away, though it could with that hospital.
func TestNoSumIsSafeOnceEachOfTwoSmallCellsLacksAHospital(t *testing.T) {
	const k, revoked, away = 5, 0, 5
	cells := slices.Collect(slices.Chunk(upTo(2*k), k))
	rule := Rule{K: k, Records: slices.Repeat([]uint64{100}, 2*k)}
	if cohort, _, err := rule.Choose(History{Cells: cells}, allBut(revoked)); !slices.Equal(cohort, cells[1]) {
		t.Fatal(cohort, err)
	}
	for chosen := 1; chosen < 1<<(2*k); chosen++ {
		sum := slices.DeleteFunc(upTo(2*k), func(hospital int) bool { return chosen>>hospital&1 == 0 })
		if slices.Contains(sum, revoked) || slices.Contains(sum, away) {
			continue
		}
		if leak, _ := Exposed([][]int{upTo(2 * k), cells[0], sum}, k); leak == nil {
			t.Errorf("a sum over %v is safe", sum)
		}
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

// Hospitals leave for good, a few at a time, among outages that split cells and make patches. Sizes are very uneven.
func TestNoHistoryOfADwindlingPanelExposesAHospital(t *testing.T) {
	const k = 5
	random, rescued := rand.New(rand.NewPCG(804, 2)), 0
	for range 40 {
		n := 12 + random.IntN(19)
		rule, h, lost := Rule{K: k}, oneCell(n), []int(nil)
		for range n {
			rule.Records = append(rule.Records, uint64(50*math.Pow(30, random.Float64())))
		}
		cohorts := [][]int{upTo(n)}
		for round := range 14 {
			if round > 3 {
				lost = append(lost, random.Perm(n)[:random.IntN(3)]...)
				_, _, before := rule.Choose(h, allBut(lost...))
				h, _ = rule.PatchAhead(h, allBut(lost...))
				if _, _, after := rule.Choose(h, allBut(lost...)); before != nil && after == nil {
					rescued++
				}
			}
			reported := allBut(append(random.Perm(n)[:random.IntN(2)], lost...)...)
			for range 2 { // a patch needs an absence that lasts
				if cohort, next, _, err := rule.ChooseAndPatch(h, reported); err == nil {
					h, cohorts = next, append(cohorts, cohort)
				}
			}
		}
		if leak, err := Exposed(cohorts, k); leak != nil || err != nil || dominance.Find(cohorts, rule.Records) != nil {
			t.Fatalf("%v on %v: %v, %v, and %v hold over 75%%", cohorts, rule.Records, leak, err, dominance.Find(cohorts, rule.Records))
		}
	}
	t.Logf("%d panels that had no cohort got one", rescued)
	if rescued == 0 {
		t.Fail()
	}
}
