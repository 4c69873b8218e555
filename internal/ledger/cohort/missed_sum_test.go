package cohort

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/dominance"
)

// Each cell has lost a hospital. Two checkers that share no code with the rule say whether the sum over all the others is safe.
func TestAPanelWithASafeSumGetsACohort(t *testing.T) {
	for _, k := range []int{5, 6, 7} {
		random, safe, missed := rand.New(rand.NewPCG(16, 1)), 0, 0
		cells := slices.Collect(slices.Chunk(upTo(k*k), k))
		remains := func(hospital int) bool { return hospital%k != 0 }
		sums := append(slices.Clone(cells), slices.DeleteFunc(upTo(k*k), func(hospital int) bool { return !remains(hospital) }))
		if leak, err := Exposed(sums, k); leak != nil || err != nil {
			t.Fatal(leak, err)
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
	rule := Rule{K: 6, Records: []uint64{7, 34, 40, 13, 16, 14, 35, 52, 24, 41, 9, 11, 8, 8, 8, 7, 24}}
	history := History{
		Cells:   [][]int{{1, 3, 4, 5, 6, 7, 8, 9, 10, 11, 16}, {0, 2, 12, 13, 14, 15}},
		Patches: [][]int{{0, 2, 4, 10, 11, 15}, {0, 2, 3, 4, 5, 12}},
	}
	remains, safe := allBut(0, 2, 3, 4, 8, 16), []int{1, 5, 6, 7, 10, 12}
	sums := slices.Concat(history.Cells, history.Patches, [][]int{safe})
	if leak, err := Exposed(sums, rule.K); leak != nil || err != nil || dominance.Find(sums, rule.Records) != nil {
		t.Fatal("the sum is not safe")
	}
	history, _ = rule.PatchAhead(history, remains)
	if _, _, _, err := rule.ChooseAndPatch(history, remains); err != nil {
		t.Errorf("a sum over %v is safe, but: %v", safe, err)
	}
}

// Each cell has lost a hospital, but an old patch is whole. Its sum is known already, so another is safe.
func TestAnOldPatchCanBeACohort(t *testing.T) {
	rule, patch := Rule{K: 5, Records: slices.Repeat([]uint64{100}, 25)}, []int{0, 5, 10, 15, 20}
	remains := func(hospital int) bool { return slices.Contains(patch, hospital) }
	history, _ := rule.PatchAhead(History{Cells: slices.Collect(slices.Chunk(upTo(25), 5)), Patches: [][]int{patch}}, remains)
	if cohort, _, err := rule.Choose(history, remains); !slices.Equal(cohort, patch) {
		t.Error(cohort, err)
	}
}

// lastResorts has each cell lose a hospital or two, again and again, and returns the sums and how often there was none.
func lastResorts(k, cells, times int) (rule Rule, h History, sums [][]int, missed int) {
	random := rand.New(rand.NewPCG(uint64(k), uint64(cells)))
	rule, h = Rule{K: k}, History{Cells: slices.Collect(slices.Chunk(upTo(cells*k), k))}
	for range cells * k {
		rule.Records = append(rule.Records, 50+random.Uint64N(200))
	}
	sums = slices.Clone(h.Cells)
	for range times {
		var lost []int
		for _, cell := range h.Cells {
			lost = append(lost, cell[random.IntN(k)], cell[random.IntN(k)])
		}
		h, _ = rule.PatchAhead(h, allBut(lost...))
		if cohort, _, err := rule.Choose(h, allBut(lost...)); err == nil {
			sums = append(sums, cohort)
		} else {
			missed++
		}
	}
	return rule, h, sums, missed
}

func TestAnAuditConfirmsTheLastResortsOfAGreatK(t *testing.T) {
	for _, k := range []int{7, 12, maxFewPatchesK, 32, 60} {
		for _, cells := range []int{3, 8, 15} {
			rule, h, sums, _ := lastResorts(k, cells, fewPatches+1)
			leak, err := exposed(sums, k, maxLeakWork/20)
			if len(h.Patches) == 0 || leak != nil || err != nil || dominance.Find(sums, rule.Records) != nil {
				t.Errorf("%d cells of %d get %d patches: %v, %v", cells, k, len(h.Patches), leak, err)
			}
		}
	}
}

// Coefficients modulo a prime can all be tried. Three patches of zeros and ones fail in no modulus that none of these divides.
func TestTheExactTestAgreesWithEveryCombination(t *testing.T) {
	random, verdicts := rand.New(rand.NewPCG(16, 2)), map[bool]int{}
	for range 400 {
		rule := Rule{K: 2 + random.IntN(4), Records: make([]uint64, 14)}
		cells, patches := [][]int{upTo(14)[:6], upTo(14)[6:]}, []set(nil)
		for range 1 + random.IntN(3) {
			patches = append(patches, rule.mark(random.Perm(14)[:4+random.IntN(7)]))
		}
		blocks, want := append([]set{rule.mark(cells[0]), rule.mark(cells[1])}, patches...), true
		for _, prime := range []int{2, 3, 5, 7} {
			for code := range int(math.Pow(float64(prime), float64(len(blocks)))) {
				covered := 0
				for hospital := range rule.Records {
					sum, digits := 0, code
					for _, block := range blocks {
						if block[hospital] {
							sum += digits % prime
						}
						digits /= prime
					}
					covered += min(sum%prime, 1)
				}
				want = want && (covered == 0 || covered >= rule.K)
			}
		}
		if got, _, _ := coversEnough(rule.K, cells, patches, MaxPatchWork); got != want {
			t.Fatalf("with a K of %d, %v pass: %t", rule.K, patches, got)
		}
		verdicts[want]++
	}
	if min(verdicts[true], verdicts[false]) < 100 {
		t.Errorf("the verdicts are too alike: %v", verdicts)
	}
}
