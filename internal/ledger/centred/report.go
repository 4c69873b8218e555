package centred

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
)

// A report's ciphertexts are, in order:
//
//   - a total for each class, or in the weighed round for each finalist, over the patients who have not withdrawn;
//   - how many have. The proof of inference shows this and the totals, so the same real records are left out for every finalist.
//     With adjustments, as a score has, a hospital could take their worth off one finalist alone, which is several times the noise;
//   - in the weighed round, the totals' mean. It needs only a range, since a false one moves all finalists alike;
//   - what is decrypted: each total in units, or else less the mean and with an offset. The row proof ties these to the others;
//   - the noise of each of those.

// Totals returns how many of those a report has.
func (r Round) Totals() int {
	if r.Weighed {
		return r.Finalists
	}
	return Classes
}

// offset keeps a centred sum of so many records from being negative.
func (r Round) offset(records uint64) uint64 {
	if r.Weighed {
		return records * r.Steps
	}
	return 0
}

// scale returns the most that a record adds to a total, and what one of that counts when it is decrypted.
func (r Round) scale() (most, unit uint64) {
	if r.Weighed {
		return r.Steps, 1
	}
	return 1, privacy.StudyUnit
}

// MostAdjusted returns the most that the choice of so many withdrawn patients can move one finalist's total against another's.
// Two of a patient's weighed losses differ by at most √2 times their centred length, and 1 for the rounding.
func (r Round) MostAdjusted(withdrawals uint64) uint64 {
	return withdrawals * min(r.Steps, privacy.Root(uint64(r.Finalists), 2, uint64(r.Cut(r.Top)))+1)
}

// MostDecrypted bounds what a cohort of so many records decrypts, with its noise.
func (r Round) MostDecrypted(sigma uint32, hospitals int, records uint64) uint64 {
	most, unit := r.scale()
	return records*most*unit + r.offset(records) + uint64(hospitals)*privacy.GaussianWidth(sigma).Bound()
}

// Statement returns what the row proof of a report on so many records shows, and the places of what is decrypted.
func (r Round) Statement(context []byte, records, withdrawals uint64, sigma uint32) (_ *tally.Statement, decrypted []int) {
	n, s := r.Totals(), &tally.Statement{Context: context, Apart: r.Totals() + 1}
	add := func(ciphertexts int, bound uint64) (first int) {
		s.Bounds = append(s.Bounds, slices.Repeat([]uint64{bound}, ciphertexts)...)
		return len(s.Bounds) - ciphertexts
	}
	most, unit := r.scale()
	add(n, records*most)
	add(1, max(withdrawals, 1))
	if withdrawals == 0 { // the proof has no bound of 0
		s.Constraints = []tally.Constraint{{Terms: []tally.Term{{Index: n, Coefficient: 1}}}}
	}
	if r.Weighed {
		add(1, records*most)
	}
	first := add(n, r.MostDecrypted(0, 0, records))
	add(n, privacy.GaussianWidth(sigma).Bound())
	for i := range n {
		terms := []tally.Term{{Index: first + i, Coefficient: 1}, {Index: i, Coefficient: -int64(unit)}}
		if r.Weighed {
			terms = append(terms, tally.Term{Index: first - 1, Coefficient: 1})
		}
		s.Constraints, decrypted = append(s.Constraints, tally.Constraint{Terms: terms, Total: int64(r.offset(records))}), append(decrypted, first+i)
	}
	return s, decrypted
}

// Tables returns how many outcomes the proof of inference gives a record. Among the lengths it has one, which is its [Round.Level].
// In the weighed round it has one for each finalist: its bin there, plus the number of bins times its level.
func (r Round) Tables() int {
	if r.Weighed {
		return r.Finalists
	}
	return 1
}

// Level returns that of a class: the class itself, or in the weighed round its halvings.
func (r Round) Level(class int) int {
	if r.Weighed {
		return r.Halvings(class)
	}
	return class
}

// Gone returns the level of a patient who has withdrawn, which is above any other.
func (r Round) Gone() int { return r.Level(Classes-1) + 1 }

// Outcomes returns those of all the records, given their bins and the places of the withdrawn ones. Both lists hold one record after another.
func (r Round) Outcomes(l Losses, bins []int32, withdrawn []int) []uint16 {
	levels := make([]uint16, len(bins)/r.Finalists)
	for record := range levels {
		levels[record] = uint16(r.Level(r.Class(l.Spreads(bins[record*r.Finalists:][:r.Finalists]))))
	}
	for _, record := range withdrawn {
		levels[record] = uint16(r.Gone())
	}
	if !r.Weighed {
		return levels
	}
	outcomes := make([]uint16, len(bins))
	for i, bin := range bins {
		outcomes[i] = levels[i/r.Finalists]*uint16(l.Bins()) + uint16(bin)
	}
	return outcomes
}

// Weights returns what a record of a kind adds to a finalist's total with each outcome: its loss, halved and rounded up, or nothing
// if it has withdrawn. The lowest bit of a kind is the truth.
func (r Round) Weights(l Losses, finalist, kind int) (weights []int64) {
	for halvings := range r.Gone() {
		for _, loss := range l[finalist] {
			weights = append(weights, (loss[kind%2]+1<<halvings-1)>>halvings)
		}
	}
	return append(weights, make([]int64, l.Bins())...)
}

// Sum returns what the proof of inference shows, given every record's kind and outcomes: the totals, and how many have withdrawn.
func (r Round) Sum(l Losses, kinds []int, outcomes []uint16) []uint64 {
	totals := make([]uint64, r.Totals()+1)
	if !r.Weighed {
		for _, level := range outcomes {
			totals[level]++
		}
		return totals
	}
	for finalist := range r.Finalists {
		weights := [2][]int64{r.Weights(l, finalist, 0), r.Weights(l, finalist, 1)}
		for record, kind := range kinds {
			totals[finalist] += uint64(weights[kind%2][outcomes[record*r.Finalists+finalist]])
		}
	}
	for record := range kinds {
		totals[r.Finalists] += uint64(int(outcomes[record*r.Finalists]) / (r.Gone() * l.Bins()))
	}
	return totals
}

// Counts returns all of a report on so many records but its noise, given their [Round.Sum]. The last [Round.Totals] of them are decrypted.
func (r Round) Counts(sum []uint64, records uint64) []uint64 {
	counts, totals, mean := slices.Clone(sum), sum[:r.Totals()], uint64(0)
	if r.Weighed {
		mean = lists.Sum(totals) / uint64(r.Finalists)
		counts = append(counts, mean)
	}
	_, unit := r.scale()
	return append(counts, lists.Map(totals, func(total uint64) uint64 { return unit*total + r.offset(records) - mean })...)
}
