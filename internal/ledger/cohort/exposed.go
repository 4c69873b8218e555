package cohort

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"math/big"
	"slices"
)

// maxLeakWork bounds the arithmetic of the search for a leak, which is NP-hard in general.
const maxLeakWork = 200_000_000

// ErrUndecided means that the search for a leak was too large to finish. An audit must count
// it as a failure.
var ErrUndecided = errors.New("the cohorts are too many and too varied to rule out a leak")

// Leak is a combination of decrypted sums that covers too few hospitals.
type Leak struct {
	Hospitals []int            // those it covers, in rising order
	Weights   map[int]*big.Rat // the multiple to take of each cohort's sum, by index
}

// Exposed looks for a linear combination of the cohorts' sums that covers at least
// one hospital and fewer than k. It returns one that covers the fewest, or nil if
// there is none. The arithmetic is exact, and it shares no argument or code with [Rule].
func Exposed(cohorts [][]int, k int) (*Leak, error) { return exposed(cohorts, k, maxLeakWork) }

func exposed(cohorts [][]int, k, workLeft int) (*Leak, error) {
	classes := classesOf(cohorts)
	if len(classes) == 0 || len(classes[len(classes)-1].hospitals) >= k {
		return nil, nil
	}

	s := leakSearch{classes: classes, workLeft: workLeft, settled: make([]bool, len(classes))}
	basis, _ := s.eliminate(independentSums(classes, len(cohorts)), len(classes), nil)
	checks := s.checksOf(basis)
	for allowed := 1; allowed < k && s.workLeft >= 0; allowed++ {
		if covered := s.find(checks, allowed); covered != nil {
			return s.leakWithin(basis, covered), nil
		}
	}
	if s.workLeft < 0 {
		return nil, ErrUndecided
	}
	return nil, nil
}

// independentSums returns the sums of those cohorts that are no combination of earlier ones. A long
// history has far more cohorts than classes, and there are at most as many of these as classes.
//
// It keeps the checks of the sums so far, and a cohort is new if it fails one. The cohort before it
// passes them all, so only the classes in which the two differ need be added up.
func independentSums(classes []class, cohorts int) (sums []combination) {
	checks, one := make([]vector, len(classes)), big.NewRat(1, 1)
	for c := range checks {
		checks[c] = vector{c: one}
	}
	passed, holds := make([]int, len(classes)), make([]bool, len(classes)) // of each class: how many of its cohorts, and whether this is one
	for i := range cohorts {
		change := make([]*big.Rat, len(classes))
		for c, class := range classes {
			held := holds[c]
			holds[c] = passed[c] < len(class.cohorts) && class.cohorts[passed[c]] == i
			if holds[c] {
				passed[c]++
			}
			if holds[c] && !held {
				change[c] = one
			} else if held && !holds[c] {
				change[c] = big.NewRat(-1, 1)
			}
		}
		before := len(checks)
		checks = passing(checks, change)
		if len(checks) == before {
			continue
		}
		sum := combination{vector{}, vector{i: one}}
		for c := range classes {
			if holds[c] {
				sum.covers[c] = one
			}
		}
		sums = append(sums, sum)
	}
	return sums
}

// passing returns checks that span those whose product with a row is zero. That is one fewer, unless it is all of them.
func passing(checks []vector, row []*big.Rat) []vector {
	products, pivot := vector{}, -1
	for i, check := range checks {
		var product big.Rat
		for c, x := range check {
			if row[c] != nil {
				product.Add(&product, new(big.Rat).Mul(x, row[c]))
			}
		}
		if product.Sign() == 0 {
			continue
		}
		products[i] = new(big.Rat).Set(&product)
		if pivot < 0 || len(check) < len(checks[pivot]) {
			pivot = i
		}
	}
	if pivot < 0 {
		return checks
	}
	for i, product := range products {
		if i != pivot {
			checks[i] = checks[i].minus(new(big.Rat).Quo(product, products[pivot]), checks[pivot])
		}
	}
	return slices.Delete(checks, pivot, pivot+1)
}

// A class is the hospitals that are in exactly the same cohorts. A combination
// covers all of a class or none of it.
type class struct{ hospitals, cohorts []int }

// classesOf returns the classes, largest first.
func classesOf(cohorts [][]int) []class {
	in := map[int][]int{}
	for i, cohort := range cohorts {
		for _, h := range cohort {
			if n := len(in[h]); n == 0 || in[h][n-1] != i {
				in[h] = append(in[h], i)
			}
		}
	}
	var classes []class
	for _, h := range slices.SortedFunc(maps.Keys(in), func(a, b int) int { return slices.Compare(in[a], in[b]) }) {
		if len(classes) == 0 || !slices.Equal(classes[len(classes)-1].cohorts, in[h]) {
			classes = append(classes, class{cohorts: in[h]})
		}
		last := &classes[len(classes)-1]
		last.hospitals = append(last.hospitals, h)
	}
	slices.SortStableFunc(classes, func(a, b class) int { return cmp.Compare(len(b.hospitals), len(a.hospitals)) })
	return classes
}

// A vector holds only its entries that are not zero.
type vector map[int]*big.Rat

