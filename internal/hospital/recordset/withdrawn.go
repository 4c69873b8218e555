package recordset

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger"
)

// Find returns, for each of some patients' ids, the place of their record, or -1.
func (s *Set) Find(ids []string) []int {
	defer s.Read()()
	return s.Records.Find(ids)
}

// PlacesOf returns the places of the records of some patients, rising. It passes over those who are not here.
func (s *Set) PlacesOf(ids []string) []int {
	places := slices.DeleteFunc(s.Find(ids), func(place int) bool { return place < 0 })
	slices.Sort(places)
	return slices.Compact(places)
}

// MostWithdrawn returns how many records may be left out. Scores from before and after show those records' results together,
// so they must be too few to stand for the hospital's: one in a hundred at most, whatever the terms allow.
func (s *Set) MostWithdrawn() int {
	allowed := int(s.Spec.Noise.GetWithdrawals())
	if s.panel == ledger.TrainingPanel(s.Spec.Name) { // no proof says which records a gradient is of
		allowed = ledger.MaxWithdrawals
	}
	return min(allowed, max(s.Records.Len()/100, 1))
}
