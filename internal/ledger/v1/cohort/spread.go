package cohort

import "math/bits"

// No combination of cells and patches may cover fewer than K hospitals.
//
// Take one in which exactly the patches S have a coefficient other than zero, and look at one
// cell, whose coefficient is c. A hospital there in no patch of S gets c. One in exactly one
// gets c plus something that is not zero. So if c is zero the combination covers all of the
// second kind, and otherwise all of the first: at least the smaller number of the two.
//
// The spread of S is that number summed over the cells. If it is at least K for every S, no
// combination covers fewer. The argument never divides, so it holds in any modulus too: not
// even the parity of one hospital's count can be had.

// maxCutCell is the largest cell that a patch may cut, so that one word holds a cell's hospitals.
const maxCutCell = 64

// A spreadSearch goes through the sets of patches that include a new one. It knows a set of
// hospitals as one word for each cell.
type spreadSearch struct {
	k       int
	patches [][]uint64 // the old ones
	scratch []uint64

	worst int // the most by which a spread falls short of k
	short int // how many sets fall short
}

// lackOfSpread returns 0 if the last of the patches keeps every spread at k or more, and
// otherwise roughly how many hospitals it lacks.
func lackOfSpread(k int, cells [][]int, patches []set) float64 {
	words := make([][]uint64, len(patches))
	for i, patch := range patches {
		words[i] = make([]uint64, len(cells))
		for c, cell := range cells {
			for bit, h := range cell {
				if patch[h] {
					words[i][c] |= 1 << bit
				}
			}
		}
	}
	last := len(patches) - 1
	none := make([]uint64, len(cells))
	for c, cell := range cells {
		none[c] = (1<<len(cell) - 1) &^ words[last][c]
	}
	s := spreadSearch{k: k, patches: words[:last], scratch: make([]uint64, 2*len(cells)*last)}
	s.visit(0, none, words[last])
	// The second term, below 1, lets a search see progress while the worst case stays.
	return float64(s.worst) + float64(s.short)/float64(s.short+2)
}

// visit checks a set of patches, given who is in none of them and who in exactly one. Then it
// checks those that add old patches from the index next on.
func (s *spreadSearch) visit(next int, none, once []uint64) {
	spread := 0
	for c := range none {
		spread += min(bits.OnesCount64(none[c]), bits.OnesCount64(once[c]))
	}
	if spread < s.k {
		s.worst, s.short = max(s.worst, s.k-spread), s.short+1
	}
	n := len(none)
	for i := next; i < len(s.patches); i++ {
		newNone, newOnce := s.scratch[2*i*n:][:n], s.scratch[(2*i+1)*n:][:n]
		for c, patch := range s.patches[i] {
			newNone[c], newOnce[c] = none[c]&^patch, once[c]&^patch|none[c]&patch
		}
		s.visit(i+1, newNone, newOnce)
	}
}
