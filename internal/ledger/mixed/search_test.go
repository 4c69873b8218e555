package mixed

import (
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger/cohort"
	"github.com/tallyboard/tallyboard/internal/ledger/dominance"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// A search tries every set of hospitals for one whose sum is safe beside those that are known: no combination of them may cover
// under K hospitals, or have over 75% of its records, or of a subgroup's, at one. It knows nothing of cells and patches.
type search struct {
	k        int
	sums     [][]int
	measures []measure
	primes   []int64 // the moduli in which combinations are tried

	classes []class
}

// A measure is what is known of each hospital's records, or of its part of a subgroup, and the sums that have counted those.
type measure struct {
	least, most []uint64
	sums        [][]int
}

// A class is the hospitals that are in the same sums, and so have the same coefficient in every combination.
type class struct {
	in      []int64 // 1 for each sum that has them
	size    int
	present []int
}

// maxTries bounds the sets that get the exact test of 75%, which takes about a millisecond.
const maxTries = 20_000

var errUndecided = errors.New("too many sets would have to be tried")

func (s search) classesOf(present []int) (classes []class) {
	places := map[string]int{}
	for h := range s.measures[0].least {
		in := make([]int64, len(s.sums))
		for i, sum := range s.sums {
			if slices.Contains(sum, h) {
				in[i] = 1
			}
		}
		if _, known := places[fmt.Sprint(in)]; !known {
			places[fmt.Sprint(in)], classes = len(classes), append(classes, class{in: in})
		}
		c := &classes[places[fmt.Sprint(in)]]
		c.size++
		if slices.Contains(present, h) {
			c.present = append(c.present, h)
		}
	}
	return classes
}

// find returns a safe cohort among those present, or nil if there is none.
func (s search) find(present []int) (found []int, err error) {
	s.classes = s.classesOf(present)
	tries := 0
	s.eachShape(nil, func(shape []int) (done bool) {
		return s.eachSet(shape, 0, 0, nil, func(set []int) (done bool) {
			if slices.ContainsFunc(s.measures, func(m measure) bool { return m.isPlainlyDominated(set) }) {
				return false
			}
			tries++
			if tries > maxTries {
				err = errUndecided
			} else if !slices.ContainsFunc(s.measures, func(m measure) bool { return m.isDominated(set) }) {
				found = slices.Sorted(slices.Values(set))
			}
			return found != nil || err != nil
		})
	})
	return found, err
}

// eachShape visits each way to take so many from each class that no combination covers under K. A new combination is the new
// sum less one of the old, so the set must be one of those, or differ from each at K hospitals.
func (s search) eachShape(shape []int, visit func([]int) bool) (done bool) {
	if len(shape) == len(s.classes) {
		taken := 0
		for _, n := range shape {
			taken += n
		}
		leaks := func(prime int64) bool {
			return s.isWithin(s.k-1, shape, 0, system{prime: prime}) && !s.isWithin(0, shape, 0, system{prime: prime})
		}
		return taken >= s.k && !slices.ContainsFunc(s.primes, leaks) && visit(shape)
	}
	for n := len(s.classes[len(shape)].present); n >= 0; n-- {
		if s.eachShape(append(shape, n), visit) {
			return true
		}
	}
	return false
}

// isWithin reports whether a combination that solves some equations differs from a set at no more than so many hospitals, from a class on.
// It gives each class the coefficient 1, or 0, or any other.
func (s search) isWithin(hospitals int, shape []int, from int, solves system) bool {
	if hospitals < 0 || from == len(shape) {
		return hospitals >= 0
	}
	c := s.classes[from]
	for coefficient, differing := range []int{shape[from], c.size - shape[from]} {
		if differing > hospitals {
			continue
		}
		if more, ok := solves.with(append(slices.Clone(c.in), int64(coefficient))); ok && s.isWithin(hospitals-differing, shape, from+1, more) {
			return true
		}
	}
	return s.isWithin(hospitals-c.size, shape, from+1, solves)
}

// fractions is a prime above any determinant of zeros and ones with up to 20 rows. So equations have a solution modulo it just if they have one in fractions.
const fractions = 1<<31 - 1

// A system is equations in echelon form, modulo a prime. The last term of each is its right side.
type system struct {
	prime     int64
	equations [][]int64
}

// with adds one, and reports whether they still have a solution.
func (s system) with(next []int64) (_ system, ok bool) {
	pivotOf := func(row []int64) int { return slices.IndexFunc(row, func(x int64) bool { return x != 0 }) }
	for _, row := range s.equations {
		pivot := pivotOf(row)
		factor := next[pivot]
		for i := range next {
			next[i] = (next[i]*row[pivot] - row[i]*factor) % s.prime
		}
	}
	if pivotOf(next) >= 0 {
		s.equations = append(slices.Clip(s.equations), next)
	}
	return s, pivotOf(next) < len(next)-1
}

// eachSet visits each set of a shape that begins with some hospitals. shape has how many are still to be taken, from a class and a place in it on.
func (s search) eachSet(shape []int, c, from int, set []int, visit func([]int) bool) (done bool) {
	switch {
	case c == len(shape):
		return visit(set)
	case shape[c] == 0:
		return s.eachSet(shape, c+1, 0, set, visit)
	}
	shape[c]--
	for i := from; i+shape[c] < len(s.classes[c].present) && !done; i++ {
		done = s.eachSet(shape, c, i+1, append(set, s.classes[c].present[i]), visit)
	}
	shape[c]++
	return done
}

func maskOf(hospitals []int) (mask uint64) {
	for _, h := range hospitals {
		mask |= 1 << h
	}
	return mask
}

// isPlainlyDominated is a quick part of isDominated: it tries only the set itself, and its difference from each sum.
func (m measure) isPlainlyDominated(set []int) bool {
	isDominated := func(mask uint64) bool {
		var total, needed uint64
		for h, least := range m.least {
			if mask>>h&1 == 1 {
				total, needed = total+3*least, max(needed, m.most[h]+3*least)
			}
		}
		return total < needed
	}
	own := maskOf(set)
	return isDominated(own) || slices.ContainsFunc(m.sums, func(sum []int) bool { return isDominated(own ^ maskOf(sum)) })
}

func (m measure) isDominated(set []int) bool {
	return dominance.FindInRanges(append(slices.Clip(m.sums), set), m.least, m.most) != nil
}

func TestTheSearchFindsASafeCohortExactlyIfThereIsOne(t *testing.T) {
	const hospitals, k = 9, 3
	random, outcomes := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	setOf := func(mask int) (set []int) {
		for h := range hospitals {
			if mask>>h&1 == 1 {
				set = append(set, h)
			}
		}
		return set
	}
	for range 150 {
		var records []uint64
		for range hospitals {
			records = append(records, 1<<random.IntN(5))
		}
		var sums [][]int
		isSafe := func(set []int) bool {
			with := append(slices.Clip(sums), set)
			parities := []uint64{0}
			for _, sum := range with {
				for _, parity := range parities {
					parities = append(parities, parity^maskOf(sum))
				}
			}
			leaks := func(parity uint64) bool { return parity != 0 && bits.OnesCount64(parity) < k }
			return len(set) >= k && !slices.ContainsFunc(parities, leaks) && lt.Must(cohort.Exposed(with, k)) == nil && dominance.Find(with, records) == nil
		}
		for range 12 {
			if set := setOf(random.IntN(1<<hospitals) | random.IntN(1<<hospitals)); isSafe(set) {
				sums = append(sums, set)
			}
		}
		present, exists := random.IntN(1<<hospitals), false
		for mask := present; mask > 0 && !exists; mask = (mask - 1) & present {
			exists = isSafe(setOf(mask))
		}
		found := lt.Must(search{k: k, primes: []int64{2, fractions}, sums: sums, measures: []measure{{records, records, sums}}}.find(setOf(present)))
		if (found != nil) != exists || (exists && !isSafe(found)) {
			t.Fatalf("beside %v of %v, it finds %v among %v", sums, records, found, setOf(present))
		}
		outcomes[exists]++
	}
	if outcomes[true] < 30 || outcomes[false] < 30 {
		t.Errorf("the panels are too much alike: %v", outcomes)
	}
}
