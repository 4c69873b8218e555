package rowprover

import "github.com/tallyboard/tallyboard/internal/crypto/rowproof"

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

// digits returns the bits of a count within the bound, in constant time.
func digits(s rowproof.Slot, count uint64) uint64 {
	last := s.Width - 1
	top := count >> last
	return (count - -top&s.Weight(last)) | top<<last
}
