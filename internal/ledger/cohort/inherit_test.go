package cohort

import (
	"flag"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// churn returns the history and the cohorts after some absences, each of two seals.
func churn(t *rapid.T, r Rule, h History, absences int) (_ History, sums [][]int) {
	for range absences {
		present := allBut(rapid.SliceOfN(rapid.IntRange(0, len(r.Records)-1), 0, 2).Draw(t, "absent")...)
		for range 2 {
			var sum []int
			sum, h, _, _ = r.ChooseAndPatch(h, present)
			if sum != nil {
				sums = append(sums, sum)
			}
		}
	}
	return h, sums
}

// The history is made as if the hospitals were of one size, which keeps K and breaks the limit.
func TestSumsOnAnInheritedHistoryExposeNothingMore(t *testing.T) {
	if testing.Short() {
		t.Skip("draws thousands of panels")
	}
	// For a hundred panels that end, 56 go on, and it takes this many draws to tell that from 50.
	checks := flag.Lookup("rapid.checks").Value
	defer checks.Set(checks.String())
	if err := checks.Set("15000"); err != nil {
		t.Fatal(err)
	}
	var goneOn, ended int
	rapid.Check(t, func(t *rapid.T) {
		r := Rule{K: 5, Records: rapid.SliceOfN(rapid.OneOf(rapid.Uint64Range(20, 100), rapid.Uint64Range(20, 100), rapid.Uint64Range(20, 1000)), 10, 30).Draw(t, "records")}
		if rapid.Bool().Draw(t, "has a subgroup") {
			r.Subgroups = [][]Range{drawSubgroup(t, r.Records)}
		}
		history, old := churn(t, Rule{K: 5, Records: slices.Repeat([]uint64{1}, len(r.Records))}, oneCell(len(r.Records)), 3)
		measures := measuresOf(r, old)
		if r.Keeps(history, measures) {
			return
		}
		in := r.Inherit(history, measures)
		if isExcluded := r.mark(in.Excluded); !r.Keeps(in.History, measures) || len(isExcluded.outside(in.Exposed)) > 0 || isExcluded.meets(slices.Concat(in.Cells...)) {
			t.Fatalf("%v became %v", history, in)
		}
		if len(in.Cells) == 0 {
			ended++
			return
		}
		goneOn++
		_, later := churn(t, r, in.History, 3)
		if leak, err := Exposed(slices.Concat(old, later), r.K); leak != nil || err != nil {
			t.Fatalf("leak %v, error %v", leak, err)
		}
		for _, m := range measures {
			if before, after := m.exposedBy(old...), m.exposedBy(slices.Concat(old, later)...); !slices.Equal(before, after) {
				t.Fatalf("%v were exposed, and now %v are", before, after)
			}
			for _, sum := range old {
				if exposed := m.exposedBy(append(slices.Clone(later), sum)...); exposed != nil && (m.hides(sum) || r.mark(later...).meets(sum)) {
					t.Fatalf("a model that was scored on %v now exposes %v", sum, exposed)
				}
			}
		}
	})
	if goneOn < ended/2 {
		t.Errorf("only %d panels went on, and %d ended", goneOn, ended)
	}
}

func TestAWeakCellThatNoSumHasSetApartExcludesNobody(t *testing.T) {
	r, everyone := Rule{K: 5, Records: []uint64{900, 900, 10, 10, 10, 200, 200, 200, 200, 200}}, upTo(10)
	history := History{Cells: [][]int{everyone[:5], everyone[5:]}}
	if in := r.Inherit(history, measuresOf(r, [][]int{everyone})); len(in.Excluded) > 0 || len(in.Cells) != 1 || len(in.Cells[0]) != 10 {
		t.Errorf("after a sum over all, it gives %v", in)
	}
	if in := r.Inherit(history, measuresOf(r, [][]int{everyone, everyone[5:]})); len(in.Cells) > 0 || !slices.Equal(in.Exposed, []int{0, 1}) {
		t.Errorf("once the cell has been left out, it gives %v", in)
	}
}

// The first hospital has 77% of what the second sees of a sum over all. Beside a new sum over the last five, it would have nearly all.
func TestNoLaterSumSharpensAnOldOneThatWasOverTheLimit(t *testing.T) {
	r, everyone := Rule{K: 5, Records: []uint64{10_000, 10_000, 10, 10, 10, 600, 600, 600, 600, 600}}, upTo(10)
	history := History{Cells: [][]int{everyone[:5], everyone[5:]}}
	if in := r.Inherit(history, measuresOf(r, [][]int{everyone, everyone[:5]})); len(in.Cells) > 0 {
		t.Errorf("sums go on over %v", in.Cells)
	}
}

// The first hospital has 77% of what the second sees of the first sum. A new sum over the third cell would give the second from the other old sum, and then nearly all of it.
func TestNoLaterSumSharpensWhatTwoOldOnesShow(t *testing.T) {
	r, everyone := Rule{K: 5, Records: slices.Concat([]uint64{10_000, 10_000, 10, 10, 10}, slices.Repeat([]uint64{600}, 15))}, upTo(20)
	history := History{Cells: [][]int{everyone[:5], everyone[5:10], everyone[10:15], everyone[15:]}}
	in := r.Inherit(history, measuresOf(r, [][]int{everyone[:10], everyone[5:15], everyone[15:]}))
	if !slices.Equal(in.Excluded, everyone[:15]) || len(in.Cells) != 1 {
		t.Errorf("%v are excluded, and sums go on over %v", in.Excluded, in.Cells)
	}
}
