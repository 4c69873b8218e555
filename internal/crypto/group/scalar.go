package group

import (
	"crypto/rand"
	"encoding/binary"
	"errors"

	"filippo.io/edwards25519"
)

// Scalar is an integer modulo ℓ, the group's order. The zero value is 0.
type Scalar = edwards25519.Scalar

// ScalarSize is the length of an encoded scalar, in bytes.
const ScalarSize = 32

// ErrScalarEncoding reports bytes that are not the one encoding of a scalar.
var ErrScalarEncoding = errors.New("not the canonical encoding of a scalar")

// DecodeScalar reads 32 little-endian bytes, and refuses a value of ℓ or more.
func DecodeScalar(b []byte) (*Scalar, error) {
	s, err := new(Scalar).SetCanonicalBytes(b)
	if err != nil {
		return nil, ErrScalarEncoding
	}
	return s, nil
}

// RandomScalar returns a uniform scalar from the system's generator.
func RandomScalar() *Scalar {
	var b [64]byte
	rand.Read(b[:])
	return ScalarFromUniform(&b)
}

// RandomWeight returns a uniform 128-bit scalar, to weigh one equation of a
// batch. It is too short to hide a secret.
func RandomWeight() *Scalar {
	var b [16]byte
	rand.Read(b[:])
	return ScalarFrom128(&b)
}

// ScalarFromUniform reduces a 512-bit little-endian integer modulo ℓ.
func ScalarFromUniform(b *[64]byte) *Scalar {
	s, _ := new(Scalar).SetUniformBytes(b[:]) // fails only on a wrong length
	return s
}

// ScalarFrom128 returns a 128-bit little-endian integer as a scalar.
func ScalarFrom128(b *[16]byte) *Scalar {
	return set128(new(Scalar), binary.LittleEndian.Uint64(b[:]), binary.LittleEndian.Uint64(b[8:]))
}

// ScalarFromUint64 returns v as a scalar.
func ScalarFromUint64(v uint64) *Scalar {
	return set128(new(Scalar), v, 0)
}

// ScalarFromInt64 returns v modulo ℓ.
func ScalarFromInt64(v int64) *Scalar {
	return setInt64(new(Scalar), v)
}

// setInt64 reads v as two's complement, so that it need not branch on the sign.
func setInt64(s *Scalar, v int64) *Scalar {
	var sign Scalar
	return s.Subtract(set128(s, uint64(v), 0), set128(&sign, 0, uint64(v)>>63))
}

func set128(s *Scalar, low, high uint64) *Scalar {
	var b [ScalarSize]byte
	binary.LittleEndian.PutUint64(b[:], low)
	binary.LittleEndian.PutUint64(b[8:], high)
	s.SetCanonicalBytes(b[:]) // cannot fail below 2^128
	return s
}

// InvertScalars replaces every scalar by its inverse, for the price of one
// inversion. None may be 0.
func InvertScalars(s []Scalar) {
	before := make([]Scalar, len(s))
	product := ScalarFromUint64(1)
	for i := range s {
		before[i] = *product
		product.Multiply(product, &s[i])
	}
	product.Invert(product)
	for i := len(s) - 1; i >= 0; i-- {
		original := s[i]
		s[i].Multiply(product, &before[i])
		product.Multiply(product, &original)
	}
}

// AddMultiple adds k·s to sum. Its time depends on k, which must be public, and is nearly always 1 or −1.
func AddMultiple(sum *Scalar, k int64, s *Scalar) {
	switch k {
	case 1:
		sum.Add(sum, s)
	case -1:
		sum.Subtract(sum, s)
	default:
		sum.MultiplyAdd(ScalarFromInt64(k), s, sum)
	}
}
