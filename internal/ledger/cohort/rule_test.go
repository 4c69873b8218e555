package cohort

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/ledger/dominance"
)

func upTo(n int) []int {
	all := make([]int, n)
	for i := range all {
		all[i] = i
	}
	return all
}

func allBut(absent ...int) func(int) bool {
	return func(h int) bool { return !slices.Contains(absent, h) }
}

// zipf shares two million records among n hospitals, the largest first.
func zipf(n int) []uint64 {
	var harmonic float64
	for i := range n {
		harmonic += 1 / float64(i+1)
	}
	records := make([]uint64, n)
	for i := range records {
		records[i] = uint64(2e6 / harmonic / float64(i+1))
	}
	return records
}

func oneCell(n int) History { return History{Cells: [][]int{upTo(n)}} }

// fair states the condition on a cell plainly.
func fair(r Rule, cell []int) bool {
	return len(cell) >= r.K && !slices.ContainsFunc(cell, func(h int) bool { return 100*r.Records[h] > 75*seenWith(r, h, cell) })
}

// seenWith returns a cell's records, less those of its largest hospital other than h.
func seenWith(r Rule, h int, cell []int) uint64 {
	var observer uint64
	for _, other := range r.without(slices.Clone(cell), []int{h}) {
		observer = max(observer, r.Records[other])
	}
	return r.recordsOf(cell) - observer
}

var sizes = rapid.OneOf(rapid.Uint64Range(1, 12), rapid.Uint64Range(1, 300), rapid.Uint64Range(1, 1e6))

func TestChoose(t *testing.T) {
	even := slices.Repeat([]uint64{100}, 12)
	for _, c := range []struct {
		name    string
		records []uint64
		cells   [][]int
		absent  []int
		want    []int
		why     string
	}{
		{"all report", even, [][]int{upTo(12)}, nil, upTo(12), ""},
		{"four report", even, [][]int{upTo(5)}, []int{4}, nil, "4 of 5 hospitals"},
		{"a cell below K is never decrypted", even, [][]int{upTo(4)}, nil, nil, "4 of 5 hospitals"},
		{"no cells", even, nil, nil, nil, "0 of 5 hospitals"},
		{"too few to split", even, [][]int{upTo(9)}, []int{8}, nil, "the other 1 would expose"},
		{"one absent takes four along", even, [][]int{upTo(12)}, []int{11}, upTo(7), ""},
		{"a cell of K goes out whole", even, [][]int{{7, 8, 9, 10, 11}, upTo(7)}, []int{9}, upTo(7), ""},
		{"the absent one holds exactly 75%", []uint64{1, 1, 1, 1, 1, 1, 1, 1, 1, 9}, [][]int{upTo(10)}, []int{9}, upTo(5), ""},
		{"the absent one holds more", []uint64{1, 1, 1, 1, 1, 1, 1, 1, 1, 10}, [][]int{upTo(10)}, []int{9}, nil, "would expose"},
		{"a present one holds more", []uint64{10, 1, 1, 1, 1, 1, 1, 1, 1, 1}, [][]int{upTo(10)}, []int{9}, nil, "would expose"},
	} {
		got, _, err := Rule{K: 5, Records: c.records}.Choose(History{Cells: c.cells}, allBut(c.absent...))
		if !slices.Equal(got, c.want) || (err == nil) != (c.why == "") || err != nil && !strings.Contains(err.Error(), c.why) {
			t.Errorf("%s: got %v, %v", c.name, got, err)
		}
	}
}

func TestCanForm(t *testing.T) {
	r := Rule{K: 3, Records: []uint64{1, 1, 3, 4}}
	if !r.CanForm([]int{0, 1, 2}) {
		t.Error("refused exactly 75%")
	}
	for _, latecomers := range [][]int{nil, {0, 1}, {0, 1, 3}, {0, 1, 1}, {0, 1, 4}, {0, 1, -1}} {
		if r.CanForm(latecomers) {
			t.Errorf("accepted %v", latecomers)
		}
	}
}

func TestSplitAgainstBruteForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := Rule{K: rapid.IntRange(1, 5).Draw(t, "k"), Records: rapid.SliceOfN(sizes, 6, 11).Draw(t, "records")}
		all := upTo(len(r.Records))
		// The most records kept when one hospital is absent, by any split and by one that leaves room.
		best, bestRoomy := make([]uint64, len(all)), make([]uint64, len(all))
		crowded := func(h int, cell []int) bool { return 7*r.Records[h] > 5*seenWith(r, h, cell) }
		for set := range 1 << len(all) {
			var sides [2][]int
			for _, h := range all {
				sides[set>>h&1] = append(sides[set>>h&1], h)
			}
			if fair(r, sides[0]) && fair(r, sides[1]) {
				roomy := !slices.ContainsFunc(all, func(h int) bool { return crowded(h, sides[set>>h&1]) })
				for _, h := range sides[0] {
					best[h] = max(best[h], r.recordsOf(sides[1]))
					if roomy {
						bestRoomy[h] = max(bestRoomy[h], r.recordsOf(sides[1]))
					}
				}
			}
		}
		for _, absent := range all {
			want := cmp.Or(bestRoomy[absent], best[absent])
			if got, _, err := r.Choose(oneCell(len(all)), allBut(absent)); r.recordsOf(got) != want {
				t.Fatalf("without %d: %v (%v) has %d records, want %d", absent, got, err, r.recordsOf(got), want)
			}
		}
	})
}

