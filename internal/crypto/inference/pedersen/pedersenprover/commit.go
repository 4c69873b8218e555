// Package pedersenprover makes the commitments that package pedersen describes, in constant time. A blinder must be uniform and secret.
package pedersenprover

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// ScalarBits is the length of the greatest scalar.
const ScalarBits = 253

// CommitValues returns a commitment to each value.
func CommitValues(values, blinders []group.Scalar) []group.Point {
	points := make([]group.Point, len(values))
	AddValues(points, values)
	return Blind(points, blinders)
}

// CommitProducts is [CommitValues] on U.
func CommitProducts(values, blinders []group.Scalar) []group.Point {
	points := make([]group.Point, len(values))
	group.AddTableMults(points, values, tableU())
	return Blind(points, blinders)
}

// Sparse returns the generators for vectors of so many bits, of which at most one is set in each of the spans.
func Sparse(bits int, spans []group.Span) *group.SparseBasis {
	return pedersen.Basis(bits).Sparse(bits, spans)
}

// AddValues adds values[i]·G to each commitment to a vector.
func AddValues(commitments []group.Point, values []group.Scalar) {
	group.AddTableMults(commitments, values, tableG())
}

// Commit returns a commitment to a vector whose entries are below 2^bits. Its cost
// is in proportion to bits.
func Commit(vector []scalars.Limbs, bits int, blinder *group.Scalar) *group.Point {
	return &commitPlanes(planes(vector, bits), []group.Scalar{*blinder})[0]
}

// CommitSmall returns a commitment to each vector, whose entries are below 2^bits.
// bits must be at least 1, and no vector may be longer than length.
func CommitSmall(vectors [][]uint16, length, bits int, blinders []group.Scalar) []group.Point {
	var all [][]uint64
	for _, vector := range vectors {
		for bit := range bits {
			plane := make([]uint64, words(length))
			for i, v := range vector {
				plane[i/64] |= uint64(v>>(bit&15)&1) << (i & 63)
			}
			all = append(all, plane)
		}
	}
	return commitPlanes(all, blinders)
}

// usesBuckets picks the quicker method. Without an accelerator, [Commit] is slow enough that a bucket is worth only one entry.
func usesBuckets(table, length int, accelerated bool) bool {
	return pedersen.BucketsWork(table) <= length || (!accelerated && table <= length)
}

// UsesBuckets reports whether [CommitFromTable] calls [NewBuckets].
func UsesBuckets(table, length int) bool { return usesBuckets(table, length, group.Accelerated()) }

// NewBuckets does the part of [CommitFromTable] that needs only the table's size.
func NewBuckets(indices [][]uint16, length, table int) *group.Buckets {
	return group.NewBuckets(indices, table, pedersen.Basis(length))
}

// Blind makes commitments of some sums of the generators, and returns them.
func Blind(sums []group.Point, blinders []group.Scalar) []group.Point {
	group.AddTableMults(sums, blinders, tableH())
	return sums
}

// CommitFromTable returns a commitment to each vector whose entry i is
// table[indices[i]]. The table must be public. No vector may be longer than length.
// This alone does not run in constant time: its addresses depend on the indices.
func CommitFromTable(indices [][]uint16, length int, table, blinders []group.Scalar) []group.Point {
	if usesBuckets(len(table), length, group.Accelerated()) {
		return Blind(NewBuckets(indices, length, len(table)).Weigh(table), blinders)
	}
	// With so many buckets, weighing them would cost more than this.
	points, limbs := make([]group.Point, len(indices)), scalars.LimbsOf(table)
	for k := range points {
		points[k] = *Commit(lists.Pick(limbs, indices[k]), ScalarBits, &blinders[k])
	}
	return points
}

// commitPlanes takes equally many bit planes for each blinder, lowest first.
func commitPlanes(planes [][]uint64, blinders []group.Scalar) []group.Point {
	sums, bits := group.SubsetSums(planes, pedersen.Basis(64*len(planes[0]))), len(planes)/len(blinders)
	points := make([]group.Point, len(blinders))
	for k := range points {
		for _, plane := range slices.Backward(sums[k*bits:][:bits]) {
			points[k].Add(&points[k], &points[k]).Add(&points[k], &plane)
		}
	}
	return Blind(points, blinders)
}

func words(bits int) int { return (bits + 63) / 64 }

// planes returns, for each bit, the vector of that bit of every entry.
func planes(vector []scalars.Limbs, bits int) [][]uint64 {
	out := slices.Collect(slices.Chunk(make([]uint64, bits*words(len(vector))), words(len(vector))))
	for word := range words(len(vector)) {
		entries := vector[64*word : min(64*word+64, len(vector))]
		for first := 0; first < bits; first += 64 {
			var square [64]uint64
			for i := range entries {
				square[i] = entries[i][first/64]
			}
			group.Transpose(&square)
			for bit := first; bit < min(first+64, bits); bit++ {
				out[bit][word] = square[bit-first]
			}
		}
	}
	return out
}
