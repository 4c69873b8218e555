package counts

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

// EnrolmentStatement says that the encrypted counts of each table's rows add up to a hospital's number of records,
// that each grouping's add up to those, and that each subgroup's size is in the range that the hospital states. So every sum
// of a subgroup's counts draws on every hospital in its cohort, as far as the rule against subtraction counts on. They become the anchors of its reports.
func (l Layout) EnrolmentStatement(context []byte, records uint64) (*tally.Statement, error) {
	if err := l.Admits(records); err != nil {
		return nil, err
	}
	s := &tally.Statement{Context: context, Bounds: slices.Repeat([]uint64{records}, l.Anchors())}
	sections, rows := l.sections(), l.rows()
	for _, table := range sections {
		s.Constraints = append(s.Constraints, tally.Constraint{Terms: run(table.firstRow, table.Rows), Total: int64(records)})
	}
	l.constrainGroupings(s, rows)
	for subgroup := range l.Subgroups() {
		least, most, err := l.rangeOf(subgroup, records)
		if err != nil {
			return nil, err
		}
		s.Bounds[l.rowCounts()+subgroup] = most - least
		// Every table has the same excess, so all agree on the subgroup's size.
		excess := tally.Term{Index: l.rowCounts() + subgroup, Coefficient: -1}
		for _, table := range sections {
			terms := append(run((1+subgroup)*rows+table.firstRow, table.Rows), excess)
			s.Constraints = append(s.Constraints, tally.Constraint{Terms: terms, Total: int64(least)})
		}
	}
	return s, nil
}

// Anchors returns how many ciphertexts an enrolment has.
func (l Layout) Anchors() int { return l.rowCounts() + l.Subgroups() }

// run returns the sum of n counts in a row.
func run(first, n int) []tally.Term {
	terms := make([]tally.Term, n, n+1) // requireEqual usually adds one
	for i := range terms {
		terms[i] = tally.Term{Index: first + i, Coefficient: 1}
	}
	return terms
}

// requireEqual adds the constraint that sum equals the sum of the named counts.
func requireEqual(s *tally.Statement, sum []tally.Term, counts ...tally.Term) {
	for _, term := range counts {
		term.Coefficient = -1
		sum = append(sum, term)
	}
	s.Constraints = append(s.Constraints, tally.Constraint{Terms: sum})
}
