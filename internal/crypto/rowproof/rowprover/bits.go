package rowprover

import (
	"encoding/binary"
	"math/bits"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
)

// The bits are the counts, so nothing here branches on one or uses one as an index.

// bitVector holds bit k as bit k%64 of word k/64.
type bitVector []uint64

func newBitMatrix(vectors, length int) []bitVector {
	matrix := make([]bitVector, vectors)
	for i := range matrix {
		matrix[i] = make(bitVector, (length+63)/64)
	}
	return matrix
}

func (v bitVector) or(k int, bit uint64) {
	v[k/64] |= bit << (k % 64)
}

func (v bitVector) xor(a, b bitVector) bitVector {
	for k := range v {
		v[k] = a[k] ^ b[k]
	}
	return v
}

// spread returns the counts' bits twice: b_i for each row i, and for each column
// its bit in every row. Row 0 is empty.
func spread(l *rowproof.Layout, counts []uint64) (byRow, byColumn []bitVector) {
	byRow, byColumn = newBitMatrix(l.Rows+1, l.Columns), newBitMatrix(l.Columns, l.Rows+1)
	for j, at := range l.Places {
		s := l.Slots[at.Slot]
		digits := digits(s, counts[j])
		for k := range s.Width {
			byRow[at.Row].or(s.First+k, digits>>k&1)
			byColumn[s.First+k].or(at.Row, digits>>k&1)
		}
	}
	return byRow, byColumn
}

// summands are scalars as plain integers, which can be added under a mask and
// reduced once at the end.
type summands [][4]uint64

func newSummands(scalars []group.Scalar) summands {
	s := make(summands, len(scalars))
	for k := range s {
		b := scalars[k].Bytes()
		for limb := range s[k] {
			s[k][limb] = binary.LittleEndian.Uint64(b[8*limb:])
		}
	}
	return s
}

// sum adds up the scalars whose bit in v is 1.
func (s summands) sum(v bitVector) *group.Scalar {
	var s0, s1, s2, s3, s4, carry uint64
	for k := range uint(len(s)) {
		mask := -(v[k/64] >> (k % 64) & 1)
		a0, a1, a2, a3 := s[k][0]&mask, s[k][1]&mask, s[k][2]&mask, s[k][3]&mask
		s0, carry = bits.Add64(s0, a0, 0)
		s1, carry = bits.Add64(s1, a1, carry)
		s2, carry = bits.Add64(s2, a2, carry)
		s3, carry = bits.Add64(s3, a3, carry)
		s4 += carry
	}
	var wide [64]byte
	for limb, value := range [...]uint64{s0, s1, s2, s3, s4} {
		binary.LittleEndian.PutUint64(wide[8*limb:], value)
	}
	return group.ScalarFromUniform(&wide)
}

// digits returns the bits of a count within the bound, in constant time.
func digits(s rowproof.Slot, count uint64) uint64 {
	last := s.Width - 1
	top := count >> last
	return (count - -top&s.Weight(last)) | top<<last
}
