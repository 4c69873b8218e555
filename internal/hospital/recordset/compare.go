package recordset

import (
	"weak"

	"github.com/tallyboard/tallyboard/internal/eval/records"
)

// HasIDs reports whether the commitment covers an id for each record.
func (s *Set) HasIDs() bool { return s.Records.IDs != nil || s.Records.IDHashes != nil }

// Overlap returns how many of the records are also in other.
func (s *Set) Overlap(other *Set) int { return compare(s, other, overlap, records.Overlap) }

// LooksLike reports whether the two sets seem to share patients under different ids.
func (s *Set) LooksLike(other *Set) bool { return s.LookAlikes(other) > 0 }

// LookAlikes returns how many they seem to share.
func (s *Set) LookAlikes(other *Set) int {
	n := compare(s, other, lookAlikes, records.LookAlikes)
	other.compared.Store(comparison{weak.Make(s), lookAlikes}, n)
	return n
}

// HasPatientsOf reports whether the two sets hold the same patients, whatever their columns.
func (s *Set) HasPatientsOf(other *Set) bool {
	return compare(s, other, "same patients", records.SamePatients)
}

// RespeltIDs returns how many ids are another row's, apart from case, spaces and decimal commas.
func (s *Set) RespeltIDs() int {
	return compare(s, s, "respelt ids", func(_, _ *records.Set) int { return s.looseIDs.Repeats() })
}

// Doubles is [records.Set.Doubles].
func (s *Set) Doubles() int {
	return compare(s, s, "doubles", func(_, own *records.Set) int { return own.Doubles() })
}

// SharedIDs returns how many ids are in other's file too, apart from the same, even in a column that was passed over when that was enrolled.
func (s *Set) SharedIDs(other *Set) int {
	return compare(s, other, "loose ids", func(_, _ *records.Set) (most int) {
		for _, own := range s.possibleIDs() {
			for _, theirs := range other.possibleIDs() {
				most = max(most, own.Shared(theirs))
			}
		}
		return most
	})
}

// A Pair is two sets that are to be compared.
type Pair struct{ Set, Other *Set }

// FindOverlaps has each pair's [Set.Overlap] remembered. Many together cost far less than each alone.
func FindOverlaps(pairs []Pair, run records.Runner) {
	compareAll(pairs, overlap, records.Overlaps, run)
}

// FindLookAlikes does the same for [Set.LookAlikes].
func FindLookAlikes(pairs []Pair, run records.Runner) {
	for _, p := range compareAll(pairs, lookAlikes, records.AllLookAlikes, run) {
		p.Set.LookAlikes(p.Other) // which tells the other
	}
}

// compareAll returns the pairs that were new.
func compareAll(pairs []Pair, question string, answer func([]records.Pair, records.Runner) []int, run records.Runner) (fresh []Pair) {
	var asked []records.Pair
	sets := map[*Set]bool{}
	for _, p := range pairs {
		if _, known := p.Set.compared.Load(comparison{weak.Make(p.Other), question}); !known {
			fresh, asked = append(fresh, p), append(asked, records.Pair{A: p.Other.Records, B: p.Set.Records})
			sets[p.Set], sets[p.Other] = true, true
		}
	}
	for s := range sets {
		defer s.Read()()
	}
	for i, outcome := range answer(asked, run) {
		fresh[i].Set.compared.Store(comparison{weak.Make(fresh[i].Other), question}, outcome)
	}
	return fresh
}

const overlap, lookAlikes = "overlap", "look-alikes"

type comparison struct {
	other    weak.Pointer[Set]
	question string
}

// compare reads each pair of sets only once for each question. All pairs are judged again after each enrolment.
func compare[T any](s, other *Set, question string, answer func(theirs, own *records.Set) T) T {
	key := comparison{weak.Make(other), question}
	if known, found := s.compared.Load(key); found {
		return known.(T)
	}
	defer s.Read()()
	defer other.Read()()
	outcome := answer(other.Records, s.Records)
	s.compared.Store(key, outcome)
	return outcome
}
