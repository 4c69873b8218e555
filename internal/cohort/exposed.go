package cohort

import (
	"cmp"
	"errors"
	"maps"
	"math/big"
	"slices"
)

// maxLeakWork bounds the arithmetic of the search for a leak, which is NP-hard in general.
const maxLeakWork = 5_000_000

// ErrUndecided means that the cohorts were not made of whole cells, but that the
// search for a leak was too large to finish. An audit must count it as a failure.
var ErrUndecided = errors.New("the cohorts set fewer than K hospitals apart, and are too many to rule out a leak")

// Leak is a combination of opened sums that covers too few hospitals.
type Leak struct {
	Hospitals []int            // those it covers, in rising order
	Weights   map[int]*big.Rat // the multiple to take of each cohort's sum, by index
}

// Exposed looks for a linear combination of the cohorts' sums that covers at least
// one hospital and fewer than k. It returns one that covers the fewest, or nil if
// there is none. The arithmetic is exact, and for cohorts made of whole cells none
// is needed.
func Exposed(cohorts [][]int, k int) (*Leak, error) { return exposed(cohorts, k, maxLeakWork) }

func exposed(cohorts [][]int, k, budget int) (*Leak, error) {
	classes := classesOf(cohorts)
	if len(classes) == 0 || len(classes[len(classes)-1].hospitals) >= k {
		return nil, nil
	}

	sums := make([]combination, len(cohorts))
	for i := range sums {
		sums[i] = combination{vector{}, vector{i: big.NewRat(1, 1)}}
	}
	for c, class := range classes {
		for _, i := range class.cohorts {
			sums[i].covers[c] = big.NewRat(1, 1)
		}
	}
	s := leakSearch{classes, budget}
	basis := s.basis(sums)
	for allowed := 1; allowed < k && s.budget >= 0; allowed++ {
		if found := s.find(basis, 0, allowed); found != nil {
			leak := &Leak{Weights: found.weights}
			for c := range found.covers {
				leak.Hospitals = append(leak.Hospitals, classes[c].hospitals...)
			}
			slices.Sort(leak.Hospitals)
			return leak, nil
		}
	}
	if s.budget < 0 {
		return nil, ErrUndecided
	}
	return nil, nil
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
		if result[i] = entry.Sub(cmp.Or(v[i], new(big.Rat)), entry); entry.Sign() == 0 {
			delete(result, i)
		}
	}
	return result
}

// A combination of sums has a coefficient for each class and a weight for each cohort.
type combination struct{ covers, weights vector }

type leakSearch struct {
	classes []class
	budget  int // the work that it may still do; negative once it has given up
}

// find returns a combination of space that covers at most allowed hospitals from
// class c on, or nil. Each class is either cancelled or paid for.
func (s *leakSearch) find(space []combination, c, allowed int) *combination {
	if len(space) == 0 || s.budget < 0 {
		return nil
	}
	if c == len(s.classes) {
		return &space[0]
	}
	pivot, rest := s.cancel(space, c)
	if size := len(s.classes[c].hospitals); pivot != nil && size <= allowed {
		if found := s.find(space, c+1, allowed-size); found != nil {
			return found
		}
	}
	return s.find(rest, c+1, allowed)
}

// basis returns independent combinations that span the same space.
func (s *leakSearch) basis(space []combination) (basis []combination) {
	for c := range s.classes {
		var pivot *combination
		if pivot, space = s.cancel(space, c); pivot != nil {
			basis = append(basis, *pivot)
		}
	}
	return basis
}

// cancel is one step of Gaussian elimination. It returns a combination that covers
// class c, if there is one, and others that span all those that do not.
func (s *leakSearch) cancel(space []combination, c int) (pivot *combination, rest []combination) {
	for _, row := range space {
		if s.budget--; s.budget < 0 {
			return nil, nil
		}
		if row.covers[c] != nil {
			if pivot == nil {
				pivot = &row
				continue
			}
			factor := new(big.Rat).Quo(row.covers[c], pivot.covers[c])
			row = combination{row.covers.minus(factor, pivot.covers), row.weights.minus(factor, pivot.weights)}
			s.budget -= (len(row.covers) + len(row.weights)) * (1 + factor.Num().BitLen()/64)
		}
		if len(row.covers) > 0 {
			rest = append(rest, row)
		}
	}
	return pivot, rest
}
