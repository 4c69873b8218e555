package counts

import (
	"maps"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// A table with a row for each truth is tied to the enrolment by its rows' sums. Totals, errors, digits and gaps have no such rows,
// and what ties them to the records of their part is an inequality, such as that a total of Dice is at most the number of patients.
// The row proof shows only equations and ranges. So from format 3 on, a report also holds the slack in each inequality, just before its noise.

// An inequality says that its terms add up to at least 0. With true counts they add up to no more than most for each record.
type inequality struct {
	terms []tally.Term
	most  uint64
	// continues means that the slack of the inequality before it is a further term.
	continues bool
}

// AddSlack extends the statement of a report on so many records to its slack. Call it before [Layout.AddNoise].
func (l Layout) AddSlack(s *tally.Statement, records uint64) {
	for _, q := range l.inequalities() {
		terms := q.terms
		if q.continues {
			terms = append(terms, tally.Term{Index: len(s.Bounds) - 1, Coefficient: 1})
		}
		bound := records * q.most
		if l.isSplit(q) {
			terms = append(terms, tally.Term{Index: len(s.Bounds), Coefficient: -int64(q.most)})
			s.Bounds, bound = append(s.Bounds, records), q.most-1
		}
		requireEqual(s, terms, tally.Term{Index: len(s.Bounds)})
		s.Bounds = append(s.Bounds, bound)
	}
}

// Slack returns that of a report with these counts. If they are not possible, some of it is out of its range.
func (l Layout) Slack(counts []uint64) (slack []uint64) {
	var sum uint64
	for _, q := range l.inequalities() {
		if !q.continues {
			sum = 0
		}
		for _, term := range q.terms {
			sum += uint64(term.Coefficient) * counts[term.Index]
		}
		if l.isSplit(q) {
			slack = append(slack, sum/q.most, sum%q.most)
		} else {
			slack = append(slack, sum)
		}
	}
	return slack
}

// isSplit reports whether a slack is held as a quotient and a remainder, since on the largest sets it could pass a proof's bound.
func (l Layout) isSplit(q inequality) bool { return q.most > l.mostSteps() }

// inequalities returns those of each table, for all the records and then for each subgroup. They need no bins.
func (l Layout) inequalities() (all []inequality) {
	sections := l.sections()
	var inPart []inequality
	for _, s := range sections {
		truths := &sections[slices.IndexFunc(sections, func(first section) bool { return first.Of == s.Of })]
		switch {
		case s.Kind == target.Region:
			inPart = append(inPart, s.ofTotals()...)
		case s.Kind == target.Error:
			inPart = append(inPart, s.ofErrors(truths)...)
		case s.Kind == target.Digit && !s.IsLow:
			inPart = append(inPart, l.ofDigits(&s, truths)...)
		case s.Kind == target.Gap:
			inPart = append(inPart, s.ofGaps(truths)...)
		case s.Kind == target.Idle: // no record reaches its second column
			inPart = append(inPart, s.withinReach(&s, func(int) int { return 0 }, func(column int) int { return column })...)
		}
	}
	for first := 0; inPart != nil && first < l.Decrypted(); first += l.part() {
		for _, q := range inPart {
			q.terms = slices.Clone(q.terms)
			for i := range q.terms {
				q.terms[i].Index += first
			}
			all = append(all, q)
		}
	}
	return all
}

// ofPairedScores has inequalities that hold of any record's two scores a and b and the square of their difference, as shares of their range.
// Each has the coefficients of 1, a, b and that square, and then the most that they add up to.
// No straight lines give the curve of a square exactly, and these let it be short by up to a sixteenth.
var ofPairedScores = [][5]int64{
	{1, -1, 0, 0, 1}, {1, 0, -1, 0, 1}, // neither score passes 1
	{0, 1, 1, -1, 2}, {2, -1, -1, -1, 2}, // the square is at most the scores' distance from either end
	{1, -2, 2, 1, 4}, {1, 2, -2, 1, 4}, // and is above its tangents at a difference of 1
	{1, -4, 4, 4, 9}, {1, 4, -4, 4, 9}, // and of a half
}

// ofTotals holds each of a region's totals to the number of its records.
func (s *section) ofTotals() (all []inequality) {
	steps := int64(s.Loss.Steps)
	for place := s.totals; s.Alone == nil && place < s.end; place++ {
		all = append(all, inequality{terms: []tally.Term{{Index: s.histogram, Coefficient: steps}, {Index: place, Coefficient: -1}}, most: uint64(steps)})
	}
	for place := s.totals; s.Alone != nil && place < s.end; place += len(moments) {
		for _, of := range ofPairedScores {
			terms := []tally.Term{{Index: s.histogram, Coefficient: of[0] * steps}}
			for i := range moments {
				terms = append(terms, tally.Term{Index: place + i, Coefficient: of[1+i]})
			}
			all = append(all, inequality{terms: terms, most: uint64(of[4] * steps)})
		}
	}
	return all
}

// ofErrors holds a number's errors to those that predictions within its scale can have.
func (s *section) ofErrors(truths *section) []inequality {
	cuts := target.ErrorCuts(s.ErrorScale)
	above := func(row int) int { _, most := s.errorRange(row); return intmodel.Passed(most, cuts) }
	below := func(row int) int { least, _ := s.errorRange(row); return -intmodel.Passed(least, cuts) }
	return append(s.withinReach(truths, above, func(column int) int { return column }), s.withinReach(truths, below, func(column int) int { return -column })...)
}

// errorRange returns the least and the greatest error, in steps, of a record whose truth is nearest to one value of a number's grid.
func (s *section) errorRange(row int) (least, most int64) {
	edge := func(neighbour, outwards int) int64 {
		midway := float32((float64(s.Grid[row]) + float64(s.Grid[neighbour])) / 2)
		return int64(scale.Clip(s.ErrorScale, math.Nextafter32(midway, float32(math.Inf(outwards)))))
	}
	return int64(s.ErrorScale.Low) - edge(min(row+1, len(s.Grid)-1), 1), int64(s.ErrorScale.High) - edge(max(row-1, 0), -1)
}

// ofDigits takes the table of the high digit, and holds a loss over classes to the most that each true class can have.
func (l Layout) ofDigits(high, truths *section) []inequality {
	most, bits := loss.MostOverClasses(high.Target), target.LowBits(high.Target)
	all := high.withinReach(truths, func(class int) int { return int(most[class] >> bits) }, func(digit int) int { return digit })

	// A record with the highest high digit has a low one that keeps it within the steps.
	lowEnough := append(run(high.end, 1+int(high.Loss.Steps)%(1<<bits)), tally.Term{Index: high.end - 1, Coefficient: -1})
	inAll := weighted(l.termsOfDigits(Sum{}, high), -1)
	for class, own := range most {
		inAll = append(inAll, weighted(truths.row(class), own)...)
	}
	return append(all, inequality{terms: lowEnough, most: 1}, inequality{terms: inAll, most: uint64(high.Loss.Steps)})
}

// ofGaps holds the gap between two models' losses to the greatest loss that a record's truth allows.
func (s *section) ofGaps(truths *section) []inequality {
	cuts, middle := target.ErrorCuts(s.GapScale()), s.Columns/2
	greatest := func(row int) int64 { least, most := s.errorRange(row); return max(-least, most) }
	if s.Alone.Kind == target.Digit {
		byClass := loss.MostOverClasses(s.Target)
		greatest = func(class int) int64 { return byClass[class] }
	}
	return s.withinReach(truths, func(row int) int { return intmodel.Passed(greatest(row), cuts) - middle }, func(column int) int { return max(column-middle, middle-column) })
}

// withinReach takes how far out each of the section's columns lies, and how far a record in each row of truths can reach.
// Its inequalities say that beyond each distance, there are no more records than can reach there.
func (s *section) withinReach(truths *section, reach func(row int) int, distance func(column int) int) (all []inequality) {
	rowsAt := map[int][]tally.Term{}
	for row := range truths.Rows {
		rowsAt[reach(row)] = append(rowsAt[reach(row)], truths.row(row)...)
	}
	// Each has only the rows and columns that the one before it lacks.
	var terms []tally.Term
	last := math.MaxInt
	for _, limit := range slices.Backward(slices.Sorted(maps.Keys(rowsAt))) {
		for cell := range s.Rows * s.Columns {
			if own := distance(cell % s.Columns); limit < own && own <= last {
				terms = append(terms, tally.Term{Index: s.histogram + cell, Coefficient: -1})
			}
		}
		if terms != nil {
			all = append(all, inequality{terms: terms, most: 1, continues: all != nil})
		}
		terms, last = rowsAt[limit], limit
	}
	return all
}

// row returns the counts that add up to the records of one row.
func (s *section) row(row int) []tally.Term { return run(s.matrix+row*s.width(), s.width()) }

// weighted multiplies the terms, in place.
func weighted(terms []tally.Term, by int64) []tally.Term {
	for i := range terms {
		terms[i].Coefficient *= by
	}
	return terms
}
