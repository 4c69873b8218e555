package cohort

import (
	"cmp"
	"slices"
)

// ChooseOnce returns the cohort for a panel that will never have another, or nil if there is none.
// reported is in rising order, and so is the cohort.
//
// There is nothing to subtract, so it needs no cells, and an absent hospital takes no other along.
// But absences must not leave one hospital with over 75% of the records, so such a one is left out.
func (r Rule) ChooseOnce(reported []int) []int {
	cohort := slices.Clone(reported)
	for len(cohort) >= max(r.K, 1) {
		if len(cohort) == len(r.Records) || r.CanForm(cohort) {
			return cohort
		}
		largest := slices.MaxFunc(cohort, func(a, b int) int { return cmp.Compare(r.Records[a], r.Records[b]) })
		cohort = r.without(cohort, []int{largest})
	}
	return nil
}
