package cohort

import "slices"

// maxCoverSteps bounds the search for the cheapest cover. Whole cells are always one.
const maxCoverSteps = 1 << 12

// cover returns the hospitals of some cells and patches that do not overlap, hold all the
// absent, and hold the fewest records that it can find.
func (r Rule) cover(h History, absent []int) []int {
	s := coverSearch{Rule: r, holders: make([][][]int, len(r.Records)), taken: r.mark()}
	isAbsent := r.mark(absent)
	for _, cell := range h.Cells {
		if isAbsent.meets(cell) {
			s.best = append(s.best, cell...)
		}
	}
	if r.WholeCells {
		return s.best
	}
	s.bestRecords = r.recordsOf(s.best)

	// The newest patch comes first, since it was most likely made for this absence.
	blocks := slices.Concat(h.Cells, h.Patches)
	for _, block := range slices.Backward(blocks) {
		for _, hospital := range block {
			if isAbsent[hospital] {
				s.holders[hospital] = append(s.holders[hospital], block)
			}
		}
	}
	s.extend(absent, nil, 0)

	// The steps that are left give a tie to the oldest. The same absence then keeps its cohort, and its scores are ranked together.
	for _, hospital := range absent {
		slices.Reverse(s.holders[hospital])
	}
	s.bestRecords++
	s.extend(absent, nil, 0)
	return s.best
}

type coverSearch struct {
	Rule
	holders [][][]int // the cells and patches that hold each absent hospital
	taken   set
	steps   int

	best        []int
	bestRecords uint64
}

// extend tries the ways to add the absent to out, which holds so many records.
func (s *coverSearch) extend(absent, out []int, records uint64) {
	s.steps++
	if s.steps > maxCoverSteps || records >= s.bestRecords {
		return
	}
	i := slices.IndexFunc(absent, func(h int) bool { return !s.taken[h] })
	if i < 0 {
		s.best, s.bestRecords = slices.Clone(out), records
		return
	}
	for _, block := range s.holders[absent[i]] {
		if !s.taken.meets(block) {
			s.taken.put(block, true)
			s.extend(absent[i+1:], append(out, block...), records+s.recordsOf(block))
			s.taken.put(block, false)
		}
	}
}
