package group

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

var sparePoints scalars.Spare[Point]

// IndexedSums returns, for each list of indices, Σ factors[indices[i]]·(point i of
// the basis). It adds each point to the bucket of its index, and then weighs the
// buckets, so it is fast if there are far fewer factors than points.
//
// The factors must be public. The addresses that it uses depend on the indices.
func IndexedSums(indices [][]uint16, factors []Scalar, b *Basis) []Point {
	fill, stride := fillBuckets, len(indices)
	if lanes != nil && len(factors) <= math.MaxInt16 {
		fill, stride = lanes.fillBuckets, (len(indices)+laneCount-1)/laneCount*laneCount
	}
	buckets, sums := sparePoints.Take(len(factors)*stride), make([]Point, stride)
	defer sparePoints.Give(buckets)
	fill(buckets, stride, indices, b)
	VarTimeCombine(sums, factors, buckets, stride)
	return sums[:len(indices)]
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
