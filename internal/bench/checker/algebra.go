package checker

import (
	"math/big"
	"slices"
)

// searchLimit bounds the sets of cells that exposed tries. There are any to try only
// if some cell is under K, which is a finding already.
const searchLimit = 2000

// exposed returns fewer than k seats that some rational combination of the cohorts covers alone, or nil.
//
// Every cohort is made of whole cells, so a combination gives one weight to all the seats of a cell, and covers
// whole cells. One that lies within a set of cells exists exactly if the rank falls when their columns are dropped.
func exposed(cohorts, cells []group, k int) group {
	whole, tries := -1, 0
	var search func(from int, dropped []int, seats group) group
	search = func(from int, dropped []int, seats group) group {
		for i := from; i < len(cells) && tries < searchLimit; i++ {
			more, within := append(slices.Clone(dropped), i), slices.Concat(seats, cells[i])
			if len(within) >= k {
				continue
			}
			if tries++; whole < 0 {
				whole = rank(cohorts, cells, nil)
			}
			if rank(cohorts, cells, more) < whole {
				return within
			}
			if leak := search(i+1, more, within); leak != nil {
				return leak
			}
		}
		return nil
	}
	return search(0, nil, nil)
}

// rank is that of the matrix with a row for each cohort and a column for each cell that is not dropped.
func rank(cohorts, cells []group, dropped []int) int {
	basis := map[int][]big.Rat{} // by the column of each row's first entry that is not zero
	for _, cohort := range cohorts {
		row := make([]big.Rat, len(cells))
		for i, cell := range cells {
			if cohort.has(cell[0]) && !slices.Contains(dropped, i) {
				row[i].SetInt64(1)
			}
		}
		for i := range row {
			if row[i].Sign() == 0 {
				continue
			}
			pivot := basis[i]
			if pivot == nil {
				basis[i] = row
				break
			}
			factor := new(big.Rat).Quo(&row[i], &pivot[i])
			for j := i; j < len(row); j++ {
				row[j].Sub(&row[j], new(big.Rat).Mul(factor, &pivot[j]))
			}
		}
	}
	return len(basis)
}
