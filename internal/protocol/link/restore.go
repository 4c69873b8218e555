package link

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// AssuredRestore returns the height that f+1 of the answers reach, and the challenges that f+1 of them name, so that f liars add nothing.
// Among 2f+1 answers, they take nothing away either. It sorts each answer's names in place, since a liar's can be a million.
func AssuredRestore(answers []*wire.Restore, faulty int) *wire.Restore {
	assured := new(wire.Restore)
	if len(answers) <= faulty {
		return assured
	}
	var (
		heights []uint64
		lists   [][]string
	)
	for _, answer := range answers {
		heights, lists = append(heights, answer.GetHeight()), append(lists, answer.GetChallenges())
	}
	slices.Sort(heights)
	assured.Height = heights[len(heights)-1-faulty]
	for _, list := range lists {
		slices.Sort(list)
	}
	// A name that is on f+1 lists is on one that is not among the f longest.
	slices.SortFunc(lists, func(a, b []string) int { return len(a) - len(b) })
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists[:len(lists)-faulty]...)))) {
		named := 0
		for _, list := range lists {
			if _, found := slices.BinarySearch(list, name); found {
				named++
			}
		}
		if named > faulty {
			assured.Challenges = append(assured.Challenges, name)
		}
	}
	return assured
}

// Covers reports whether known is a restore if told is one, and has all its challenges. Those of known must be sorted.
func Covers(known, told *wire.Restore) bool {
	isNew := func(name string) bool {
		_, found := slices.BinarySearch(known.GetChallenges(), name)
		return !found
	}
	return told.GetHeight() == 0 || (known.GetHeight() > 0 && !slices.ContainsFunc(told.GetChallenges(), isNew))
}
