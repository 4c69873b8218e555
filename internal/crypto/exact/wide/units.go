package wide

import (
	"math/bits"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

// Units is a vector that meets only the values −1, 0 and 1.
type Units [][5]uint64

// NewUnits returns a vector that holds v.
func NewUnits(v []group.Scalar) Units {
	u := make(Units, len(v))
	for i, limbs := range LimbsOf(v) {
		copy(u[i][:], limbs[:])
	}
	return u
}

// At returns entry i.
func (u Units) At(i int) *group.Scalar { return reduce(u[i][:]) }

// Add adds factors[i]·values[i] to entry i, for each of the values.
func (u Units) Add(factors []Limbs, values []int64) {
	u, factors = u[:len(values)], factors[:len(values)]
	for i, v := range values {
		keep, flip := uint64(-(v & 1)), uint64(v>>63)
		s, x := &u[i], &factors[i]
		x0, x1, x2, x3 := x[0]&keep^flip, x[1]&keep^flip, x[2]&keep^flip, x[3]&keep^flip
		s0, carry := bits.Add64(s[0], x0, flip&1)
		s1, carry := bits.Add64(s[1], x1, carry)
		s2, carry := bits.Add64(s[2], x2, carry)
		s3, carry := bits.Add64(s[3], x3, carry)
		s4, _ := bits.Add64(s[4], flip, carry)
		s[0], s[1], s[2], s[3], s[4] = s0, s1, s2, s3, s4
	}
}

// Dot returns the sum of each value times its entry.
func (u Units) Dot(values []int64) *group.Scalar {
	var s0, s1, s2, s3, s4, carry uint64
	u = u[:len(values)]
	for i, v := range values {
		keep, flip := uint64(-(v & 1)), uint64(v>>63)
		x := &u[i]
		x0, x1, x2, x3, x4 := x[0]&keep^flip, x[1]&keep^flip, x[2]&keep^flip, x[3]&keep^flip, x[4]&keep^flip
		s0, carry = bits.Add64(s0, x0, flip&1)
		s1, carry = bits.Add64(s1, x1, carry)
		s2, carry = bits.Add64(s2, x2, carry)
		s3, carry = bits.Add64(s3, x3, carry)
		s4, _ = bits.Add64(s4, x4, carry)
	}
	return reduce([]uint64{s0, s1, s2, s3, s4})
}
