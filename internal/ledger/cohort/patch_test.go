package cohort

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/ledger/dominance"
)

// This adds panels of over 40 hospitals, which are off because they are slow. Set it after a change to patches or to the audit's search. The gain
// was not measured. See journal/2027-01-04-cohort-rule.md.
var patchRuns = flag.Int("patch-runs", 0, "histories to make for each shape of panel; 0 makes one, for the quick shapes")

// outages returns what comes of many outages, each of two seals.
func outages(r Rule, absent, count int, seed uint64) (h History, cohorts [][]int) {
	h = oneCell(len(r.Records))
	random := rand.New(rand.NewPCG(seed, 0))
	for range count {
		reported := allBut(random.Perm(len(r.Records))[:absent]...)
		for range 2 {
			cohort, next, _, _ := r.ChooseAndPatch(h, reported)
			h, cohorts = next, append(cohorts, cohort)
		}
	}
	return h, cohorts
}

func TestAPatchNeedsALastingAbsenceAndIsUsedAgain(t *testing.T) {
	r := Rule{K: 5, Records: slices.Repeat([]uint64{100}, 25)}
	h := History{Cells: slices.Collect(slices.Chunk(upTo(25), 5))}
	for i, step := range []struct {
		absent           []int
		covered, patches int
	}{
		{[]int{0, 5, 10, 15}, 5, 0},
		{[]int{0, 5, 10, 15}, 20, 1},
		{nil, 25, 1},
		{[]int{5, 15}, 20, 1},
		{[]int{0, 1}, 20, 1},
		{[]int{0, 1}, 20, 1}, // a patch would win nothing
	} {
		cohort, next, _, err := r.ChooseAndPatch(h, allBut(step.absent...))
		h = next
		if len(cohort) != step.covered || len(h.Patches) != step.patches {
			t.Fatalf("step %d: cohort %v, patches %v, error %v", i, cohort, h.Patches, err)
		}
	}
}

func TestUnsafePatchesAreRefused(t *testing.T) {
	cells := slices.Collect(slices.Chunk(upTo(30), 5))
	others := slices.Concat(slices.Repeat([]uint64{100}, 4), slices.Repeat([]uint64{50}, 25))
	for _, c := range []struct {
		name          string
		first         uint64 // the records of hospital 0
		patches       [][]int
		spread, share bool // whether each test passes
	}{
		{"one from each of five cells", 100, [][]int{{0, 5, 10, 15, 20}}, true, true},
		{"four hospitals", 100, [][]int{{0, 5, 10, 15}}, false, true},
		{"less a cell, it is two hospitals", 100, [][]int{{0, 1, 2, 3, 5}}, false, false},
		{"two differ by four", 100, [][]int{{0, 5, 10, 15, 20}, {0, 5, 10, 16, 21}}, false, true},
		{"two less a third are one hospital", 100, [][]int{{0, 5, 10, 15, 20}, {1, 6, 11, 16, 21}, {0, 5, 10, 15, 20, 1, 6, 11, 16, 21, 25}}, false, false},
		{"three add up to one hospital's parity", 100, [][]int{{0, 5, 10, 1, 6, 11}, {1, 6, 11, 15, 20, 16}, {15, 20, 16, 0, 5, 10, 25}}, false, true},
		{"five, of which one holds 83%", 1000, [][]int{{0, 5, 10, 15, 20}}, true, false},
		{"a cell less the patch is five, of which one holds 80%", 1000, [][]int{{2, 3, 4, 5, 10, 15}}, true, false},
		{"the same twice", 100, [][]int{{0, 5, 10, 15, 20}, {0, 5, 10, 15, 20}}, false, false},
	} {
		r := Rule{K: 5, Records: slices.Concat([]uint64{c.first}, others)}
		var patches []set
		spread := true
		for _, patch := range c.patches {
			patches = append(patches, r.mark(patch))
			spread = spread && lackOfSpread(r.K, cells, patches) == 0
		}
		if excess, _ := r.excessShare(cells, patches); spread != c.spread || (excess == 0) != c.share {
			t.Errorf("%s: spread %v, excess share %v", c.name, spread, excess)
		}
	}
}

// Later seals must leave the cells and patches as safe as they were when each patch was admitted.
func TestEveryHistoryPassesBothTests(t *testing.T) {
	r := Rule{K: 5, Records: zipf(40)}
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		h := oneCell(40)
		for range 12 {
			reported := allBut(random.Perm(40)[:4]...)
			for range 2 {
				_, h, _, _ = r.ChooseAndPatch(h, reported)
			}
			patched := r.mark(h.Patches...)
			cut := slices.DeleteFunc(slices.Clone(h.Cells), func(cell []int) bool { return !patched.meets(cell) })
			var patches []set
			for _, patch := range h.Patches {
				patches = append(patches, r.mark(patch))
				if lackOfSpread(r.K, cut, patches) > 0 {
					t.Fatalf("seed %d: %v has too little spread", seed, h)
				}
			}
			if excess, _ := r.excessShare(cut, patches); excess > 0 {
				t.Fatalf("seed %d: %v has a share in excess", seed, h)
			}
		}
	}
}

