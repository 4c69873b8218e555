package records

import "slices"

// Find returns, for each id, the place of the record that has it, or -1. It tells ids as [Overlap] does.
func (s *Set) Find(ids []string) []int {
	places := slices.Repeat([]int{-1}, len(ids))
	if len(ids) == 0 || !s.hasIDs() {
		return places
	}
	asked, wanted := &Set{IDs: ids}, map[recordKey][]int{}
	for i := range ids {
		wanted[asked.idHash(i)] = append(wanted[asked.idHash(i)], i)
	}
	for place := range s.Len() {
		for _, i := range wanted[s.idHash(place)] {
			places[i] = place
		}
	}
	return places
}
