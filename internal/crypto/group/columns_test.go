package group

import (
	"math"
	"slices"
	"testing"
)

func TestColumnsAgreeWithOnePointAtATime(t *testing.T) {
	for _, n := range []int{0, 1, laneCount, 2*laneCount + 3} {
		_, a := randomTerms(n)
		_, b := randomTerms(n)
		c := make([]Ciphertext, n)
		for i := range c {
			c[i] = Ciphertext{A: b[i], B: b[i]} // so b is doubled
		}
		sumA, sumB := slices.Clone(a), slices.Clone(b)
		AddHalves(sumA, sumB, c)
		factors, combined := []int64{-12345, math.MaxInt64, 0, math.MinInt64 + 1}, make([]Point, n)
		VarTimeSmallCombine(combined, factors, [][]Point{a, b, sumA, sumB})
		for i := range n {
			if !sumA[i].Equal(new(Point).Add(&a[i], &b[i])) || !sumB[i].Equal(new(Point).Add(&b[i], &b[i])) {
				t.Errorf("sum %d of %d is wrong", i, n)
			}
			if !combined[i].Equal(new(Point).VarTimeSmallMult(factors, []Point{a[i], b[i], sumA[i], sumB[i]})) {
				t.Errorf("combination %d of %d is wrong", i, n)
			}
		}
	}
}
