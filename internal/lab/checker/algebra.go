package checker

import (
	"math"
	"math/big"
	"slices"

	"github.com/tallyboard/tallyboard/internal/ledger/dominance"
)

const (
	// searchLimit bounds the arithmetic of exposed.
	searchLimit = 4_000_000_000
	// nearZero is far above the rounding error of a squared length.
	nearZero = 1e-9
)

// exposed returns fewer than k seats that some rational combination of the cohorts covers alone, or nil.
// The cells here are the seats that no cohort tells apart, so a combination covers whole ones.
//
// One lies within a set of cells exactly if their unit vectors are dependent once the cohorts are projected out.
// Floating point tries every set, and exact ranks confirm: the rank falls when those columns are dropped.
func exposed(cohorts, cells []group, k int) (leak group, decided bool) {
	if !slices.ContainsFunc(cells, func(cell group) bool { return len(cell) < k }) {
		return nil, true
	}
	axes, whole := orthonormal(matrix(cohorts, cells)), rank(cohorts, cells, nil)
	products := make([][]float64, len(cells)) // of what is left of the unit vectors
	for i := range cells {
		products[i] = make([]float64, len(cells))
		products[i][i] = 1
		for _, axis := range axes {
			addMultiple(products[i], -axis[i], axis)
		}
	}

	work := 0
	var search func(from int, products [][]float64, dropped []int, seats group) group
	search = func(from int, products [][]float64, dropped []int, seats group) group {
		for i := from; i < len(cells) && work < searchLimit; i++ {
			if len(seats)+len(cells[i]) >= k {
				continue
			}
			if products[i][i] < nearZero {
				if rank(cohorts, cells, append(dropped, i)) < whole {
					return slices.Concat(seats, cells[i])
				}
				work = searchLimit // rounding has misled us
			} else if len(seats)+len(cells[i])+1 < k {
				rest := make([][]float64, len(cells))
				for j := i + 1; j < len(cells); j++ {
					rest[j], work = slices.Clone(products[j]), work+len(cells)
					addMultiple(rest[j], -products[i][j]/products[i][i], products[i])
				}
				if leak := search(i+1, rest, append(dropped, i), slices.Concat(seats, cells[i])); leak != nil {
					return leak
				}
			}
		}
		return nil
	}
	leak = search(0, products, nil, nil)
	return leak, leak != nil || work < searchLimit && len(axes) == whole
}

// dominated returns the seats that hold over 75% of some combination of the cohorts, or of a subgroup in one, less any one other seat.
func (p *Panel) dominated(cohorts []group) (seats group) {
	for i := 0; len(cohorts) > 0 && i <= len(p.Seats[0].Subgroups); i++ {
		m := p.measures()[i]
		seats = append(seats, dominance.FindInRanges(cohorts, m.least, m.most)...)
	}
	slices.Sort(seats)
	return slices.Compact(seats)
}

// matrix has a row for each cohort and a column for each cell.
func matrix(cohorts, cells []group) (rows [][]float64) {
	for _, cohort := range cohorts {
		row := make([]float64, len(cells))
		for i, cell := range cells {
			if cohort.has(cell[0]) {
				row[i] = 1
			}
		}
		rows = append(rows, row)
	}
	return rows
}

// orthonormal returns a basis of the rows' span.
func orthonormal(rows [][]float64) (axes [][]float64) {
	dot := func(a, b []float64) (sum float64) {
		for i := range a {
			sum += a[i] * b[i]
		}
		return sum
	}
	for _, row := range rows {
		rest := slices.Clone(row)
		for _, axis := range axes {
			addMultiple(rest, -dot(rest, axis), axis)
		}
		if square := dot(rest, rest); square > nearZero {
			axis := make([]float64, len(rest))
			addMultiple(axis, 1/math.Sqrt(square), rest)
			axes = append(axes, axis)
		}
	}
	return axes
}

func addMultiple(to []float64, factor float64, row []float64) {
	for i, x := range row {
		to[i] += factor * x
	}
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
