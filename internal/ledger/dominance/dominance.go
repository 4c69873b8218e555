// Package dominance finds the hospitals that hold over 75% of some linear combination of sums, once any one other hospital
// has taken its own records out. Records are counted by the size of their coefficient.
//
// It is exact, and shares no argument or code with the choice of cohorts, whose limit it checks.
package dominance

import (
	"cmp"
	"math/big"
	"slices"
)

// Find returns those hospitals in rising order. A hospital is an index into records.
func Find[H int | uint32, Sum ~[]H](sums []Sum, records []uint64) []H {
	return FindInRanges(sums, records, records)
}

// FindInRanges is [Find] for a subgroup, of which only the least and the most that each hospital holds is known.
// It takes each in turn to have its most, and all the others their least.
func FindInRanges[H int | uint32, Sum ~[]H](sums []Sum, least, most []uint64) []H {
	s := newSpan(sums, least)
	return those[H](s, func(h int) bool { return s.isExposed(h, most[h]) })
}

// FindForOutsiders is [FindInRanges] for a reader who has no records to take out.
func FindForOutsiders[H int | uint32, Sum ~[]H](sums []Sum, least, most []uint64) []H {
	s := newSpan(sums, least)
	return those[H](s, func(h int) bool {
		c, enough := s.classOf[h], s.enoughFor(h, most[h])
		return s.records[c].Cmp(enough) < 0 && s.partWith(c).lightest(c).Cmp(enough) < 0
	})
}

// TiedTo returns those, of so many hospitals, that the sums tie to some who are in them. No sum over any of the others could show more of those, whatever their sizes.
func TiedTo(sums [][]int, some []int, hospitals int) []int {
	s := newSpan(sums, make([]uint64, hospitals))
	for _, h := range some {
		s.partWith(s.classOf[h])
	}
	return those[int](s, func(h int) bool { return s.parts[s.classOf[h]].rows != nil })
}

func those[H int | uint32](s *span, isOver func(h int) bool) (hospitals []H) {
	for h, c := range s.classOf {
		if s.isSummed[c] && isOver(h) {
			hospitals = append(hospitals, H(h))
		}
	}
	return hospitals
}

// A span is all the combinations of some sums. Hospitals that are in the same sums form a class, and always have the same coefficient.
type span struct {
	tableau
	least    []uint64
	classOf  []int
	members  [][]int // of each class, the largest first
	isSummed []bool
	parts    map[int]tableau // by class, once known; each search there starts where the last one ended
}

func newSpan[H int | uint32, Sum ~[]H](sums []Sum, least []uint64) *span {
	s := &span{tableau: tableau{rows: map[int]vector{}}, parts: map[int]tableau{}, least: least, classOf: make([]int, len(least)), members: [][]int{nil}, isSummed: []bool{false}}
	for h := range least {
		s.members[0] = append(s.members[0], h)
	}
	for _, sum := range sums {
		isIn := make([]bool, len(least))
		for _, h := range sum {
			isIn[h] = true
		}
		s.divideBy(isIn)
	}
	for _, members := range s.members {
		slices.SortFunc(members, func(a, b int) int { return cmp.Compare(least[b], least[a]) })
		total := new(big.Rat)
		for _, h := range members {
			total.Add(total, rat(least[h]))
		}
		s.records = append(s.records, total)
	}
	// Each sum less the one before spans the same, and has few entries.
	before := make([]int64, len(s.members))
	for _, sum := range sums {
		now, change := make([]int64, len(before)), vector{}
		for _, h := range sum {
			now[s.classOf[h]] = 1
		}
		for c := range now {
			if now[c] != before[c] {
				change[c] = big.NewRat(now[c]-before[c], 1)
			}
		}
		s.add(change)
		before = now
	}
	return s
}

// divideBy splits each class that a sum has only a part of.
func (s *span) divideBy(isIn []bool) {
	for c, members := range s.members {
		if !slices.ContainsFunc(members, func(h int) bool { return isIn[h] }) {
			continue
		}
		if out := slices.DeleteFunc(slices.Clone(members), func(h int) bool { return isIn[h] }); len(out) > 0 {
			for _, h := range out {
				s.classOf[h] = len(s.members)
			}
			s.members[c] = slices.DeleteFunc(members, func(h int) bool { return !isIn[h] })
			s.members, s.isSummed = append(s.members, out), append(s.isSummed, s.isSummed[c])
		}
		s.isSummed[c] = true
	}
}

func rat(n uint64) *big.Rat { return new(big.Rat).SetUint64(n) }

// enoughFor returns the weight that a combination needs if it takes h once: h's own, and a third of the most that h can have.
func (s *span) enoughFor(h int, most uint64) *big.Rat {
	enough := new(big.Rat).Quo(rat(most), rat(3))
	return enough.Add(enough, rat(s.least[h]))
}

func (s *span) partWith(c int) tableau {
	if _, known := s.parts[c]; !known {
		part := s.around(c)
		for _, d := range part.columns() {
			s.parts[d] = part
		}
	}
	return s.parts[c]
}

// largestBeside returns the records of the largest hospital in a class, other than h. No other there could take more out.
func (s *span) largestBeside(h, class int) *big.Rat {
	if i := slices.IndexFunc(s.members[class], func(other int) bool { return other != h }); i >= 0 {
		return rat(s.least[s.members[class][i]])
	}
	return new(big.Rat)
}

// isExposed tries an observer from each class that the sums tie to h's.
func (s *span) isExposed(h int, most uint64) bool {
	c, enough := s.classOf[h], s.enoughFor(h, most)
	if new(big.Rat).Sub(s.records[c], s.largestBeside(h, c)).Cmp(enough) >= 0 {
		return false
	}
	t := s.partWith(c)
	// If several observers together cannot take enough out, none of them can alone.
	var anyCan func(classes []int) bool
	anyCan = func(classes []int) bool {
		without := tableau{t.rows, slices.Clone(s.records)}
		for _, d := range classes {
			without.records[d] = new(big.Rat).Sub(s.records[d], s.largestBeside(h, d))
		}
		half := len(classes) / 2
		return without.lightest(c).Cmp(enough) < 0 && (half == 0 || anyCan(classes[:half]) || anyCan(classes[half:]))
	}
	return anyCan(t.columns())
}
