package counts

import (
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
)

// A patient who withdraws stays among the enrolled records, so the tables and the proof of inference are as they were.
// Where the terms allow withdrawals, a report has an adjustment for each noised count, which members add to it before any sum.
// That is a public offset, less what the withdrawn records put into the count. The offset keeps it from being negative.
//
// Every report has them, whether or not anybody has withdrawn, so nothing in it shows when a patient did so, or at which hospital.
// The row proof bounds what they take off, and cannot show that they are about any patient's record.

// Adjustments returns how many ciphertexts lie between a report's lanes and its noise: one for each noised count,
// and then one for each of their tables, with the number of withdrawals that it leaves unused.
func (l Layout) Adjustments() int {
	if l.Withdrawals == 0 {
		return 0
	}
	return l.Noised() + len(l.shown())*(1+l.Subgroups())
}

// AfterLanes returns how many ciphertexts follow a report's lanes.
func (l Layout) AfterLanes() int { return l.Adjustments() + l.Noised() }

// FirstAdjustment returns the place of that in the report of a hospital with so many records, or 0 if it has none.
func (l Layout) FirstAdjustment(records uint64) int {
	if l.Withdrawals == 0 {
		return 0
	}
	return l.lane(l.lanes(records))
}

// Offsets returns what each adjustment holds if nobody has withdrawn. They are all 0 if the terms allow no withdrawal.
func (l Layout) Offsets() []uint64 {
	sums := l.Sums()
	offsets := slices.Repeat([]uint64{l.Withdrawals}, l.Noised()-len(sums))
	for _, sum := range sums {
		offsets = append(offsets, l.Withdrawals*(sum.Steps-sum.blank()))
	}
	return offsets
}

// blank returns what a withdrawn record adds to a sum. A subgroup's sums are divided by the records in its table, which lacks that one too.
func (s Sum) blank() uint64 {
	if s.Part > 0 || s.Figure == loss.Remaining {
		return 0
	}
	if s.fine > 0 {
		return s.Steps / 2
	}
	return s.Blank()
}

// eachNoisedTable calls visit with where each table of each part lies among the noised counts.
func (l Layout) eachNoisedTable(visit func(first, cells int)) {
	first := 0
	for range 1 + l.Subgroups() {
		for _, t := range l.shown() {
			visit(first, t.noised)
			first += t.noised
		}
	}
}

// addAdjustments extends a statement that so far ends with the lanes.
func (l Layout) addAdjustments(s *tally.Statement) {
	if l.Withdrawals == 0 {
		return
	}
	start, sums := len(s.Bounds), l.Sums()
	s.Bounds = append(s.Bounds, slices.Repeat([]uint64{l.Withdrawals}, l.Noised()-len(sums))...)
	for _, sum := range sums {
		s.Bounds = append(s.Bounds, l.Withdrawals*sum.Steps)
	}
	// What a table's adjustments fall short of their offsets, and its unused withdrawals, add up to those that are allowed.
	l.eachNoisedTable(func(first, cells int) {
		terms := append(run(start+first, cells), tally.Term{Index: len(s.Bounds), Coefficient: -1})
		s.Constraints = append(s.Constraints, tally.Constraint{Terms: terms, Total: int64(cells-1) * int64(l.Withdrawals)})
		s.Bounds = append(s.Bounds, l.Withdrawals)
	})
}

var errWithdrawn = errors.New("more records are withdrawn than the challenge allows")

// Withdraw returns what [Layout.CountOutcomes] gives, given what it gave with nobody withdrawn. It reads only the withdrawn records.
func (l Layout) Withdraw(counts []uint64, kinds []int, outcomes []uint16) ([]uint64, error) {
	records := len(kinds) / len(l.Tables)
	unadjusted := l.lane(l.lanes(uint64(records)))
	if len(counts) != unadjusted+l.Adjustments() || len(outcomes) != len(kinds) || len(l.Integers) != records*l.TotalsInPart() {
		return nil, errLengths
	}
	return l.withdraw(slices.Clone(counts[:unadjusted]), kinds, outcomes)
}

// withdraw completes the counts of all the records.
func (l Layout) withdraw(counts []uint64, kinds []int, outcomes []uint16) ([]uint64, error) {
	if l.Withdrawals == 0 && len(l.Withdrawn) == 0 {
		return counts, nil
	}
	gone, sections := make([]uint64, l.BeforeLanes()), l.sections()
	for _, record := range l.Withdrawn {
		l.addToTotals(gone, sections, kinds, record)
		for t := range sections {
			i := record*len(sections) + t
			if int(outcomes[i]) >= sections[t].Columns {
				return nil, errClass
			}
			for _, place := range l.places(&sections[t], kinds[i], int(outcomes[i])) {
				gone[place]++
			}
		}
	}
	left := make([]uint64, len(gone))
	for place := range l.Decrypted() {
		left[place] = counts[place] - gone[place]
	}
	l.fillSums(left, sections)
	if l.Private {
		copy(counts, left)
		return counts, nil
	}
	if uint64(len(l.Withdrawn)) > l.Withdrawals {
		return nil, errWithdrawn
	}
	adjustments, places, sums := l.Offsets(), l.NoisedPlaces(), l.Sums()
	for i, sum := range sums {
		adjustments[len(places)-len(sums)+i] += uint64(len(l.Withdrawn)) * sum.blank()
	}
	for j, place := range places {
		adjustments[j] -= counts[place] - left[place]
	}
	l.eachNoisedTable(func(first, cells int) {
		unused := l.Withdrawals
		for _, place := range places[first:][:cells] {
			unused -= gone[place]
		}
		adjustments = append(adjustments, unused)
	})
	return append(counts, adjustments...), nil
}

// Remaining returns the noised counts of a report as a score has them, without the withdrawn records. It takes all but the report's noise.
func (l Layout) Remaining(counts []uint64) (remaining []uint64) {
	adjustments, offsets := counts[len(counts)-l.Adjustments():], l.Offsets()
	for j, place := range l.NoisedPlaces() {
		remaining = append(remaining, counts[place])
		if l.Withdrawals > 0 {
			remaining[j] += adjustments[j] - offsets[j]
		}
	}
	return remaining
}
