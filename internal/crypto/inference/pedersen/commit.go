package pedersen

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/wide"
)

// ScalarBits is the length of the greatest scalar.
const ScalarBits = 253

// CommitValues returns a commitment to each value.
func CommitValues(values, blinders []group.Scalar) []group.Point {
	points := make([]group.Point, len(values))
	group.AddTableMults(points, values, tableG())
	group.AddTableMults(points, blinders, tableH())
	return points
}

// CommitBits returns a commitment to each vector of bits. Entry c is bit c%64 of
// word c/64. The vectors must be equally long, and 32 or more at once are fastest.
func CommitBits(vectors [][]uint64, blinders []group.Scalar) []group.Point {
	points := group.SubsetSums(vectors, basis(64*len(vectors[0])))
	group.AddTableMults(points, blinders, tableH())
	return points
}

// Commit returns a commitment to a vector whose entries are below 2^bits, and
// whose length is a multiple of 64. Its cost is in proportion to bits.
func Commit(vector []wide.Limbs, bits int, blinder *group.Scalar) *group.Point {
	var sum, blinding group.Point
	for _, plane := range slices.Backward(group.SubsetSums(planes(vector, bits), basis(len(vector)))) {
		sum.Add(sum.Add(&sum, &sum), &plane)
	}
	return sum.Add(&sum, blinding.TableMult(blinder, tableH()))
}

// planes returns, for each bit, the vector of that bit of every entry.
func planes(vector []wide.Limbs, bits int) [][]uint64 {
	out := make([][]uint64, bits)
	for bit := range out {
		out[bit] = make([]uint64, len(vector)/64)
	}
	for word := range len(vector) / 64 {
		for first := 0; first < bits; first += 64 {
			var square [64]uint64
			for i := range square {
				square[i] = vector[64*word+i][first/64]
			}
			Transpose(&square)
			for bit := first; bit < min(first+64, bits); bit++ {
				out[bit][word] = square[bit-first]
			}
		}
	}
	return out
}

// Transpose moves bit j of word i to bit i of word j.
func Transpose(square *[64]uint64) {
	for step, mask := 32, uint64(1<<32-1); step > 0; step, mask = step/2, mask^mask<<(step/2) {
		for i := 0; i < 64; i = (i + step + 1) &^ step {
			swap := (square[i&63]>>(step&63) ^ square[(i+step)&63]) & mask
			square[i&63] ^= swap << (step & 63)
			square[(i+step)&63] ^= swap
		}
	}
}
