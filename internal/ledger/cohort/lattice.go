package cohort

import (
	"cmp"
	"slices"
)

// This is the exact test of what spread.go only has a sufficient one for: that no combination covers fewer than K hospitals, in any modulus.
//
// A hospital's pattern says which patches hold it. Take the differences between the patterns of two hospitals of one cell, and the
// lattice of their whole multiples and sums. A combination is constant on every cell exactly if its patches' coefficients give zero
// with all of that lattice. Now suppose that it is zero outside some set of fewer than K hospitals. If the differences among the others
// still generate the whole lattice, it is constant on every cell. Each cell has one of the others, so it is zero everywhere.
//
// A set for which that fails must hold one of any hospitals whose differences do generate the lattice, which leaves few sets to try.

// maxLatticeEntry keeps every product within an int64. A larger entry fails the test.
const maxLatticeEntry = 1 << 30

// A lattice has a basis in echelon form: the row at an index has zeros before it, and is nil or not zero there.
type lattice [][]int64

// add extends the lattice by a vector, which it takes over. It is Euclid's algorithm, a column at a time.
func (l lattice) add(v []int64) (grew, ok bool) {
	for i := range l {
		for v[i] != 0 {
			if l[i] == nil {
				l[i] = v
				return true, true
			}
			times := v[i] / l[i][i]
			for j := i; j < len(v); j++ {
				v[j] -= times * l[i][j]
				if max(v[j], -v[j]) > maxLatticeEntry {
					return grew, false
				}
			}
			if v[i] != 0 {
				l[i], v, grew = v, l[i], true
			}
		}
	}
	return grew, true
}

// fills reports whether a lattice that lies within another is all of it.
func (l lattice) fills(whole lattice) bool {
	for i, row := range whole {
		if row != nil && (l[i] == nil || (l[i][i] != row[i] && l[i][i] != -row[i])) {
			return false
		}
	}
	return true
}

// A kind is the hospitals of one cell that have the same pattern, and so the same coefficient.
type kind struct {
	cell, hospitals int
	pattern         uint
}

type latticeSearch struct {
	kinds          []kind // largest first, since a small set can hold few of those
	cells, patches int
	whole          lattice
	taken, spared  []bool // the kinds that the present set holds, and those that it has ruled out
	work           int
}

// coversEnough reports whether every combination covers no hospital or at least k. It is false too if that takes more than the work left.
// It also returns the patches that are no combination of the cells and earlier patches.
func coversEnough(k int, cells [][]int, patches []set, workLeft int) (safe bool, independent []set, work int) {
	s := latticeSearch{cells: len(cells), patches: len(patches), work: workLeft}
	for c, cell := range cells {
		if len(cell) < k {
			return false, nil, workLeft - s.work
		}
		first := len(s.kinds)
		for _, h := range cell {
			var pattern uint
			for i, patch := range patches {
				if patch[h] {
					pattern |= 1 << i
				}
			}
			if i := slices.IndexFunc(s.kinds[first:], func(k kind) bool { return k.pattern == pattern }); i >= 0 {
				s.kinds[first+i].hospitals++
			} else {
				s.kinds = append(s.kinds, kind{c, 1, pattern})
			}
		}
		s.work -= len(cell) * (len(patches) + len(s.kinds) - first)
	}
	slices.SortStableFunc(s.kinds, func(a, b kind) int { return cmp.Compare(b.hospitals, a.hospitals) })
	s.taken, s.spared = make([]bool, len(s.kinds)), make([]bool, len(s.kinds))
	s.whole, _ = s.generate()
	safe = s.whole != nil && s.survives(k-1)
	for i, row := range s.whole {
		if row != nil {
			independent = append(independent, patches[i])
		}
	}
	return safe, independent, workLeft - s.work
}

// generate returns the lattice of the kinds that are not taken, and some of those that suffice for it. It returns nil if it gives up.
func (s *latticeSearch) generate() (l lattice, used []int) {
	l, firsts := make(lattice, s.patches), slices.Repeat([]int{-1}, s.cells)
	s.work -= len(s.kinds)
	for i, k := range s.kinds {
		first := firsts[k.cell]
		if s.taken[i] {
			continue
		}
		if first < 0 {
			firsts[k.cell] = i
			continue
		}
		difference := make([]int64, s.patches)
		for j := range difference {
			difference[j] = int64(k.pattern>>j&1) - int64(s.kinds[first].pattern>>j&1)
		}
		grew, ok := l.add(difference)
		s.work -= (s.patches + 2) * (s.patches + 2)
		if !ok || s.work < 0 {
			return nil, nil
		}
		if grew {
			used = append(used, first, i)
			if s.whole != nil && l.fills(s.whole) {
				break
			}
		}
	}
	return l, used
}

// survives reports whether the lattice stays whole however up to so many more hospitals are taken.
func (s *latticeSearch) survives(allowed int) bool {
	l, used := s.generate()
	if l == nil || !l.fills(s.whole) {
		return false
	}
	for _, i := range used {
		if s.spared[i] || s.kinds[i].hospitals > allowed {
			continue
		}
		s.taken[i], s.spared[i] = true, true
		defer func() { s.spared[i] = false }()
		survived := s.survives(allowed - s.kinds[i].hospitals)
		s.taken[i] = false
		if !survived {
			return false
		}
	}
	return true
}
