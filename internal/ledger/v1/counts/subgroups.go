package counts

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/v1/target"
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
func (l Layout) Subgroups() (n int) {
	for _, size := range l.Groupings {
		n += size
	}
	return n
}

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
