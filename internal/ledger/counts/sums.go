package counts

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// With noise, a report holds the sum of each loss that the terms name: over all the records, and then over each subgroup's.
// A record's loss follows from its cell in one table, so a sum is those cells times public weights, and the row proof shows that.
// Whatever the proof of inference shows of the cells thus holds of the sum. With exact counts the cells are public, and no sum is needed.

// A Sum is one loss, over the records of one part.
type Sum struct {
	loss.Loss
	Part  int // 0 for all the records, and otherwise one more than the subgroup
	Table int // whose cells it weighs
	place int // among its table's sums
	// fine is set in a pair. Each record's value then has so many steps, and only a hospital's total is rounded to the sum's own.
	fine uint64
}

// Sums returns those of a report, in order.
func (l Layout) Sums() (sums []Sum) {
	for part := 0; l.Noisy && part <= l.Subgroups(); part++ {
		for t, table := range l.Tables {
			if table.Alone != nil {
				sums = append(sums, l.sumsOfPair(part, t)...)
			}
			if table.Alone != nil || !table.GivesLoss() {
				continue
			}
			losses := loss.Of(table.Target)
			if part == 0 && l.Withdrawals > 0 {
				losses = append(losses, loss.OfRemaining(len(losses), losses[0].Steps))
			}
			for place, own := range losses {
				sums = append(sums, Sum{own, part, t, place, 0})
			}
		}
	}
	return sums
}

// SumWidths returns the width of each sum's noise, in a tally whose counts have this one.
func (l Layout) SumWidths(ofCounts privacy.Width) (widths []privacy.Width) {
	for _, sum := range l.Sums() {
		if l.IsPair() {
			widths = append(widths, l.widthInPair(sum, ofCounts))
			continue
		}
		t := l.Tables[sum.Table].Target
		// A record that is replaced can leave one subgroup for another, which moves the sums of both.
		moved := len(loss.Of(t)) * min(1+sum.Part, 2)
		widths = append(widths, ofCounts.ForSums(moved, uint64(t.Loss.Steps), int(t.Loss.Parts)))
	}
	return widths
}

// MostSummed returns how many records so many hospitals may have together, if any count or sum and their noise must stay within a limit.
func (l Layout) MostSummed(limit uint64, ofCounts privacy.Width, hospitals int) uint64 {
	most, widths := limit/l.mostSteps(), l.SumWidths(ofCounts)
	for i, sum := range l.Sums() {
		most = min(most, (limit-min(uint64(hospitals)*(widths[i].Bound()+l.Withdrawals*sum.Steps), limit))/sum.Steps)
	}
	return most
}

// MostCounted is [Layout.MostSummed] for the counts of the tables, which a study multiplies by their unit.
func (l Layout) MostCounted(limit uint64, width privacy.Width, hospitals int) uint64 {
	if !l.Study {
		return limit
	}
	width = slices.Max(l.NoiseWidths(width)[:l.noisedInPart()])
	return (limit - min(uint64(hospitals)*(width.Bound()+l.Withdrawals*width.Unit()), limit)) / width.Unit()
}

// termsOf returns the cells of a sum, each with the loss of its records.
func (l Layout) termsOf(sum Sum, s *section) []tally.Term {
	switch {
	case l.IsPair():
		return l.termsInPair(sum, s)
	case s.Kind == target.Digit:
		return l.termsOfDigits(sum, s)
	}
	first, width, output := s.histogram, s.Columns, func(bin int) float64 { return float64(s.bins.Risks[bin]) }
	switch s.Loss.Rule {
	case wire.Loss_RULE_MASK:
		if sum.Figure != loss.Remaining {
			return run(sum.Part*l.part()+s.totals+sum.place, 1)
		}
		output = func(int) float64 { return 0 }
	case wire.Loss_RULE_COST:
		first, width, output = s.matrix, s.Rows, func(class int) float64 { return float64(class) }
	case wire.Loss_RULE_ERROR:
		columns := target.ErrorColumns(s.ErrorScale)
		output = func(column int) float64 { return columns[column].Value }
	}
	terms := run(sum.Part*l.part()+first, s.Rows*width)
	for i := range terms {
		terms[i].Coefficient = int64(sum.Integer(i/width, output(i%width)))
	}
	return terms
}

// termsOfDigits takes the table of the high digit, whose cells those of the low one follow.
func (l Layout) termsOfDigits(sum Sum, high *section) []tally.Term {
	base := 1 << target.LowBits(high.Target)
	terms := run(sum.Part*l.part()+high.histogram, high.Columns+base)
	for i := range terms {
		switch {
		case sum.Figure == loss.Remaining && i == high.Columns:
			return terms[:i]
		case sum.Figure == loss.Remaining:
			terms[i].Coefficient = int64(sum.Steps)
		case i < high.Columns:
			terms[i].Coefficient = int64(i * base)
		default:
			terms[i].Coefficient = int64(i - high.Columns)
		}
	}
	return terms
}

// addSums extends a statement that so far has the tables.
func (l Layout) addSums(s *tally.Statement, sections []section, records uint64) {
	var remainders []uint64
	sums := l.Sums()
	for _, sum := range sums {
		terms, place := l.termsOf(sum, &sections[sum.Table]), len(s.Bounds)
		if sum.fine > 0 {
			terms = append(terms, tally.Term{Index: place, Coefficient: -int64(sum.fine)})
			place, remainders = place+len(sums), append(remainders, sum.fine-1)
		}
		requireEqual(s, terms, tally.Term{Index: place})
		s.Bounds = append(s.Bounds, records*sum.Steps)
	}
	s.Bounds = append(s.Bounds, remainders...)
}

// fillSums completes a report's counts, once it has those of the tables.
func (l Layout) fillSums(counts []uint64, sections []section) {
	sums := l.Sums()
	for i, sum := range sums {
		total := &counts[l.Decrypted()+i]
		for _, term := range l.termsOf(sum, &sections[sum.Table]) {
			*total += uint64(term.Coefficient) * counts[term.Index]
		}
		if sum.fine > 0 {
			*total, counts[l.Decrypted()+len(sums)+i] = *total/sum.fine, *total%sum.fine
		}
	}
}
