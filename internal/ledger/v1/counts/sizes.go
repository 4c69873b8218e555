package counts

import (
	"errors"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

// The rule against subtraction must know roughly how much of a subgroup each hospital holds, and the exact number is
// the hospital's secret. So it states the size rounded to a step of a fixed ladder, and its enrolment proves that the true
// size lies strictly between the step below and the step above.
//
// It rounds up or down at random, and the nearer step is the likelier. With fixed bands, one patient at the edge of a band
// would decide what is stated. This way one patient changes the chance of a statement by only one in the distance between steps.

// The distance between steps is at least leastStep, and otherwise one in stepFraction of the lower.
const leastStep, stepFraction = 8, 8

var ladder = func() []uint64 {
	steps := []uint64{0}
	for last := uint64(0); last <= 2*tally.MaxBound; {
		last += max(leastStep, last/stepFraction)
		steps = append(steps, last)
	}
	return steps
}()

var errStated = errors.New("an enrolment states the size of each subgroup, rounded to one of the fixed steps")

// SubgroupRange returns the fewest and the most records that a hospital with so many in all can hold of a subgroup,
// given the size that it states. Both are 0 if it cannot state that.
func (l Layout) SubgroupRange(stated, records uint64) (least, most uint64) {
	i, isStep := slices.BinarySearch(ladder[:len(ladder)-1], stated)
	least, most = l.LeastInSubgroup, min(ladder[min(i+1, len(ladder)-1)]-1, records)
	if i > 0 {
		least = max(least, ladder[i-1]+1)
	}
	if !isStep || most <= least {
		return 0, 0
	}
	return least, most
}

// rangeOf returns the range that an enrolment of so many records proves for a subgroup.
func (l Layout) rangeOf(subgroup int, records uint64) (least, most uint64, _ error) {
	if len(l.Stated) == 0 {
		return l.LeastInSubgroup, l.LeastInSubgroup + records, nil
	}
	if len(l.Stated) != l.Subgroups() {
		return 0, 0, errStated
	}
	least, most = l.SubgroupRange(l.Stated[subgroup], records)
	if most == 0 {
		return 0, 0, errStated
	}
	return least, most, nil
}
