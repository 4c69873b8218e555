// Package centred has the integers of the two rounds that can follow a sealed final, and says what their reports hold.
//
// Good models mostly agree on each patient. So a patient's losses under the finalists, less their mean, are a short vector,
// and a sum of such vectors needs little noise, once the few long ones have been weighed down.
//
//  1. In the round of lengths, each patient has a class, by the length of that vector. The noisy count of each class is decrypted.
//  2. [Round.Choose] picks the top class, above which patients lose weight.
//  3. In the weighed round, each finalist's sum of weighed losses is decrypted, less the mean of those sums, and with noise.
//
// docs/reference/protocol/noise.md has the argument for privacy. Nothing here uses floating point, or branches on a record.
package centred

import (
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/privacy"
)

// The percentages of a final's budget. The spare takes that of the weighed round, in its place.
const FirstPercent, LengthsPercent, WeighedPercent = 25, 5, 70

const (
	// Classes is how many classes of length there are.
	Classes = 32
	// MaxFinalists keeps every square within 62 bits, for any steps that a loss can have.
	MaxFinalists = 1024
	// A class has a quarter of the squared length of the one that lies so many above it.
	classesInAHalving = 4
	// mostLostPercent is how much of the patients' weight may go. More would let teams that collude choose which patients count.
	mostLostPercent = 5
)

// A Round is all that the arithmetic of either round depends on.
type Round struct {
	Finalists int    // that were kept: K
	Steps     uint64 // the greatest loss
	Weighed   bool   // false in the round of lengths
	Top       int    // in the weighed round, the highest class that keeps its whole weight
}

// Cut returns the greatest spread in a class. That of the last is K²·steps²/4 or more, which no losses can exceed.
func (r Round) Cut(class int) int64 {
	const inAQuarter = 3 << 15
	whole := int64(r.Finalists) * int64(r.Steps)
	return (whole*whole + 4*inAQuarter - 1) / (4 * inAQuarter) * int64(2+class%2) << (class / 2)
}

// Halvings returns how often a class's weight is halved, which brings its lengths within those of the top class.
func (r Round) Halvings(class int) int {
	return (max(class-r.Top, 0) + classesInAHalving - 1) / classesInAHalving
}

// Losses has each finalist's loss in each of its bins, for a patient without the outcome and for one with it.
type Losses [][][2]int64

// Bins returns how many each finalist has.
func (l Losses) Bins() int { return len(l[0]) }

// Weighed returns the loss of a record with one of the weighed round's [Round.Outcomes], rounded up. The lowest bit of a kind is the truth.
func (l Losses) Weighed(finalist, kind, outcome int) int64 {
	halvings := outcome / l.Bins()
	return (l[finalist][outcome%l.Bins()][kind%2] + 1<<halvings - 1) >> halvings
}

// Spreads returns K·Σl² − (Σl)² for a patient in these bins, without the outcome and with it. That is K times the squared length of the centred losses.
func (l Losses) Spreads(bins []int32) (spreads [2]int64) {
	var totals [2]int64
	for finalist, bin := range bins {
		for truth, loss := range l[finalist][bin] {
			totals[truth] += loss
			spreads[truth] += int64(len(l)) * loss * loss
		}
	}
	return [2]int64{spreads[0] - totals[0]*totals[0], spreads[1] - totals[1]*totals[1]}
}

// Class returns that of a patient with these spreads. It goes by the greater, since a weight that depended on the truth would reward false risks.
func (r Round) Class(spreads [2]int64) (class int) {
	for below := range Classes - 1 {
		class += int(uint64(r.Cut(below)-max(spreads[0], spreads[1])) >> 63)
	}
	return class
}

// Choose returns the top class, given the [Round.Signed] counts of the round of lengths and their noise. It is the least that
// loses no more than 5% of the cohort's records. The weight that remains is in records, rounded up.
func (r Round) Choose(counts []int64, sigma uint32, hospitals int, records uint64) (top int, weight uint64) {
	const whole = 1 << (Classes / classesInAHalving)
	// A count under two deviations is taken as 0. Otherwise the noise of the empty classes would pass for lost weight.
	least := int64(privacy.Root(1, 4, uint64(hospitals), uint64(sigma), uint64(sigma)))
	for r.Top = 0; ; r.Top++ {
		var lost uint64
		for class, count := range counts {
			if count >= least {
				lost += uint64(count) * (whole - whole>>r.Halvings(class))
			}
		}
		if 100*lost <= mostLostPercent*records*whole*privacy.StudyUnit {
			return r.Top, records - lost/(whole*privacy.StudyUnit)
		}
	}
}

// Sensitivity bounds the length by which replacing or withdrawing a record moves what is decrypted.
//
// Among the lengths, it moves two counts by a unit each. In the weighed round it swaps one vector for another, each at most
// √(cut/K) long. Rounding their losses up adds at most √K, and rounding the mean down as much again.
func (r Round) Sensitivity() uint64 {
	if !r.Weighed {
		return privacy.Root(1, 2, privacy.StudyUnit, privacy.StudyUnit)
	}
	return privacy.Root(uint64(r.Finalists), 4, uint64(r.Cut(r.Top))) + privacy.Root(1, 4, uint64(r.Finalists))
}

// Sigma returns the noise that each of so many hospitals adds, if the round may cost so much against any one of them.
func (r Round) Sigma(cost uint64, hospitals int) uint32 {
	return uint32(min(privacy.Sigma(r.Sensitivity(), max(cost, 1), max(hospitals-1, 1)), 1<<32-1))
}

// Cost is the converse of that.
func (r Round) Cost(sigma uint32, hospitals int) uint64 {
	return privacy.GaussianCost(r.Sensitivity(), uint64(sigma), hospitals-1)
}

// Signed returns what a cohort of so many records has decrypted, without the noise's mean and the offset.
// A count of lengths is then in [privacy.StudyUnit]s of a record, and a centred sum in steps.
func (r Round) Signed(plaintexts []uint64, sigma uint32, hospitals int, records uint64) []int64 {
	middle := int64(uint64(hospitals)*privacy.GaussianWidth(sigma).Mean() + r.offset(records))
	return lists.Map(plaintexts, func(plaintext uint64) int64 { return int64(plaintext) - middle })
}
