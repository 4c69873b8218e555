package records

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
)

// Overlap returns how many of b's records are also in a.
//
// If both sets have ids, the ids decide. Otherwise two records are the same
// when they agree in every feature that both schemas name, in whatever order.
// That errs towards finding an overlap: sets that share only a few coarse
// columns need ids to show that their patients differ.
func Overlap(a, b *Set) int {
	keyA, keyB := identify(a, b)
	if keyA == nil {
		return 0
	}
	inA := make(map[recordKey]bool, a.Len())
	for i := range a.Len() {
		inA[keyA(i)] = true
	}
	count := 0
	for i := range b.Len() {
		if inA[keyB(i)] {
			count++
		}
	}
	return count
}

// SamePatients reports whether a and b hold the same records, in any order, and each as often. It tells them as [Overlap] does,
// so it is false for sets that have neither ids nor a feature in common.
func SamePatients(a, b *Set) bool {
	keyA, keyB := identify(a, b)
	if keyA == nil || a.Len() != b.Len() {
		return false
	}
	unmatched := make(map[recordKey]int, a.Len())
	for i := range a.Len() {
		unmatched[keyA(i)]++
	}
	for i := range b.Len() {
		key := keyB(i)
		if unmatched[key] == 0 {
			return false
		}
		unmatched[key]--
	}
	return true
}

// identify returns, for each set, a function that gives a record's key, or nils if the two cannot be compared.
func identify(a, b *Set) (keyA, keyB func(int) recordKey) {
	if a.IDs != nil && b.IDs != nil {
		return a.idKey, b.idKey
	}
	return identifyByFeatures(a, b)
}

func identifyByFeatures(a, b *Set) (keyA, keyB func(int) recordKey) {
	if a.Stored != nil && b.Stored != nil {
		return func(i int) recordKey { return a.Stored.digests[i] }, func(i int) recordKey { return b.Stored.digests[i] }
	}
	shared := sharedFeatures(a, b)
	if len(shared) == 0 {
		return nil, nil
	}
	return a.featureKey(shared), b.featureKey(shared)
}

// LookAlikes returns how many records of a and b agree in every shared feature, whatever their ids, or 0 if chance
// could explain that many. It finds the same patients under new ids, which [Overlap] takes for different ones.
//
// It counts only rows that are unique in their own set. If the sets hold different patients, the number of those to
// expect is at most twice the geometric mean of how many rows occur exactly twice in each, however coarse the columns.
func LookAlikes(a, b *Set) int {
	keyA, keyB := identifyByFeatures(a, b)
	if keyA == nil {
		return 0
	}
	inA, twiceInA := a.countRows(keyA)
	inB, twiceInB := b.countRows(keyB)
	alike := 0
	for key, n := range inA {
		if n == 1 && inB[key] == 1 {
			alike++
		}
	}
	// Doubling that bound, and adding to each count, leaves room for luck in small sets.
	const slack = 5
	if float64(alike) <= 4*math.Sqrt(float64(twiceInA+slack)*float64(twiceInB+slack)) {
		return 0
	}
	return alike
}

// countRows returns how often each key occurs, and how many occur exactly twice.
func (s *Set) countRows(key func(int) recordKey) (counts map[recordKey]int, twice int) {
	counts = make(map[recordKey]int, s.Len())
	for i := range s.Len() {
		counts[key(i)]++
	}
	for _, n := range counts {
		if n == 2 {
			twice++
		}
	}
	return counts, twice
}

func sharedFeatures(a, b *Set) []string {
	return slices.DeleteFunc(slices.Clone(a.Schema.Features), func(name string) bool {
		return !slices.Contains(b.Schema.Features, name)
	})
}

// CheckIDs refuses a set in which two rows have the same id. Intervals and the privacy
// budget both take each row to be another patient. The error is a [*RowError].
func (s *Set) CheckIDs() error {
	rows := make(map[string]int, len(s.IDs))
	for i, id := range s.IDs {
		if first, seen := rows[id]; seen {
			return &RowError{Row: i + 1, Column: IDColumn, Err: fmt.Errorf("it repeats the id of row %d; keep one row for each patient", first)}
		}
		rows[id] = i + 1
	}
	return nil
}

// A recordKey is a hash of what identifies a record.
type recordKey = [sha256.Size]byte

func (s *Set) idKey(i int) recordKey { return sha256.Sum256([]byte(s.IDs[i])) }

// featureKey returns a function that identifies a record by the named features.
func (s *Set) featureKey(names []string) func(int) recordKey {
	positions := make([]int, len(names))
	for i, name := range names {
		positions[i] = slices.Index(s.Schema.Features, name)
	}
	var buf []byte
	return func(i int) recordKey {
		row := s.Row(i)
		buf = buf[:0]
		for _, position := range positions {
			buf = appendFeature(buf, row[position])
		}
		return sha256.Sum256(buf)
	}
}
