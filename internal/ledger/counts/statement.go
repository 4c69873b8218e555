package counts

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

// EnrolmentStatement says that a hospital's encrypted class counts add up to its number of records,
// that each grouping's add up to those, and that no subgroup has too few records. So every sum
// of a subgroup's counts draws on every hospital in its cohort. They become the anchors of its reports.
func (l Layout) EnrolmentStatement(context []byte, records uint64) (*tally.Statement, error) {
	if err := l.Admits(records); err != nil {
		return nil, err
	}
	s := &tally.Statement{
		Context:     context,
		Bounds:      slices.Repeat([]uint64{records}, l.classCounts()+l.Subgroups()),
		Constraints: []tally.Constraint{{Terms: run(0, l.Classes), Total: int64(records)}},
	}
	l.constrainGroupings(s, l.Classes)
	for subgroup := range l.Subgroups() {
		excess := tally.Term{Index: l.classCounts() + subgroup, Coefficient: -1}
		s.Constraints = append(s.Constraints, tally.Constraint{Terms: append(run((1+subgroup)*l.Classes, l.Classes), excess), Total: int64(l.LeastInSubgroup)})
	}
	return s, nil
}

// Statement returns what a hospital's report must prove. records and anchors come
// from its enrolment on the ledger.
func (l Layout) Statement(context []byte, records uint64, anchors []tally.Anchor) (*tally.Statement, error) {
	if err := l.admitsReport(records); err != nil {
		return nil, err
	}
	if len(anchors) != l.classCounts()+l.Subgroups() {
		return nil, fmt.Errorf("an enrolment with %d counts does not fit %d classes and %d subgroups", len(anchors), l.Classes, l.Subgroups())
	}
	s := &tally.Statement{Context: context, Anchors: anchors, Bounds: slices.Repeat([]uint64{records}, l.Decrypted())}
	l.constrainMatrix(s, records)
	l.constrainHistogram(s)
	l.constrainGroupings(s, l.part())
	l.addLanes(s, records)
	return s, nil
}

// Each row adds up to its enrolled class count, and all of them to the records.
func (l Layout) constrainMatrix(s *tally.Statement, records uint64) {
	for anchor := range l.classCounts() {
		part, label := anchor/l.Classes, anchor%l.Classes
		requireEqual(s, run(part*l.part()+l.cell(label, 0), l.Classes), tally.Term{Index: anchor, Anchor: true})
	}
	s.Constraints = append(s.Constraints, tally.Constraint{Terms: run(0, l.Classes*l.Classes), Total: int64(records)})
}

// A class's bins on each side of the threshold add up to the cell of the class that they predict.
func (l Layout) constrainHistogram(s *tally.Statement) {
	if l.Bins == 0 {
		return
	}
	below := l.Binning.Negative
	for first := 0; first < l.Decrypted(); first += l.part() {
		for label := range 2 {
			requireEqual(s, run(first+l.bin(label, 0), below), tally.Term{Index: first + l.cell(label, 0)})
			requireEqual(s, run(first+l.bin(label, below), l.Bins-below), tally.Term{Index: first + l.cell(label, 1)})
		}
	}
}

// No lane counts more than its records, and the lanes add up to the diagonal.
func (l Layout) addLanes(s *tally.Statement, records uint64) {
	lanes := l.lanes(records)
	if lanes == 0 {
		return
	}
	for lane := range uint64(lanes) {
		dealt := (records + uint64(lanes) - 1 - lane) / uint64(lanes)
		s.Bounds = append(s.Bounds, max(dealt, 1))
	}
	diagonal := make([]tally.Term, l.Classes)
	for label := range diagonal {
		diagonal[label].Index = l.cell(label, label)
	}
	requireEqual(s, run(l.lane(0), lanes), diagonal...)

	// The proof has no bound of 0, so a constraint holds lanes without records there.
	if records < uint64(lanes) {
		requireEqual(s, run(l.lane(int(records)), lanes-int(records)))
	}
}

// run returns the sum of n counts in a row.
func run(first, n int) []tally.Term {
	terms := make([]tally.Term, n)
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