// The second patch that each of these outages invites is safe on the cells that it cuts. Together
// with the first it would give a hospital in another cell over 75%.
func TestAPatchIsCheckedOnTheCellsOfOlderPatches(t *testing.T) {
	for _, c := range []struct {
		Rule
		outages [][]int
	}{
		{
			Rule{K: 5, Records: []uint64{20, 1, 3, 7, 1, 13, 32, 90, 229, 319, 11, 33, 67, 1, 1, 10, 12, 39, 1, 6, 2, 4, 25, 30, 2, 33, 11, 87, 280, 352}},
			[][]int{{24}, {28}, {2, 14, 16, 19, 26, 28}, {0, 12, 14, 23, 28}, {12, 23}},
		},
		{
			Rule{K: 3, Records: []uint64{1, 1000, 1, 100, 1, 300, 300, 1000, 100, 1000, 100, 1000, 100, 300, 1, 1000, 400, 1, 300, 1, 1}},
			[][]int{{7, 8, 20}, {5, 19}, {0, 16, 19}, {11, 13, 16, 19}, {2, 4, 5}},
		},
	} {
		h := oneCell(len(c.Records))
		if c.K == 3 {
			h = oneCell(18) // the rest never join
		}
		cohorts := [][]int{h.Cells[0]}
		for _, absent := range c.outages {
			for range 2 {
				cohort, next, _, _ := c.ChooseAndPatch(h, allBut(absent...))
				h, cohorts = next, append(cohorts, cohort)
			}
		}
		if found := dominance.Find(cohorts, c.Records); found != nil || len(h.Patches) == 0 {
			t.Errorf("with patches %v, %v hold over 75%% of a combination of decrypted sums", h.Patches, found)
		}
	}
}

func TestASearchThatWasPutOffIsMadeOnce(t *testing.T) {
	r, reported := Rule{K: 5, Records: slices.Repeat([]uint64{100}, 25)}, allBut(0, 5, 10, 15)
	h := History{Cells: slices.Collect(slices.Chunk(upTo(25), 5))}
	for range 3 {
		_, h, _ = r.Choose(h, reported)
	}
	_, patched, work, _ := r.ChooseAndPatch(h, reported)
	_, _, again, _ := r.ChooseAndPatch(patched, reported)
	if len(h.Patches) != 0 || len(patched.Patches) != 1 || work == 0 || again != 0 {
		t.Errorf("patches %v and then %v, for work %d and then %d", h.Patches, patched.Patches, work, again)
	}
}

func TestACutCellIsNotSplit(t *testing.T) {
	r := Rule{K: 5, Records: slices.Repeat([]uint64{100}, 20)}
	h := History{Cells: [][]int{upTo(10), upTo(20)[10:]}, Patches: [][]int{{0, 1, 2, 10, 11}}}
	// Leaving out 0 and 3 to 6 alone would be a fair split, but of a cell that the patch relies on.
	if cohort, next, _, _ := r.ChooseAndPatch(h, allBut(0, 3)); len(cohort) != 10 || len(next.Cells) != 2 {
		t.Errorf("cohort %v, cells %v", cohort, next.Cells)
	}
}

// Whatever passes the two tests must survive every combination with small coefficients.
func TestPatchesAgainstEveryCombination(t *testing.T) {
	cells := [][]int{{0, 1, 2, 3}, {4, 5, 6, 7}, {8, 9, 10, 11}}
	rapid.Check(t, func(t *rapid.T) {
		r := Rule{K: rapid.IntRange(2, 4).Draw(t, "k"), Records: rapid.SliceOfN(rapid.Uint64Range(1, 20), 12, 12).Draw(t, "records")}
		lists := rapid.SliceOfN(rapid.SliceOfNDistinct(rapid.IntRange(0, 11), 3, 6, rapid.ID), 1, 2).Draw(t, "patches")
		var patches []set
		spread := true
		for _, list := range lists {
			patches = append(patches, r.mark(list))
			spread = spread && lackOfSpread(r.K, cells, patches) == 0
		}
		excess, _ := r.excessShare(cells, patches)
		blocks := slices.Concat(cells, lists)
		for code := range int(math.Pow(5, float64(len(blocks)))) {
			var v [12]int
			for _, block := range blocks {
				for _, h := range block {
					v[h] += code%5 - 2
				}
				code /= 5
			}
			for _, modulus := range []int{2, 3, 5, math.MaxInt} {
				covered := 0
				for _, x := range v {
					covered += min(max(x, -x)%modulus, 1)
				}
				if spread && covered > 0 && covered < r.K {
					t.Fatalf("%v covers %d modulo %d", v, covered, modulus)
				}
			}
			var total, largest uint64
			for h, x := range v {
				weighted := r.Records[h] * uint64(max(x, -x))
				total, largest = total+weighted, max(largest, weighted)
			}
			if excess == 0 && 4*largest > 3*total {
				t.Fatalf("in %v one hospital holds %d of %d", v, largest, total)
			}
		}
	})
}

// An audit must be able to confirm the most tangled histories that the rule makes.
func TestExposedDecidesPatchedHistories(t *testing.T) {
	for _, c := range []struct{ hospitals, k, absent int }{{30, 3, 3}, {40, 5, 4}, {60, maxPatchK, 5}, {100, maxPatchK, 10}, {200, 20, 4}, {1000, 5, 50}} {
		if c.hospitals > 40 && c.k <= maxPatchK && *patchRuns == 0 {
			continue
		}
		for seed := range uint64(max(*patchRuns, 1)) {
			r := Rule{K: c.k, Records: zipf(c.hospitals)}
			h, cohorts := outages(r, c.absent, 20, seed)
			if leak, err := exposed(cohorts, r.K, maxLeakWork/4); leak != nil || err != nil {
				t.Errorf("%v, seed %d: leak %v, error %v", c, seed, leak, err)
			}
			if c.hospitals < 100 && len(h.Patches) < 5 || c.k > maxPatchK && len(h.Patches) > 0 {
				t.Errorf("%v, seed %d: %d patches", c, seed, len(h.Patches))
			}
		}
	}
}
