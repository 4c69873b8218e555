package dominance

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// The worst combination of three sums cancels two hospitals, or all of a sum. Its coefficients are
// then minors of order two in a matrix of zeros and ones, so they are among −1, 0 and 1.
func TestFindAgainstEveryCombination(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		records := rapid.SliceOfN(rapid.Uint64Range(1, 30), 8, 8).Draw(t, "records")
		sums := rapid.SliceOfN(rapid.SliceOfNDistinct(rapid.IntRange(0, 7), 0, 8, rapid.ID), 0, 3).Draw(t, "sums")
		var want []int
		for code := range 27 {
			var v [8]int
			for _, sum := range sums {
				for _, h := range sum {
					v[h] += code%3 - 1
				}
				code /= 3
			}
			total := 0
			for h, x := range v {
				v[h] = int(records[h]) * max(x, -x)
				total += v[h]
			}
			if h := slices.IndexFunc(v[:], func(held int) bool { return 4*held > 3*total }); h >= 0 {
				want = append(want, h)
			}
		}
		slices.Sort(want)
		if got := FindForOutsiders(sums, records, records); !slices.Equal(got, slices.Compact(want)) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

// An observer is a hospital with no records, and a subgroup is tried with each hospital at its most.
func TestFindAgainstEachObserverInTurn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		least := rapid.SliceOfN(rapid.Uint64Range(0, 30), 9, 9).Draw(t, "least")
		most := slices.Clone(least)
		for h := range most {
			most[h] += rapid.Uint64Range(0, least[h]/2).Draw(t, "width")
		}
		sums := rapid.SliceOfN(rapid.SliceOfNDistinct(rapid.IntRange(0, 8), 4, 9, rapid.ID), 0, 4).Draw(t, "sums")
		var want []int
		for h := range least {
			for observer := range least {
				records := slices.Clone(least)
				records[observer], records[h] = 0, most[h]
				if slices.Contains(FindForOutsiders(sums, records, records), h) {
					want = append(want, h)
					break
				}
			}
		}
		if got := FindInRanges(sums, least, most); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestExactlyThreeQuartersIsAllowed(t *testing.T) {
	sums := [][]int{{0, 1, 2}}
	if at, over := Find(sums, []uint64{6, 2, 5}), Find(sums, []uint64{7, 2, 5}); at != nil || !slices.Equal(over, []int{0}) {
		t.Errorf("got %v and %v", at, over)
	}
}
