package counts

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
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

// Statement returns what a hospital's report must prove. records and anchors come
// from its enrolment on the ledger.
func (l Layout) Statement(context []byte, records uint64, anchors []tally.Anchor) (*tally.Statement, error) {
	if err := l.admitsReport(records); err != nil {
		return nil, err
	}
	if len(anchors) != l.Anchors() {
		return nil, fmt.Errorf("an enrolment with %d counts does not fit %d rows and %d subgroups", len(anchors), l.rows(), l.Subgroups())
	}
	s := &tally.Statement{Context: context, Anchors: anchors, Bounds: slices.Repeat([]uint64{records}, l.Decrypted())}
	sections := l.sections()
	l.boundTotals(s, sections)
	l.constrainRows(s, sections, records)
	l.constrainHistograms(s, sections)
	l.constrainAgreements(s, sections)
	l.constrainGroupings(s, l.part())
	l.addSums(s, sections, records)
	l.addLanes(s, &sections[0], records)
	l.addAdjustments(s)
	return s, nil
}

// Each row adds up to its enrolled count, and each table to the records.
// Where a table has a matrix and a histogram, this is said of the matrix.
func (l Layout) constrainRows(s *tally.Statement, sections []section, records uint64) {
	counts, anchor := l.part(), 0
	for part := range 1 + l.Subgroups() {
		for _, table := range sections {
			for row := range table.Rows {
				requireEqual(s, run(part*counts+table.matrix+row*table.width(), table.width()), tally.Term{Index: anchor, Anchor: true})
				anchor++
			}
		}
	}
	for _, table := range sections {
		s.Constraints = append(s.Constraints, tally.Constraint{Terms: run(table.matrix, table.Rows*table.width()), Total: int64(records)})
	}
}

// width returns the length of a row of the section's matrix, or of its histogram if it has none.
func (s *section) width() int {
	if s.HasClasses() {
		return s.Rows
	}
	if hasAgreement(s.Table) {
		return Agreements
	}
	return s.Columns
}

// In a table of risk, a row's bins on each side of the threshold add up to the cell of the class that they predict.
func (l Layout) constrainHistograms(s *tally.Statement, sections []section) {
	for first := 0; first < l.Decrypted(); first += l.part() {
		for _, table := range sections {
			for row := 0; table.Kind == target.Risk && row < table.Rows; row++ {
				below := table.bins.Negative
				requireEqual(s, run(first+table.bin(row, 0), below), tally.Term{Index: first + table.cell(row, 0)})
				requireEqual(s, run(first+table.bin(row, below), table.Columns-below), tally.Term{Index: first + table.cell(row, 1)})
			}
		}
	}
}

// No lane counts more than its records, and the lanes add up to the first matrix's diagonal.
func (l Layout) addLanes(s *tally.Statement, first *section, records uint64) {
	lanes := l.lanes(records)
	if lanes == 0 {
		return
	}
	for lane := range uint64(lanes) {
		dealt := (records + uint64(lanes) - 1 - lane) / uint64(lanes)
		s.Bounds = append(s.Bounds, max(dealt, 1))
	}
	diagonal := make([]tally.Term, first.Rows)
	for label := range diagonal {
		diagonal[label].Index = first.cell(label, label)
	}
	requireEqual(s, run(l.lane(0), lanes), diagonal...)

	// The proof has no bound of 0, so a constraint holds lanes without records there.
	if records < uint64(lanes) {
		requireEqual(s, run(l.lane(int(records)), lanes-int(records)))
	}
}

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
