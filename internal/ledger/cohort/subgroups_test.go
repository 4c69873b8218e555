package cohort

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/dominance"
)

// withSubgroups gives each hospital a share of the first of two subgroups, and ranges as wide as the widest that hospitals state.
func withSubgroups(records []uint64, percent func() uint64) Rule {
	r := Rule{K: 5, Records: records, Subgroups: make([][]Range, 2)}
	for _, n := range records {
		first := max(n*percent()/100, 1)
		for i, size := range []uint64{first, n - first} {
			r.Subgroups[i] = append(r.Subgroups[i], Range{size - size/9, size + size/8})
		}
	}
	return r
}

func TestChurnExposesNoSubgroup(t *testing.T) {
	patches := 0
	for seed := range uint64(8) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := withSubgroups(slices.Repeat([]uint64{1000}, 20+random.IntN(15)), func() uint64 { return []uint64{1, 20, 30, 40, 95}[random.IntN(5)] })
		h := History{Cells: [][]int{r.NewCell(upTo(len(r.Records)), true)}}
		for range 8 {
			reported := allBut(random.Perm(len(r.Records))[:1+random.IntN(4)]...)
			for range 2 {
				_, h, _, _ = r.ChooseAndPatch(h, reported)
			}
		}
		patches += len(h.Patches)
		for _, ranges := range r.Subgroups {
			for victim := range ranges {
				sizes := make([]uint64, len(ranges))
				for i := range ranges {
					sizes[i] = ranges[i].Least
				}
				sizes[victim] = ranges[victim].Most
				if slices.Contains(dominance.Find(slices.Concat(h.Cells, h.Patches), sizes), victim) {
					t.Fatalf("seed %d: with sizes %v, %d holds over 75%% of a combination of %v", seed, sizes, victim, h)
				}
			}
		}
	}
	if patches < 4 {
		t.Errorf("only %d patches were made", patches)
	}
}

// Subgroups that hospitals have in much the same proportions must cost an absence little.
func TestOrdinarySubgroupsLeaveRoomToSplit(t *testing.T) {
	for _, n := range []int{12, 40, 1000} {
		random := rand.New(rand.NewPCG(1, 0))
		r := withSubgroups(zipf(n), func() uint64 { return 40 + random.Uint64N(20) })
		if cell := r.NewCell(upTo(n), true); len(cell) != n {
			t.Fatalf("the first cell has %d of %d hospitals", len(cell), n)
		}
		for absent := range 12 {
			plain, _, _ := Rule{K: r.K, Records: r.Records}.Choose(oneCell(n), allBut(absent))
			cohort, _, err := r.Choose(oneCell(n), allBut(absent))
			if err != nil || 100*r.recordsOf(cohort) < 85*r.recordsOf(plain) {
				t.Errorf("%d hospitals without %d: %d records, against %d without subgroups: %v", n, absent, r.recordsOf(cohort), r.recordsOf(plain), err)
			}
		}
	}
}

// withSpecialists has n hospitals, largest first. Each has about ten records of each subgroup, but for those whose sizes are given.
func withSpecialists(n int, subgroups ...map[int]uint64) Rule {
	r := Rule{K: 5}
	for h := range uint64(n) {
		r.Records = append(r.Records, 3000-10*h)
	}
	for _, sizes := range subgroups {
		ranges := slices.Repeat([]Range{{5, 15}}, n)
		for h, size := range sizes {
			ranges[h] = Range{size * 9 / 10, size * 11 / 10}
		}
		r.Subgroups = append(r.Subgroups, ranges)
	}
	return r
}

func checkThatNobodyIsNeededOrLeftOut(t *testing.T, r Rule) {
	t.Helper()
	cell := r.NewCell(upTo(len(r.Records)), true)
	if len(cell) != len(r.Records) {
		t.Errorf("the first cell is %v", cell)
	}
	for _, absent := range cell {
		cohort, next, err := r.Choose(History{Cells: [][]int{cell}}, allBut(absent))
		if err != nil || slices.Contains(cohort, absent) || slices.ContainsFunc(next.Cells, func(cell []int) bool { return !r.CanForm(cell) }) {
			t.Errorf("without %d, the cohort is %v and the cells are %v: %v", absent, cohort, next.Cells, err)
		}
	}
}

// The three must stay on one side. The search for a split goes by whole sets of records, and runs out of steps before it finds that.
func TestThreeSpecialistsAreAllScoredAndNoneCanStallTheRest(t *testing.T) {
	for _, sizes := range [][3]uint64{{1000, 1000, 1100}, {1100, 1000, 1000}, {1000, 1100, 1000}, {500, 500, 1100}} {
		for _, between := range []int{1, 6, 16} {
			checkThatNobodyIsNeededOrLeftOut(t, withSpecialists(20, map[int]uint64{0: sizes[0], between: sizes[1], 19: sizes[2]}))
		}
	}
}

// Without hospital 5, the second try runs out of steps too.
func TestTheSplitThatAdmittedACellServesAnyAbsence(t *testing.T) {
	checkThatNobodyIsNeededOrLeftOut(t, withSpecialists(30, map[int]uint64{5: 600, 7: 500, 24: 500}, map[int]uint64{2: 500, 17: 1000, 27: 600}))
}
