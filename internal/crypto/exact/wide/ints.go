package wide

import (
	"math/bits"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

// Ints is a vector that meets any int64.
type Ints []integer

type integer [7]uint64

// NewInts returns a vector that holds v.
func NewInts(v []group.Scalar) Ints {
	w := make(Ints, len(v))
	for i, limbs := range LimbsOf(v) {
		copy(w[i][:], limbs[:])
	}
	return w
}

// At returns entry i.
func (w Ints) At(i int) *group.Scalar { return reduce(w[i][:]) }

// Add adds factors[i]·values[i] to entry i, for each of the values.
func (w Ints) Add(factors []Limbs, values []int64) {
	for i, v := range values {
		x := &factors[i]
		w[i].addProduct(&integer{x[0], x[1], x[2], x[3]}, v)
	}
}

// Dot returns the sum of each value times its entry.
func (w Ints) Dot(values []int64) *group.Scalar {
	var sum integer
	for i, v := range values {
		sum.addProduct(&w[i], v)
	}
	return reduce(sum[:])
}

// addProduct adds x·v modulo 2^448.
func (s *integer) addProduct(x *integer, v int64) {
	flip := uint64(v >> 63)
	size := uint64(v) ^ flip - flip
	var carry uint64
	h0, p0 := bits.Mul64(x[0], size)
	h1, p1 := bits.Mul64(x[1], size)
	h2, p2 := bits.Mul64(x[2], size)
	h3, p3 := bits.Mul64(x[3], size)
	h4, p4 := bits.Mul64(x[4], size)
	h5, p5 := bits.Mul64(x[5], size)
	p6 := x[6] * size
	p1, carry = bits.Add64(p1, h0, 0)
	p2, carry = bits.Add64(p2, h1, carry)
	p3, carry = bits.Add64(p3, h2, carry)
	p4, carry = bits.Add64(p4, h3, carry)
	p5, carry = bits.Add64(p5, h4, carry)
	p6, _ = bits.Add64(p6, h5, carry)
	p0, p1, p2, p3, p4, p5, p6 = p0^flip, p1^flip, p2^flip, p3^flip, p4^flip, p5^flip, p6^flip
	s[0], carry = bits.Add64(s[0], p0, flip&1)
	s[1], carry = bits.Add64(s[1], p1, carry)
	s[2], carry = bits.Add64(s[2], p2, carry)
	s[3], carry = bits.Add64(s[3], p3, carry)
	s[4], carry = bits.Add64(s[4], p4, carry)
	s[5], carry = bits.Add64(s[5], p5, carry)
	s[6], _ = bits.Add64(s[6], p6, carry)
}
