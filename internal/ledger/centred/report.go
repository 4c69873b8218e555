package centred

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
)

// A report has a ciphertext of each of these kinds for each class, or in the weighed round for each finalist:
//
//   - the total over all the enrolled records, which the proof of inference shows;
//   - if patients may withdraw, what those put into it. As in a score that is an adjustment, so no proof of inference begins again for one;
//   - what is decrypted: the first less the second, in units, or else less the mean and with an offset;
//   - the noise.
//
// The weighed round's mean comes before the third. It needs only a range, since a false one moves all finalists alike.
// The row proof ties the third to the others, so members add up no sum that lacks the mean.

// Totals returns how many ciphertexts of each kind a report has.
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

// MostAdjusted returns the most that so many withdrawals, true or false, take off one total beyond what they take off all.
// Two of a patient's weighed losses differ by at most √2 times their centred length, and 1 for the rounding.
func (r Round) MostAdjusted(withdrawals uint64) uint64 {
	most, _ := r.scale()
	if r.Weighed {
		most = min(most, privacy.Root(uint64(r.Finalists), 2, uint64(r.Cut(r.Top)))+1)
	}
	return withdrawals * most
}

// MostDecrypted bounds what a cohort of so many records decrypts, with its noise.
func (r Round) MostDecrypted(sigma uint32, hospitals int, records uint64) uint64 {
	most, unit := r.scale()
	return records*most*unit + r.offset(records) + uint64(hospitals)*privacy.GaussianWidth(sigma).Bound()
}

// Statement returns what the row proof of a report on so many records shows, and the places of what is decrypted.
func (r Round) Statement(context []byte, records, withdrawals uint64, sigma uint32) (_ *tally.Statement, decrypted []int) {
	n, s := r.Totals(), &tally.Statement{Context: context, Apart: r.Totals()}
	add := func(ciphertexts int, bound uint64) (first int) {
		s.Bounds = append(s.Bounds, slices.Repeat([]uint64{bound}, ciphertexts)...)
		return len(s.Bounds) - ciphertexts
	}
	most, unit := r.scale()
	add(n, records*most)
	if withdrawals > 0 {
		add(n, r.MostAdjusted(withdrawals))
	}
	if r.Weighed {
		add(1, records*most)
	}
	first := add(n, r.MostDecrypted(0, 0, records))
	add(n, privacy.GaussianWidth(sigma).Bound())
	for i := range n {
		terms := []tally.Term{{Index: first + i, Coefficient: 1}, {Index: i, Coefficient: -int64(unit)}}
		if withdrawals > 0 {
			terms = append(terms, tally.Term{Index: n + i, Coefficient: int64(unit)})
		}
		if r.Weighed {
			terms = append(terms, tally.Term{Index: first - 1, Coefficient: 1})
		}
		s.Constraints, decrypted = append(s.Constraints, tally.Constraint{Terms: terms, Total: int64(r.offset(records))}), append(decrypted, first+i)
	}
	return s, decrypted
}

// Tables returns how many outcomes the proof of inference gives a record. Among the lengths it has one, which is its class.
// In the weighed round it has one for each finalist: its bin there, plus the number of bins for each halving.
func (r Round) Tables() int {
	if r.Weighed {
		return r.Finalists
	}
	return 1
}

// Outcomes sets those of some records, given their bins. Both lists hold one record after another.
func (r Round) Outcomes(l Losses, bins []int32, outcomes []uint16) {
	for record := range len(bins) / r.Finalists {
		own := bins[record*r.Finalists:][:r.Finalists]
		class := r.Class(l.Spreads(own))
		if !r.Weighed {
			outcomes[record] = uint16(class)
			continue
		}
		first := uint16(r.Halvings(class) * l.Bins())
		for finalist, bin := range own {
			outcomes[record*r.Finalists+finalist] = first + uint16(bin)
		}
	}
}

// Sum returns the totals of the records at some places, given every record's kind and outcomes.
func (r Round) Sum(l Losses, kinds []int, outcomes []uint16, places []int) []uint64 {
	totals := make([]uint64, r.Totals())
	for _, place := range places {
		if !r.Weighed {
			totals[outcomes[place]]++
			continue
		}
		for finalist, outcome := range outcomes[place*r.Finalists:][:r.Finalists] {
			totals[finalist] += uint64(l.Weighed(finalist, kinds[place], int(outcome)))
		}
	}
	return totals
}

// Counts returns all of a report but its noise, given the sums over all of so many records and over the withdrawn ones.
// The last [Round.Totals] of them are decrypted.
func (r Round) Counts(all, gone []uint64, records, withdrawals uint64) []uint64 {
	var mean, common uint64
	if r.Weighed { // what the withdrawn records add to every sum is taken off with the mean, which keeps the rest within its narrow bound
		mean, common = (lists.Sum(all)-lists.Sum(gone))/uint64(r.Finalists), slices.Min(gone)
	}
	counts := slices.Clone(all)
	if withdrawals > 0 {
		counts = append(counts, lists.Map(gone, func(total uint64) uint64 { return total - common })...)
	}
	if r.Weighed {
		counts = append(counts, mean+common)
	}
	_, unit := r.scale()
	for i := range all {
		counts = append(counts, unit*(all[i]-gone[i])+r.offset(records)-mean)
	}
	return counts
}
