package group

import (
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"
)

func unrelatedPoints(n int) []Point {
	points := make([]Point, n)
	for i := range points {
		points[i].ScalarBaseMult(RandomScalar())
	}
	return points
}

func TestSubsetSumsOfAPrefix(t *testing.T) {
	points := unrelatedPoints(192)
	basis := NewBasis(points)
	for _, n := range []int{1, 2, 8, 11} {
		subsets := [][]uint64{{0, 1<<64 - 1}}
		for len(subsets) < n {
			subsets = append(subsets, []uint64{rand.Uint64(), rand.Uint64()})
		}
		for k, got := range SubsetSums(subsets, basis) {
			var want Point
			for i := range 128 {
				if subsets[k][i/64]>>(i%64)&1 == 1 {
					want.Add(&want, &points[i])
				}
			}
			if !got.Equal(&want) {
				t.Errorf("subset %d of %d has the wrong sum", k, n)
			}
		}
	}
}

func TestVarTimeCombine(t *testing.T) {
	const stride = 20
	points, got := unrelatedPoints(4*stride), make([]Point, stride-1)
	factors := []Scalar{*ScalarFromInt64(1), *RandomScalar(), {}, *ScalarFromInt64(-1)}
	VarTimeCombine(got, factors, points, stride)
	for i := range got {
		var want, product Point
		for block := range factors {
			want.Add(&want, product.ScalarMult(&factors[block], &points[block*stride+i]))
		}
		if !got[i].Equal(&want) {
			t.Errorf("point %d is wrong", i)
		}
	}
}

func TestIndexedSums(t *testing.T) {
	points := unrelatedPoints(21)
	factors := []Scalar{*RandomScalar(), {}, *RandomScalar(), *ScalarFromInt64(-1), *RandomScalar()}
	var lists [][]uint16
	for _, length := range []int{21, 0, 1, 20, 21, 7, 21, 3, 19} {
		list := make([]uint16, length)
		for i := range list {
			list[i] = uint16(rand.IntN(len(factors)))
		}
		lists = append(lists, list)
	}
	for k, got := range IndexedSums(lists, factors, NewBasis(points)) {
		var want, product Point
		for i, index := range lists[k] {
			want.Add(&want, product.ScalarMult(&factors[index], &points[i]))
		}
		if !got.Equal(&want) {
			t.Errorf("list %d has the wrong sum", k)
		}
	}
}

func TestSlidingWindowsOnAnyScalar(t *testing.T) {
	points := unrelatedPoints(laneCount)
	rapid.Check(t, func(t *rapid.T) {
		factor, got := anyScalar.Draw(t, "factor"), make([]Point, laneCount)
		VarTimeCombine(got, []Scalar{*factor}, points, 0)
		if !got[3].Equal(new(Point).VarTimeMultiScalarMult([]Scalar{*factor}, points[3:4])) {
			t.Fatal("the product is wrong")
		}
	})
}
