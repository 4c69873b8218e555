package cohort

import "slices"

// A panel with no cohort at all can score nothing, so any safe patch will do, whatever it costs in records.
// These searches go by the exact test of lattice.go. One can pass that where the spread of every patch falls short.

// fillEvenly adds fillers from each cell in turn until the patch is safe, or returns nil.
func (s *patchSearch) fillEvenly(absent, fillers []int) []int {
	turn, isFiller := make([]int, len(s.Records)), s.mark(fillers)
	for _, cell := range s.cells {
		present := s.smallestFirst(slices.DeleteFunc(slices.Clone(cell), func(h int) bool { return !isFiller[h] }))
		for i, h := range present {
			turn[h] = len(cell) - len(present) + i
		}
	}
	inTurn := slices.SortedStableFunc(slices.Values(fillers), func(a, b int) int { return turn[a] - turn[b] })
	for more := 0; more <= len(fillers)-s.K && s.work > 0; more++ {
		if patch := slices.Concat(absent, inTurn[:more]); s.isSafe(patch) {
			return patch
		}
	}
	return nil
}

// tryEach returns the first safe patch that has so many more of the fillers, or nil.
func (s *patchSearch) tryEach(patch, fillers []int, more int) []int {
	if more == 0 && s.isSafe(patch) {
		return patch
	}
	for i := 0; more > 0 && i+more <= len(fillers) && s.work > 0; i++ {
		if found := s.tryEach(append(slices.Clone(patch), fillers[i]), fillers[i+1:], more-1); found != nil {
			return found
		}
	}
	return nil
}

// isSafe is false too once the search has done its work.
func (s *patchSearch) isSafe(patch []int) bool {
	cut, patches := s.with(patch)
	covers, independent, work := coversEnough(s.K, cut, patches, s.work)
	s.work -= len(s.Records) + work
	if !covers {
		return false
	}
	excess, ok := s.excess(cut, independent)
	return ok && excess == 0
}
