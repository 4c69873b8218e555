package audit

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/dominance"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A measure is some whole sets of records, or one challenge's subgroup of them, and the different sums that have counted it.
type measure struct {
	hospitals   []string
	least, most []uint64 // by place in that list
	old, recent [][]int  // sealed under earlier rules, and under these
}

func (m *measure) add(seats []*wire.Seat, isOld bool, sizeOf func(*wire.Seat) (least, most uint64)) {
	var sum []int
	for _, seat := range seats {
		place := slices.Index(m.hospitals, seat.Hospital)
		if place < 0 {
			least, most := sizeOf(seat)
			place, m.hospitals, m.least, m.most = len(m.hospitals), append(m.hospitals, seat.Hospital), append(m.least, least), append(m.most, most)
		}
		sum = append(sum, place)
	}
	if isOld {
		m.old = append(m.old, sum)
	} else {
		m.recent = append(m.recent, sum)
	}
}

// measures returns them by what they are of, in words.
func (r *Record) measures(sealed []*wire.Tally) map[string]*measure {
	all, seen := map[string]*measure{}, map[string]bool{}
	for _, t := range sealed {
		isOld := t.Seal.At.GetHeight() <= r.gap.Base
		key := fmt.Sprint(t.Panel, t.Seal.Cohort, isOld)
		if seen[key] {
			continue
		}
		seen[key] = true
		var seats []*wire.Seat
		for i, seat := range r.panels[t.Panel].GetSeats() {
			if slices.Contains(t.Seal.Cohort, uint32(i)) {
				seats = append(seats, seat)
			}
		}
		count := func(of string, sizeOf func(*wire.Seat) (least, most uint64)) {
			lists.Entry(&all, of).add(seats, isOld, sizeOf)
		}
		count("the records of "+r.recordsOf(t.Panel), func(seat *wire.Seat) (_, _ uint64) { return seat.Records, seat.Records })
		layout := counts.Layout{LeastInSubgroup: uint64(r.challenges[r.panels[t.Panel].GetChallenge()].GetSpec().GetMinSubgroupRecords())}
		for i := 0; len(seats) > 0 && !slices.ContainsFunc(seats, func(seat *wire.Seat) bool { return i >= len(seat.Subgroups) }); i++ {
			count(fmt.Sprintf("subgroup %d of %s", i+1, t.Panel), func(seat *wire.Seat) (_, _ uint64) { return layout.SubgroupRange(seat.Subgroups[i], seat.Records) })
		}
	}
	return all
}

// shares checks the limit of 75% by linear programming. Earlier rules kept it only against readers who had no records in the sums.
// So a hospital that those sums expose to another must be in no later one, and the later ones must expose nobody else.
func (r *Record) shares(sealed []*wire.Tally) Check {
	c, all := Check{Name: "shares"}, r.measures(sealed)
	var exposedBefore []string
	for _, of := range slices.Sorted(maps.Keys(all)) {
		m := all[of]
		for _, h := range dominance.FindForOutsiders(m.old, m.least, m.most) {
			c.find("%s holds over 75%% of a combination of the earlier rules' sums of %s", m.hospitals[h], of)
		}
		before, summedSince := dominance.FindInRanges(m.old, m.least, m.most), slices.Concat(m.recent...)
		for _, h := range dominance.FindInRanges(slices.Concat(m.old, m.recent), m.least, m.most) {
			if slices.Contains(before, h) && !slices.Contains(summedSince, h) {
				exposedBefore = append(exposedBefore, m.hospitals[h])
			} else {
				c.find("%s holds over 75%% of a combination of the sums of %s, once another hospital has taken its own out", m.hospitals[h], of)
			}
		}
	}
	c.Claim = "no hospital holds over 75% of the records, or of a subgroup's, in any combination of sums, even with any one other hospital's taken out"
	if exposedBefore != nil {
		c.Claim += fmt.Sprintf("; except that sums under earlier rules, whose limit took none out, expose %v, and no later sum has those", slices.Compact(slices.Sorted(slices.Values(exposedBefore))))
	}
	return c
}
