package group

import "math"

// Buckets has, for each of some lists of indices, the sum of the basis points at which the list has each index. It is immutable.
type Buckets struct {
	lists, stride int
	points        []Point // by index, and then by list
}

// NewBuckets takes indices below n. The addresses that it uses depend on them.
func NewBuckets(indices [][]uint16, n int, b *Basis) *Buckets {
	fill, stride := fillBuckets, len(indices)
	if lanes != nil && n <= math.MaxInt16 {
		fill, stride = lanes.fillBuckets, (len(indices)+laneCount-1)/laneCount*laneCount
	}
	buckets := &Buckets{len(indices), stride, make([]Point, n*stride)}
	fill(buckets.points, stride, indices, b)
	return buckets
}

// Weigh returns, for each list, Σ factors[indices[i]]·(point i of the basis). The factors must be public.
func (b *Buckets) Weigh(factors []Scalar) []Point {
	sums := make([]Point, b.stride)
	// All lanes together take as long as five lists one by one, and a small hospital has fewer.
	if lanes == nil || b.lists >= 5 {
		VarTimeCombine(sums, factors, b.points, b.stride)
		return sums[:b.lists]
	}
	own := make([]Point, len(factors))
	for k := range b.lists {
		for index := range own {
			own[index].Add(&b.points[index*b.stride+k], new(Point)) // an empty bucket could have a z of 1, and so take less time
		}
		sums[k].VarTimeMultiScalarMult(factors, own)
	}
	return sums[:b.lists]
}

// Remainders is [Buckets.Weigh] where each factor is its index modulo n. It takes about one addition for each bucket.
func (b *Buckets) Remainders(n int) []Point {
	sums, above := make([]Point, b.lists), make([]Point, b.lists)
	toSums, toAbove := pointers(sums), pointers(above)
	for remainder := n - 1; remainder > 0; remainder-- {
		for at := remainder * b.stride; at < len(b.points); at += n * b.stride {
			addEach(toAbove, pointers(b.points[at:][:b.lists]))
		}
		addEach(toSums, toAbove)
	}
	return sums
}

// fillBuckets adds point i to buckets[indices[k][i]·stride + k], for each list k.
func fillBuckets(buckets []Point, stride int, indices [][]uint16, b *Basis) {
	for i := range buckets {
		buckets[i].put(identity)
	}
	sums := b.portable()
	for k, list := range indices {
		for i, index := range list {
			buckets[int(index)*stride+k].e.addAffine(&sums[i/4*16+1<<(i%4)])
		}
	}
}
