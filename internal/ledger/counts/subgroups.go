package counts

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// A grouping, such as sex, puts each record in one of its subgroups. Subgroups are numbered through all the
// groupings in turn. Only these are counted, and never their intersections, which would be far smaller.
//
// A record's stratum is its subgroups as one number, with the first grouping as the highest digit.
// Its kind in a table is stratum·Rows + row, so without groupings it is the row.

// The limits on a layout.
const (
	MaxStrata = 64
	// maxDecrypted is as many counts as the most classes have.
	maxDecrypted = target.MaxClasses * target.MaxClasses
	// maxRowCounts keeps an enrolment within a ledger entry.
	maxRowCounts = 800
)

// Subgroups returns how many there are, over all groupings.
func (l Layout) Subgroups() int { return lists.Sum(l.Groupings) }

// Kinds returns how many kinds of record a table has.
func (l Layout) Kinds(table int) int {
	n := l.Tables[table].Rows
	for _, size := range l.Groupings {
		n *= size
	}
	return n
}

// AllKinds returns [Layout.Kinds] for each table.
func (l Layout) AllKinds() (kinds []int) {
	for table := range l.Tables {
		kinds = append(kinds, l.Kinds(table))
	}
	return kinds
}

// EachPlace calls visit with each kind and outcome of each table, for each decrypted count to which such a record adds 1.
func (l Layout) EachPlace(visit func(table, kind, outcome, place int)) {
	for t, s := range l.sections() {
		for kind := range l.Kinds(t) {
			for outcome := range s.Columns {
				for _, place := range l.places(&s, kind, outcome) {
					visit(t, kind, outcome, place)
				}
			}
		}
	}
}

// places returns the decrypted counts to which a record of this kind and outcome adds 1.
func (l Layout) places(s *section, kind, outcome int) (places []int) {
	row, counts := kind%s.Rows, l.part()
	for _, part := range l.partsOf(kind / s.Rows) {
		if s.HasClasses() {
			places = append(places, part*counts+s.cell(row, s.classOf(outcome)))
		}
		if hasAgreement(s.Table) {
			places = append(places, part*counts+s.cell(row, s.agreementOf(row, outcome)))
		}
		if s.Kind != target.Class {
			places = append(places, part*counts+s.bin(row, outcome))
		}
	}
	return places
}

// partsOf returns 0, for all the records, and then one more than each subgroup that a stratum is in.
func (l Layout) partsOf(stratum int) []int {
	parts, first := make([]int, 1+len(l.Groupings)), 1+l.Subgroups()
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
		return fmt.Errorf("a score would have %d counts, and may have %d; use fewer subgroups or bins, or a coarser grid", l.Decrypted(), maxDecrypted)
	case l.rowCounts() > maxRowCounts:
		return fmt.Errorf("a score would have %d rows of counts, and may have %d; use fewer subgroups, or a coarser grid", l.rowCounts(), maxRowCounts)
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
