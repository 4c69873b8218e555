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
	got := NewBuckets(lists, len(factors), NewBasis(points)).Weigh(factors)
	few := NewBuckets(lists[:2], len(factors), NewBasis(points)).Weigh(factors)
	for k := range got {
		var want, product Point
		for i, index := range lists[k] {
			want.Add(&want, product.ScalarMult(&factors[index], &points[i]))
		}
		if !got[k].Equal(&want) || (k < len(few) && !few[k].Equal(&want)) {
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

func TestSparseSumsAreSubsetSums(t *testing.T) {
	const length = 512
	rng, basis := rand.New(rand.NewPCG(1, 2)), NewBasis(unrelatedPoints(length))
	for round := range 40 {
		var spans []Span
		for from := round % 3; from < length; from = spans[len(spans)-1].To + rng.IntN(2)*rng.IntN(70) {
			spans = append(spans, Span{from, min(from+1+rng.IntN(100), length)})
		}
		subsets := make([][]uint64, 1+round)
		for k := range subsets {
			for range length / 64 {
				subsets[k] = append(subsets[k], rng.Uint64())
			}
			for _, span := range spans {
				chosen := []int{-1, span.From + rng.IntN(span.To-span.From)}[min(rng.IntN(4), 1)]
				for i := span.From; i < span.To; i++ {
					subsets[k][i/64] &^= 1 << (i % 64)
					if i == chosen {
						subsets[k][i/64] |= 1 << (i % 64)
					}
				}
			}
		}
		want := SubsetSums(subsets, basis)
		for k, got := range basis.Sparse(length, spans).Sums(subsets) {
			if !got.Equal(&want[k]) {
				t.Fatalf("sum %d is wrong, with the spans %v", k, spans)
			}
		}
	}
}

func TestRemaindersWeighBucketsByTheirIndices(t *testing.T) {
	const indices, modulus = 12, 4
	buckets := NewBuckets([][]uint16{{0, 11, 5, 5, 2}, {7}, {}}, indices, NewBasis(unrelatedPoints(8)))
	var factors []Scalar
	for index := range uint64(indices) {
		factors = append(factors, *ScalarFromUint64(index % modulus))
	}
	want := buckets.Weigh(factors)
	for k, got := range buckets.Remainders(modulus) {
		if !got.Equal(&want[k]) {
			t.Errorf("sum %d is wrong", k)
		}
	}
}