// minus returns v − factor·w.
func (v vector) minus(factor *big.Rat, w vector) vector {
	result := maps.Clone(v)
	for i, x := range w {
		entry := new(big.Rat).Mul(factor, x)
		result[i] = entry.Sub(cmp.Or(v[i], new(big.Rat)), entry)
		if entry.Sign() == 0 {
			delete(result, i)
		}
	}
	return result
}

// A combination of rows has a coefficient for each column and a weight for each row. For sums,
// the columns are classes and the rows are cohorts.
type combination struct{ covers, weights vector }

// A leakSearch works with checks. A check gives a number to each class, such that the numbers in
// every cohort add up to zero. A combination of sums that covers one class of a check must
// therefore cover another, which leaves few ways to go on.
type leakSearch struct {
	classes  []class
	workLeft int    // the work that it may still do; negative once it has given up
	settled  []bool // the classes that the present branch covers, or has ruled out
}

// checksOf returns checks that span all the checks of some sums.
func (s *leakSearch) checksOf(sums []combination) (checks []combination) {
	columns := make([]combination, len(s.classes))
	for c := range columns {
		columns[c] = combination{vector{}, vector{c: big.NewRat(1, 1)}}
	}
	for i, sum := range sums {
		for c, x := range sum.covers {
			columns[c].covers[i] = x
		}
	}
	_, dependent := s.eliminate(columns, len(sums), nil)
	for _, d := range dependent {
		checks = append(checks, combination{d.weights, vector{}})
	}
	return checks
}

// find returns classes of at most allowed hospitals that some combination stays within, or nil.
func (s *leakSearch) find(checks []combination, allowed int) []int {
	defer clear(s.settled)
	for c, class := range s.classes {
		// A combination that covers an earlier class would have been found already.
		s.settled[c] = true
		if len(class.hospitals) > allowed {
			continue
		}
		check, others := s.cancel(checks, c)
		if s.workLeft < 0 {
			return nil
		}
		if check == nil {
			return []int{c}
		}
		if more := s.extend(*check, others, allowed-len(class.hospitals)); more != nil {
			return append(more, c)
		}
	}
	return nil
}

// extend returns further classes, of at most allowed hospitals, that complete a leak with those
// covered so far. Of the covered, check has only the first, and others span the checks that have none.
func (s *leakSearch) extend(check combination, others []combination, allowed int) []int {
	for _, c := range slices.Sorted(maps.Keys(check.covers)) {
		left := allowed - len(s.classes[c].hospitals)
		if s.settled[c] || left < 0 {
			continue
		}
		s.settled[c] = true
		defer func() { s.settled[c] = false }()

		s.workLeft -= len(others)
		if s.workLeft < 0 {
			return nil
		}
		if !slices.ContainsFunc(others, func(other combination) bool { return other.covers[c] != nil }) {
			return []int{c}
		}
		if left == 0 {
			continue
		}
		pivot, rest := s.cancel(others, c)
		if s.workLeft < 0 {
			return nil
		}
		if more := s.extend(s.subtract(check, *pivot, c), rest, left); more != nil {
			return append(more, c)
		}
	}
	return nil
}

// leakWithin returns a combination of sums that covers only these classes. There must be one.
func (s *leakSearch) leakWithin(basis []combination, covered []int) *Leak {
	s.workLeft = math.MaxInt
	_, within := s.eliminate(basis, len(s.classes), covered)
	leak := &Leak{Weights: within[0].weights}
	for c := range within[0].covers {
		leak.Hospitals = append(leak.Hospitals, s.classes[c].hospitals...)
	}
	slices.Sort(leak.Hospitals)
	return leak
}

// eliminate cancels every column but those to keep. It returns the pivots, which are
// independent, and what is left of the other rows.
func (s *leakSearch) eliminate(rows []combination, columns int, keep []int) (pivots, rest []combination) {
	for c := range columns {
		if slices.Contains(keep, c) {
			continue
		}
		var pivot *combination
		pivot, rows = s.cancel(rows, c)
		if pivot != nil {
			pivots = append(pivots, *pivot)
		}
	}
	return pivots, rows
}

// cancel is one step of Gaussian elimination. It returns the shortest row that has column c, if
// there is one, and others that span all those that do not.
func (s *leakSearch) cancel(rows []combination, c int) (pivot *combination, rest []combination) {
	for i, row := range rows {
		if row.covers[c] != nil && (pivot == nil || len(row.covers) < len(pivot.covers)) {
			pivot = &rows[i]
		}
	}
	for i, row := range rows {
		s.workLeft--
		if s.workLeft < 0 {
			return nil, nil
		}
		if row.covers[c] == nil {
			rest = append(rest, row)
		} else if &rows[i] != pivot {
			rest = append(rest, s.subtract(row, *pivot, c))
		}
	}
	return pivot, rest
}

// subtract returns row less the multiple of pivot that cancels column c.
func (s *leakSearch) subtract(row, pivot combination, c int) combination {
	factor := new(big.Rat).Quo(row.covers[c], pivot.covers[c])
	row = combination{row.covers.minus(factor, pivot.covers), row.weights.minus(factor, pivot.weights)}
	s.workLeft -= (len(row.covers) + len(row.weights)) * (1 + factor.Num().BitLen()/64)
	return row
}
