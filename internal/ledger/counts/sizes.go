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

// RoundSubgroups returns the sizes to state for records of these kinds. draw gives a secret random number for each subgroup.
// It must give the same one each time, or the statements could be averaged. Errors are those of [Layout.EnrolmentCounts].
func (l Layout) RoundSubgroups(kinds []int, draw func(subgroup int) uint64) (stated []uint64, _ error) {
	l.Stated = nil
	counts, err := l.EnrolmentCounts(kinds)
	if err != nil {
		return nil, err
	}
	var sizes, nearest []uint64
	for subgroup, excess := range counts[l.rowCounts():] {
		size := l.LeastInSubgroup + excess
		above, _ := slices.BinarySearch(ladder, size+1)
		step := ladder[above] - ladder[above-1]
		round := func(offset uint64) uint64 { return ladder[above-1] + (size-ladder[above-1]+offset)/step*step }
		sizes, stated, nearest = append(sizes, size), append(stated, round(draw(subgroup)%step)), append(nearest, round(step/2))
	}
	if l.givesAway(stated, sizes, kinds) {
		return nearest, nil
	}
	return stated, nil
}

// givesAway reports whether stated sizes may leave only one true size for a subgroup. A grouping's sizes add up to the records, and
// everyone may know that some strata are empty, as when two columns say the same. So for each subgroup, one record must be able
// to move in or out of it, between strata that have records, within all the ranges.
// The nearest steps allow that, unless subgroups have just the least that is allowed, which the number of records shows anyway.
func (l Layout) givesAway(stated, sizes []uint64, kinds []int) bool {
	var canShrink, canGrow []bool
	for subgroup, size := range sizes {
		least, most := l.SubgroupRange(stated[subgroup], uint64(len(kinds)/len(l.Tables)))
		if most == 0 {
			return true
		}
		canShrink, canGrow = append(canShrink, size > least), append(canGrow, size < most)
	}
	strata := map[int][]int{} // the parts of each that has records
	for i := 0; i < len(kinds); i += len(l.Tables) {
		if stratum := kinds[i] / l.Tables[0].Rows; strata[stratum] == nil {
			strata[stratum] = l.partsOf(stratum)
		}
	}
	canChange := make([]bool, len(sizes))
	for _, from := range strata {
		for _, to := range strata {
			var changed []int
			fits := true
			for i := range from {
				if left, joined := from[i]-1, to[i]-1; left != joined {
					changed, fits = append(changed, left, joined), fits && canShrink[left] && canGrow[joined]
				}
			}
			for _, subgroup := range changed {
				canChange[subgroup] = canChange[subgroup] || fits
			}
		}
	}
	return slices.Contains(canChange, false)
}
