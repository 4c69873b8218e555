package records

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// leastUnitRatio is below the ratio of nearly any two units of one measure. Years, dates and the like can lie beyond a sample without it.
const leastUnitRatio = 1.5

// A Mismatch is a column that does not seem to hold what the challenge asks for.
type Mismatch struct {
	Column string
	Reason string // in words that follow its name
}

// Mismatches returns the columns of a set that are empty, or far off the public sample's, which may be nil.
// Unlike [Distinguish], it lets patients differ. It finds nothing in a set that is too small for chance to be ruled out.
func Mismatches(set, sample *Set) (found []Mismatch) {
	ours := compared(set)
	if ours.Len() < fewestCompared {
		return nil
	}
	theirs := &Set{Schema: ours.Schema}
	if sample != nil && sample.Len() >= fewestCompared {
		theirs = compared(sample)
	}
	for column, name := range ours.Schema.Features {
		own, public := ours.sortedColumn(column), theirs.sortedColumn(column)
		isMeasure := len(set.Schema.Columns[name].Categories) == 0 && len(slices.Compact(slices.Clone(public))) > 2
		isTable := set.Stored == nil || column < len(set.Schema.Features)
		var reason string
		switch {
		case len(own) == 0 && isTable && 2*len(public) >= theirs.Len():
			reason = "is empty"
		case len(own) < fewestCompared || len(public) < fewestCompared || !isMeasure:
		case own[0] == own[len(own)-1] && isTable && isUncommon(own[0], public):
			reason = fmt.Sprintf("is %g throughout, as if that stood for a missing value", own[0])
		case isTable && areFlagsForRisks(own, public):
			reason = "is only ever 0 or 1, where the public sample lies between those, as if it held decisions in place of risks"
		default:
			reason = otherUnit(own, public)
		}
		if reason != "" {
			found = append(found, Mismatch{name, reason})
		}
	}
	return found
}

// sortedColumn leaves out missing values.
func (s *Set) sortedColumn(column int) (values []float32) {
	for i := range s.Len() {
		if value := s.Row(i)[column]; !math.IsNaN(float64(value)) {
			values = append(values, value)
		}
	}
	slices.Sort(values)
	return values
}

// isUncommon reports whether under half of some values are this one, so that [fewestCompared] in a row have a chance of under one in a million.
func isUncommon(value float32, values []float32) bool {
	others := slices.DeleteFunc(slices.Clone(values), func(other float32) bool { return other == value })
	return 2*len(others) > len(values)
}

// areFlagsForRisks reports whether our values are all 0 or 1, while the sample's keep to that range and have their median inside it.
func areFlagsForRisks(own, public []float32) bool {
	isInner := func(value float32) bool { return value != 0 && value != 1 }
	return public[0] >= 0 && public[len(public)-1] <= 1 && !slices.ContainsFunc(own, isInner) && isInner(public[len(public)/2])
}

// otherUnit is "" unless the median is beyond all but a hundredth of the sample, and a unit's ratio from the sample's median.
// Zero is the same in any unit, so the nearer end of the sample stands in for a median of that.
func otherUnit(own, public []float32) string {
	median, low, high := own[len(own)/2], public[len(public)/100], public[len(public)-1-len(public)/100]
	nearest := min(max(median, low), high)
	usual := cmp.Or(public[len(public)/2], nearest)
	if ratio := median / usual; median == nearest || median == 0 || usual == 0 || (ratio < leastUnitRatio && ratio > 1/leastUnitRatio) {
		return ""
	}
	return fmt.Sprintf("has a median of %g, where the public sample runs from %g to %g, as if it had another unit", median, low, high)
}
