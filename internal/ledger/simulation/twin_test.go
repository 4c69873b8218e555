package simulation

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/cohort"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// A twin is the rule against subtraction as docs/reference/rules.md words it, by brute force. It shares no code with package cohort,
// so a cohort that is too small shows even when that package is what made it so. It holds each seat's records.
type twin []uint64

// seats has a bit for each seat.
type seats uint64

func seatsOf(list []int) (s seats) {
	for _, seat := range list {
		s |= 1 << seat
	}
	return s
}

func (t twin) weigh(s seats) (total, largest, second uint64) {
	for ; s != 0; s &= s - 1 {
		records := t[bits.TrailingZeros64(uint64(s))]
		total, largest, second = total+records, max(largest, records), max(second, min(largest, records))
	}
	return total, largest, second
}

func (t twin) records(s seats) uint64 {
	total, _, _ := t.weigh(s)
	return total
}

// hides reports whether s has K seats, of which none holds more than so many parts of the records that another's leave.
func (t twin) hides(s seats, parts, of uint64) bool {
	total, largest, second := t.weigh(s)
	return bits.OnesCount64(uint64(s)) >= form.MinHospitals && of*largest <= parts*(total-second)
}

// covers returns the most records that a cohort without the absent can hold, with no new patch.
func (t twin) covers(h cohort.History, absent seats) (most uint64) {
	everyone, cut := seatsOf(slices.Concat(h.Cells...)), seatsOf(slices.Concat(h.Patches...))
	var parts []seats
	for _, list := range h.Cells {
		cell := seatsOf(list)
		if cell&absent != 0 && cell&cut == 0 {
			cell = t.cheapestPart(cell, cell&absent)
		}
		parts = append(parts, cell)
	}
	for chosen := range 1 << len(h.Patches) {
		var out, twice seats
		leaveOut := func(s seats) { out, twice = out|s, twice|out&s }
		for i, patch := range h.Patches {
			if chosen>>i&1 == 1 {
				leaveOut(seatsOf(patch))
			}
		}
		for _, part := range parts {
			if part&absent&^out != 0 {
				leaveOut(part)
			}
		}
		// The sums over two sets, less that over their union, would expose the seats that they share.
		if twice == 0 {
			most = max(most, t.records(everyone&^out))
		}
	}
	return most
}

// cheapestPart returns the part of a cell that must leave with the absent. A split that keeps to 5/7 is preferred.
func (t twin) cheapestPart(cell, absent seats) seats {
	for _, limit := range [][2]uint64{{5, 7}, {3, 4}} {
		best := cell
		for kept := cell &^ absent; kept != 0; kept = (kept - 1) & cell &^ absent {
			if out := cell &^ kept; t.hides(kept, limit[0], limit[1]) && t.hides(out, limit[0], limit[1]) && t.records(out) < t.records(best) {
				best = out
			}
		}
		if best != cell {
			return best
		}
	}
	return cell
}

// Schedules seldom come to this. Without the patch and the second cell there would be 12 hospitals, but those two overlap.
func TestNeitherTheRuleNorItsTwinLeavesOutSetsThatOverlap(t *testing.T) {
	records := slices.Repeat([]uint64{10}, 20)
	history := cohort.History{
		Cells:   [][]int{{0, 1, 2, 3, 4}, {5, 6, 7, 8, 9}, {10, 11, 12, 13, 14}, {15, 16, 17, 18, 19}},
		Patches: [][]int{{0, 1, 5, 6, 10}},
	}
	absent := []int{0, 7}
	if most := twin(records).covers(history, seatsOf(absent)); most != 100 {
		t.Errorf("the twin covers %d records", most)
	}
	chosen, _, err := cohort.Rule{K: form.MinHospitals, Records: records}.Choose(history, func(seat int) bool { return !slices.Contains(absent, seat) })
	if want := slices.Concat(history.Cells[2:]...); err != nil || !slices.Equal(chosen, want) {
		t.Errorf("the rule chooses %v: %v", chosen, err)
	}
}
