package counts

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

// A grouping, such as sex, puts each record in one of its subgroups. Subgroups are numbered through all the
// groupings in turn. Only these are counted, and never their intersections, which would be far smaller.
//
// A record's stratum is its subgroups as one number, with the first grouping as the highest digit.
// Its kind is stratum·Classes + label, so without groupings it is the label.

// The limits on subgroups. The second is as many counts as the most classes have.
const (
	MaxStrata    = 64
	maxDecrypted = MaxClasses * MaxClasses
)

// Subgroups returns how many there are, over all groupings.
func (l Layout) Subgroups() (n int) {
	for _, size := range l.Groupings {
		n += size
	}
	return n
}

// Kinds returns how many kinds of record there are.
func (l Layout) Kinds() int {
	n := l.Classes
	for _, size := range l.Groupings {
		n *= size
	}
	return n
}

// Places returns the decrypted counts to which a record of this kind and outcome adds 1.
func (l Layout) Places(kind, outcome int) (places []int) {
	label := kind % l.Classes
	for _, part := range l.partsOf(kind) {
		places = append(places, part*l.part()+l.cell(label, l.classOf(outcome)))
		if l.Bins > 0 {
			places = append(places, part*l.part()+l.bin(label, outcome))
		}
	}
	return places
}

// enrolmentPlaces returns the class counts of an enrolment to which a record of this kind adds 1.
func (l Layout) enrolmentPlaces(kind int) (places []int) {
	for _, part := range l.partsOf(kind) {
		places = append(places, part*l.Classes+kind%l.Classes)
	}
	return places
}

// partsOf returns 0, for all the records, and then one more than each subgroup that a kind is in.
func (l Layout) partsOf(kind int) []int {
	parts := make([]int, 1+len(l.Groupings))
	stratum, first := kind/l.Classes, 1+l.Subgroups()
	for i, size := range slices.Backward(l.Groupings) {
		first -= size
		parts[1+i], stratum = first+stratum%size, stratum/size
	}
	return parts
}

func (l Layout) validateGroupings() error {
	strata := 1
	for _, size := range l.Groupings {
		strata *= min(size, MaxStrata+1)
		if size < 2 || strata > MaxStrata {
			return fmt.Errorf("a column has at least 2 subgroups, and the columns' numbers of them multiply to at most %d; use fewer", MaxStrata)
		}
	}
	switch {
	case l.Decrypted() > maxDecrypted:
		return fmt.Errorf("a score would have %d counts, and may have %d; use fewer subgroups or bins", l.Decrypted(), maxDecrypted)
	case (len(l.Groupings) > 0) != (l.LeastInSubgroup > 0) || l.LeastInSubgroup > tally.MaxBound:
		return fmt.Errorf("min_subgroup_records goes with subgroups, and is then at least 1")
	}
	return nil
}

// constrainGroupings makes each grouping's subgroups add up to the whole, in each of a part's counts.
func (l Layout) constrainGroupings(s *tally.Statement, countsInPart int) {
	first := 1
	for _, size := range l.Groupings {
		for place := range countsInPart {
			sum := make([]tally.Term, size)
			for i := range sum {
				sum[i] = tally.Term{Index: (first+i)*countsInPart + place, Coefficient: 1}
			}
			requireEqual(s, sum, tally.Term{Index: place})
		}
		first += size
	}
}

// ThinError says that a hospital has too few records of a subgroup to enrol.
type ThinError struct{ Subgroup int }

func (e *ThinError) Error() string {
	return fmt.Sprintf("subgroup %d has too few records", e.Subgroup)
}
