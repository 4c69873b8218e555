package dominance

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
)

// A vector holds only its entries that are not zero.
type vector map[int]*big.Rat

// plus returns v + factor·w.
func (v vector) plus(factor *big.Rat, w vector) vector {
	sum := maps.Clone(v)
	for j, x := range w {
		term := new(big.Rat).Mul(factor, x)
		sum[j] = term.Add(term, cmp.Or(v[j], new(big.Rat)))
	}
	maps.DeleteFunc(sum, func(_ int, x *big.Rat) bool { return x.Sign() == 0 })
	return sum
}

// A tableau is a basis of the sums, with a column for each class. Each row is filed under its
// pivot: a column in which it has 1 and every other row has 0.
type tableau struct {
	rows    map[int]vector
	records []*big.Rat // of each class
}

// add extends the basis to span one more sum.
func (t tableau) add(sum vector) {
	for _, pivot := range slices.Collect(maps.Keys(sum)) { // no row has another's pivot, so the order does not matter
		if row := t.rows[pivot]; row != nil {
			sum = sum.plus(new(big.Rat).Neg(sum[pivot]), row)
		}
	}
	if len(sum) > 0 {
		t.insert(sum, slices.Min(slices.Collect(maps.Keys(sum))))
	}
}

// columns returns those that any row has, rising.
func (t tableau) columns() (all []int) {
	for _, row := range t.rows {
		all = slices.AppendSeq(all, maps.Keys(row))
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// around returns the rows that shared columns tie to column c. No other could make a combination with c lighter.
func (t tableau) around(c int) tableau {
	part, reached := tableau{map[int]vector{}, t.records}, map[int]bool{c: true}
	for before := -1; before < len(part.rows); {
		before = len(part.rows)
		for pivot, row := range t.rows {
			if part.rows[pivot] == nil && slices.ContainsFunc(slices.Collect(maps.Keys(row)), func(j int) bool { return reached[j] }) {
				part.rows[pivot] = row
				for j := range row {
					reached[j] = true
				}
			}
		}
	}
	return part
}

// insert files a row, which has none of the pivots, under column c.
func (t tableau) insert(row vector, c int) {
	row = vector{}.plus(new(big.Rat).Inv(row[c]), row)
	for pivot, other := range t.rows {
		if other[c] != nil {
			t.rows[pivot] = other.plus(new(big.Rat).Neg(other[c]), row)
		}
	}
	t.rows[c] = row
}

func (t tableau) movePivot(from, to int) {
	row := t.rows[from]
	delete(t.rows, from)
	t.insert(row, to)
}

// lightest returns the fewest weighted records in any combination that takes class c once. It is
// the simplex method: the combination is c's row, and other rows are mixed in while that helps.
// Ties go to the lowest column (Bland's rule), so it cannot cycle.
func (t tableau) lightest(c int) *big.Rat {
	for _, pivot := range slices.Sorted(maps.Keys(t.rows)) {
		if t.rows[c] == nil && t.rows[pivot][c] != nil {
			t.movePivot(pivot, c)
		}
	}
	// A column at zero keeps the sign that it last had, which tells on which side it may move.
	negative := make([]bool, len(t.records))
	for j, x := range t.rows[c] {
		negative[j] = x.Sign() < 0
	}
	for t.improve(c, negative) {
	}
	return t.weigh(t.rows[c], negative)
}

// improve makes one step, or reports that c's row is the lightest.
func (t tableau) improve(c int, negative []bool) bool {
	for _, pivot := range slices.Sorted(maps.Keys(t.rows)) {
		if pivot == c {
			continue
		}
		// Mixing a row in adds its pivot's records, whichever way, and helps if the other columns then lose more.
		negative[pivot] = false
		others := t.weigh(t.rows[pivot], negative)
		others.Sub(others, t.records[pivot])
		if direction := -others.Sign(); others.Abs(others).Cmp(t.records[pivot]) > 0 {
			negative[pivot] = direction < 0
			t.movePivot(pivot, firstToVanish(t.rows[c], t.rows[pivot], direction, negative))
			return true
		}
	}
	return false
}

// weigh adds up a row's records, with each column's sign as given.
func (t tableau) weigh(row vector, negative []bool) *big.Rat {
	// Adding fractions one by one would reduce the sum each time, which is most of the work. The records are whole numbers.
	sum, below, term := new(big.Int), big.NewInt(1), new(big.Int)
	for j, x := range row {
		if term.Rem(below, x.Denom()).Sign() != 0 {
			term.Quo(x.Denom(), term.GCD(nil, nil, below, x.Denom()))
			sum.Mul(sum, term)
			below.Mul(below, term)
		}
		term.Mul(term.Mul(term.Quo(below, x.Denom()), x.Num()), t.records[j].Num())
		if negative[j] {
			term.Neg(term)
		}
		sum.Add(sum, term)
	}
	return new(big.Rat).SetFrac(sum, below)
}

// firstToVanish returns the column of v that reaches zero first as more of direction·row is added.
func firstToVanish(v, row vector, direction int, negative []bool) (first int) {
	var least *big.Rat
	for _, j := range slices.Sorted(maps.Keys(row)) {
		if rises := row[j].Sign() == direction; rises != negative[j] {
			continue
		}
		distance := new(big.Rat)
		if v[j] != nil {
			distance.Abs(distance.Quo(v[j], row[j]))
		}
		if least == nil || distance.Cmp(least) < 0 {
			first, least = j, distance
		}
	}
	return first
}