// The bounded search must not give up on a large cell.
func TestLargeCellSplitsNearTheBound(t *testing.T) {
	for _, n := range []int{40, 1000} {
		r := Rule{K: 5, Records: zipf(n)}
		for absent := range 10 {
			_, h, err := r.Choose(oneCell(n), allBut(absent))
			cells := h.Cells
			if err != nil || !fair(r, cells[0]) || !fair(r, cells[1]) {
				t.Fatalf("%d hospitals without %d: %v, %v", n, absent, cells, err)
			}
			// The smallest hospitals go with it, until those beside the largest of them cover it.
			bound, fillers := r.Records[absent], 0
			for ; fillers < 4 || 5*(bound-r.Records[absent]-r.Records[n-fillers]) < 2*r.Records[absent]; fillers++ {
				bound += r.Records[n-1-fillers]
			}
			if fillers > maxFillers { // fewer then go with it, for up to a tenth more records
				bound += bound / 10
			}
			if out := r.recordsOf(cells[1]); out > bound {
				t.Errorf("%d hospitals without %d: %d records out, against a bound of %d", n, absent, out, bound)
			}
		}
	}
}

// Any hospital that goes with a large one takes that one out of every sum from which it is absent itself.
func TestAWidePanelSplitsALargeHospitalOffWithFewOthers(t *testing.T) {
	r := Rule{K: 5, Records: zipf(250)}
	for absent := range 20 {
		least, smallest := r.Records[absent], 0
		for ; smallest < 4 || 5*(least-r.Records[absent]-r.Records[250-smallest]) < 2*r.Records[absent]; smallest++ {
			least += r.Records[249-smallest]
		}
		_, h, err := r.Choose(oneCell(250), allBut(absent))
		if err != nil || !fair(r, h.Cells[0]) || !fair(r, h.Cells[1]) {
			t.Fatalf("without %d: %v, %v", absent, h.Cells, err)
		}
		if out := h.Cells[1]; len(out)-1 > max(smallest*2/3, 4) || r.recordsOf(out) > least+least/10 {
			t.Errorf("%d goes with %d others and %d records, where the %d smallest would make %d", absent, len(out)-1, r.recordsOf(out), smallest, least)
		}
	}
}

func TestChurnExposesNobody(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := Rule{K: rapid.IntRange(2, 5).Draw(t, "k"), Records: rapid.SliceOfN(sizes, 15, 40).Draw(t, "records")}
		var h History
		var cohorts [][]int
		var waiting []int
		enrolled := 0
		for range 20 {
			joining := rapid.IntRange(0, len(r.Records)-enrolled).Draw(t, "joining")
			waiting, enrolled = append(waiting, upTo(enrolled + joining)[enrolled:]...), enrolled+joining
			if r.CanForm(waiting) {
				h.Cells, waiting = append(h.Cells, waiting), nil
			}
			celled := upTo(enrolled - len(waiting))

			reported := allBut(rapid.SliceOfN(rapid.IntRange(0, len(r.Records)-1), 0, 6).Draw(t, "absent")...)
			for range rapid.IntRange(1, 3).Draw(t, "seals") {
				before := fmt.Sprint(h)
				cohort, next, _, err := r.ChooseAndPatch(h, reported)
				if fmt.Sprint(h) != before {
					t.Fatalf("the argument %s became %v", before, h)
				}
				if (err == nil) != (len(cohort) >= r.K) || slices.ContainsFunc(cohort, func(h int) bool { return !reported(h) }) {
					t.Fatalf("cohort %v, error %v", cohort, err)
				}
				if got := slices.Sorted(slices.Values(slices.Concat(next.Cells...))); !slices.Equal(got, celled) {
					t.Fatalf("cells %v became %v", h.Cells, next.Cells)
				}
				var complete []int
				for _, cell := range next.Cells {
					if !fair(r, cell) {
						t.Fatalf("cell %v", cell)
					}
					if !slices.ContainsFunc(cell, func(h int) bool { return !reported(h) }) {
						complete = append(complete, cell...)
					}
				}
				if r.recordsOf(cohort) < r.recordsOf(complete) {
					t.Fatalf("cohort %v, where whole cells give %v", cohort, complete)
				}
				h, cohorts = next, append(cohorts, cohort)
			}
			if cohort, _, _ := r.Choose(h, allBut()); !slices.Equal(cohort, celled) {
				t.Fatalf("with everyone there, the cohort is %v", cohort)
			}
		}
		if leak, err := Exposed(cohorts, r.K); leak != nil || err != nil {
			t.Fatalf("leak %v, error %v", leak, err)
		}
		if found := dominance.Find(slices.Concat(h.Cells, h.Patches), r.Records); found != nil {
			t.Fatalf("%v hold over 75%% of a combination of %v", found, h)
		}
	})
}
