// Package cohort decides whose reports a tally may sum, so that no subtraction of
// opened sums exposes a hospital (rule 6 of docs/architecture.md).
//
// A cell is a set of hospitals that have so far been in or out of every cohort
// together. Any combination of opened sums treats a cell's hospitals alike, so
// while every cell has K hospitals, no combination covers fewer than K.
//
// The caller keeps one list of cells for each challenge. It adds a cell when
// [Rule.CanForm] allows, and replaces the list by the one from [Rule.Choose]
// whenever it seals a cohort. [Exposed] checks the outcome without using cells.
//
// Everything here is deterministic and changes none of its arguments. The exact
// choices are part of the ledger's rules: members that chose differently would fork.
package cohort

import (
	"fmt"
	"slices"
)

// Rule is the cohort rule of one challenge. A hospital is an index into Records.
type Rule struct {
	K       int      // the fewest hospitals that a sum may cover
	Records []uint64 // of each hospital; the total must be below 2^62
}

// CanForm reports whether these hospitals, which are in no cell yet, can make a
// new one: there are at least K, and none holds over 75% of their records.
func (r Rule) CanForm(latecomers []int) bool {
	var p part
	seen := map[int]bool{}
	for _, h := range latecomers {
		if h < 0 || h >= len(r.Records) || seen[h] {
			return false
		}
		seen[h] = true
		p = p.with(r.Records[h])
	}
	return p.hides(r.K)
}

// Choose returns the cohort, in rising order, and the cells as they are once it
// is sealed. cells must be disjoint sets of the rule's hospitals.
//
// A cell in which all have reported joins whole. Any other is split, if it can be,
// into two parts that could each form a cell. The part that stays out holds the
// absent hospitals and as few other records as the search can manage.
//
// If there is no cohort, the cells are unchanged and the error tells a user why.
func (r Rule) Choose(cells [][]int, reported func(hospital int) bool) (cohort []int, newCells [][]int, err error) {
	var enrolled, reports int
	for _, cell := range cells {
		var present, absent []int
		for _, h := range cell {
			if reported(h) {
				present = append(present, h)
			} else {
				absent = append(absent, h)
			}
		}
		enrolled, reports = enrolled+len(cell), reports+len(present)

		var in, out []int
		switch {
		case len(present) < r.K:
		case len(absent) == 0:
			in = present
		default:
			in, out = r.split(present, absent)
		}
		cohort = append(cohort, in...)
		if out != nil {
			newCells = append(newCells, in, out)
		} else {
			newCells = append(newCells, slices.Clone(cell))
		}
	}

	switch {
	case len(cohort) > 0:
		slices.Sort(cohort)
		return cohort, newCells, nil
	case reports < r.K:
		return nil, newCells, fmt.Errorf("%d of %d hospitals have reported", reports, r.K)
	default:
		return nil, newCells, fmt.Errorf(
			"%d hospitals have reported, but leaving out the other %d would expose a hospital's results", reports, enrolled-reports)
	}
}

// A part sums up a set of hospitals.
type part struct {
	hospitals        int
	records, largest uint64
}

func (p part) with(records uint64) part {
	return part{p.hospitals + 1, p.records + records, max(p.largest, records)}
}

// lacks returns how many more records p needs for its largest hospital to hold at most 75%.
func (p part) lacks() uint64 {
	enough := p.largest + (p.largest+2)/3
	return enough - min(enough, p.records)
}

// hides reports whether p could be a cell.
func (p part) hides(k int) bool { return p.hospitals >= max(k, 1) && p.lacks() == 0 }
