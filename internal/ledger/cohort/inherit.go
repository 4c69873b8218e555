package cohort

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/dominance"
)

// A history may have been made under a limit that counted an observer's own records as cover. Its weak cells cannot be mended.
// To join one to another cell, or to leave it out, would still let a model's new score be subtracted from its old one.
// So they are excluded from all further sums, with as few other hospitals as make what any old sum has of the excluded safe by itself.
// New sums then have none of those, and the difference from an old sum is two safe parts that do not overlap.
// Whoever the old sums tie to an exposed hospital is excluded too, or a new sum could take away what cover that one has left.

// A Measure is the whole sets of records or one subgroup of them, and the different sums that have counted it.
type Measure struct {
	Sizes      []Range
	Sums       [][]int
	WholeCells bool // as in [Rule]
}

// exposedBy returns the hospitals that hold over 75% of a combination of some sets.
func (m Measure) exposedBy(sets ...[]int) []int {
	var least, most []uint64
	for _, size := range m.Sizes {
		least, most = append(least, size.Least), append(most, size.Most)
	}
	return dominance.FindInRanges(sets, least, most)
}

// Keeps reports whether every combination of a history's cells and patches is within the limit. It reads no sums.
func (r Rule) Keeps(h History, measures []Measure) bool {
	return !slices.ContainsFunc(h.Cells, func(cell []int) bool { return !r.hides(cell, bare) }) &&
		!slices.ContainsFunc(measures, func(m Measure) bool { return !m.WholeCells && m.exposedBy(slices.Concat(h.Cells, h.Patches)...) != nil })
}

// An Inheritance is what can be made of a history that does not keep the limit. Hospitals in no sum may be in neither its cells nor excluded.
type Inheritance struct {
	History
	Excluded []int // from every further sum, in rising order
	Exposed  []int // those of them whom the sums so far expose
}

// Inherit takes measures of which the first is the whole sets, with every sum.
func (r Rule) Inherit(h History, measures []Measure) (in Inheritance) {
	h = r.asSummed(h, measures[0].Sums)
	exposed, isTied := make([][]int, len(measures)), r.mark()
	for i, m := range measures {
		exposed[i] = m.exposedBy(m.Sums...)
		isTied.put(dominance.TiedTo(m.Sums, exposed[i], len(m.Sizes)), true)
	}
	in.Exposed = slices.Compact(slices.Sorted(slices.Values(slices.Concat(exposed...))))

	// The cells that patches cut stay or go together. Any other may be divided.
	var pieces [][]int
	var cut History
	for isCut, i := r.mark(h.Patches...), 0; i < len(h.Cells); i++ {
		if cell := h.Cells[i]; isCut.meets(cell) {
			cut.Cells, cut.Patches = append(cut.Cells, cell), h.Patches
		} else if r.hides(cell, bare) {
			pieces = append(pieces, r.divide(cell)...)
		}
	}
	if len(cut.Cells) > 0 && r.Keeps(cut, measures) {
		pieces = append(pieces, slices.Concat(cut.Cells...))
	}
	pieces = slices.DeleteFunc(pieces, isTied.meets)
	slices.SortStableFunc(pieces, func(a, b []int) int { return cmp.Compare(r.recordsOf(b), r.recordsOf(a)) })

	// To exclude everyone is safe. The largest pieces are let back first, and many at once where that is safe too.
	isExcluded := r.mark(h.Cells...)
	var letBack func(pieces [][]int)
	letBack = func(pieces [][]int) {
		isExcluded.put(slices.Concat(pieces...), false)
		for i, m := range measures {
			if m.givesMoreAway(isExcluded, exposed[i]) {
				isExcluded.put(slices.Concat(pieces...), true)
				if half := len(pieces) / 2; half > 0 {
					letBack(pieces[:half])
					letBack(pieces[half:])
				}
				return
			}
		}
	}
	letBack(pieces)

	for _, cell := range h.Cells {
		if kept := isExcluded.outside(cell); len(kept) > 0 {
			in.Cells = append(in.Cells, kept)
		}
	}
	if !isExcluded.meets(slices.Concat(cut.Cells...)) {
		in.Patches = cut.Patches
	}
	in.Excluded = r.without(slices.Sorted(slices.Values(slices.Concat(h.Cells...))), slices.Concat(in.Cells...))
	return in
}

// asSummed forgets what no sum has used. If the hospitals that no sum tells apart are always K or more, those are the cells.
func (r Rule) asSummed(h History, sums [][]int) History {
	in := make([][]int, len(r.Records))
	for i, sum := range sums {
		for _, hospital := range sum {
			in[hospital] = append(in[hospital], i)
		}
	}
	var alike [][]int
	places := map[string]int{}
	for hospital, of := range in {
		if len(of) == 0 {
			continue
		}
		key := fmt.Sprint(of)
		if _, known := places[key]; !known {
			places[key], alike = len(alike), append(alike, nil)
		}
		alike[places[key]] = append(alike[places[key]], hospital)
	}
	if !slices.ContainsFunc(alike, func(cell []int) bool { return len(cell) < r.K }) {
		return History{Cells: alike}
	}
	isUsed := r.mark(slices.Concat(sums, h.Patches)...)
	return History{Cells: slices.DeleteFunc(slices.Clone(h.Cells), func(cell []int) bool { return !isUsed.meets(cell) }), Patches: h.Patches}
}

// givesMoreAway reports whether sums without the excluded could expose any hospital but these, or take any cover from an old sum so that the rest is over the limit.
func (m Measure) givesMoreAway(isExcluded set, exposed []int) bool {
	var left [][]int // of each sum, once later ones have been subtracted
	for _, sum := range m.Sums {
		rest := slices.DeleteFunc(slices.Clone(sum), func(h int) bool { return !isExcluded[h] })
		if !m.hides(rest) && len(rest) < len(sum) {
			return true
		}
		left = append(left, rest)
	}
	return slices.ContainsFunc(m.exposedBy(left...), func(h int) bool { return !slices.Contains(exposed, h) })
}

func (m Measure) hides(hospitals []int) bool {
	var p portion
	for _, h := range hospitals {
		p = p.with(m.Sizes[h], bare)
	}
	return p.lacks() == 0
}
