package counts

import (
	"errors"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/rowproof/rowprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallytest"
)

func twoSubgroups(first, second int) []int {
	return append(make([]int, first), slices.Repeat([]int{2}, second)...)
}

// Whatever is stated, and with the number of records known, at least two sizes of a subgroup could have led to it.
func TestNoStatedSizeIsAnExactCount(t *testing.T) {
	for _, least := range []int{1, 5, 7} {
		l := Layout{Tables: label(2, 0), Groupings: []int{2}, LeastInSubgroup: uint64(least)}
		for records := 2*least + 1; records < 100; records++ {
			causes := map[[2]uint64][]int{}
			for first := least; first <= records-least; first++ {
				kinds := twoSubgroups(first, records-first)
				// The least and the greatest draws round down and up. 8·9·10·11·12 is a multiple of every step here.
				for way := range 4 {
					l.Stated = must(l.RoundSubgroups(kinds, func(subgroup int) uint64 { return uint64(way>>subgroup&1) * (8*9*10*11*12 - 1) }))
					if _, err := l.EnrolmentCounts(kinds); err != nil {
						t.Fatalf("%d of %d records are stated as %v: %v", first, records, l.Stated, err)
					}
					causes[[2]uint64(l.Stated)] = append(causes[[2]uint64(l.Stated)], first)
				}
			}
			for stated, sizes := range causes {
				if len(slices.Compact(sizes)) < 2 {
					t.Errorf("%v of %d records, with a least of %d, can only mean %d", stated, records, least, sizes[0])
				}
			}
		}
	}
}

func TestAStatedSizeIsProved(t *testing.T) {
	key := tallytest.New(4, 3).Key
	plain := Layout{Tables: label(2, 0), Groupings: []int{2}, LeastInSubgroup: 5}
	l := plain
	l.Stated = []uint64{32, 32}
	statement := must(l.EnrolmentStatement([]byte("enrolment"), 63))
	for first, fits := range map[int]bool{23: false, 24: false, 25: true, 38: true, 39: false, 40: false} {
		counts := must(plain.EnrolmentCounts(twoSubgroups(first, 63-first)))
		counts[len(counts)-2], counts[len(counts)-1] = uint64(first-25), uint64(63-first-25)
		if _, err := tallyprover.Enrol(key, statement, counts, [32]byte{1}); fits == errors.Is(err, rowprover.ErrWitness) {
			t.Errorf("%d of 63 records, stated as 32: %v", first, err)
		}
	}
	// Three subgroups leave room for one to be too large, while none is too small.
	l.Groupings, l.Stated = []int{3}, []uint64{32, 32, 32}
	for first, fits := range map[uint64]bool{39: true, 40: false} {
		counts := []uint64{first + 60, 0, first, 0, 30, 0, 30, 0, first - 25, 5, 5}
		if _, err := tallyprover.Enrol(key, must(l.EnrolmentStatement([]byte("enrolment"), first+60)), counts, [32]byte{1}); fits != (err == nil) {
			t.Errorf("%d records, stated as 32: %v", first, err)
		}
	}
}

// Each grouping by itself leaves room here. Together, their lower bounds can add up to the records.
func TestGroupingsThatOverlapGiveNoExactCount(t *testing.T) {
	for name, c := range map[string]struct {
		groupings []int
		strata    map[int]int
		exact     func(stated []uint64) bool
	}{
		"one grouping under two names": {[]int{2, 2}, map[int]int{0b00: 17, 0b11: 25}, func(s []uint64) bool { return max(s[0], s[2]) == 24 && max(s[1], s[3]) == 32 }},
		"a column for each of three":   {[]int{2, 2, 2}, map[int]int{0b011: 17, 0b101: 17, 0b110: 17}, func(s []uint64) bool { return min(s[0], s[2], s[4]) == 24 }},
	} {
		l := Layout{Tables: label(2, 0), Groupings: c.groupings, LeastInSubgroup: 5}
		var kinds []int
		for stratum, n := range c.strata {
			kinds = append(kinds, slices.Repeat([]int{2 * stratum}, n)...)
		}
		for way := range 1 << l.Subgroups() {
			if stated := must(l.RoundSubgroups(kinds, func(subgroup int) uint64 { return uint64(way>>subgroup&1) * 7 })); c.exact(stated) {
				t.Errorf("%s: %v of %d records leaves only the true sizes", name, stated, len(kinds))
				break
			}
		}
	}
}
