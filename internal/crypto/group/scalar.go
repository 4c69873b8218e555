package group

import (
	"crypto/rand"
	"errors"

	"filippo.io/edwards25519"

	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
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
func RandomWeight() *Scalar { return &RandomWeights(1)[0] }

// RandomWeights returns n of them.
func RandomWeights(n int) []Scalar {
	b := make([]byte, 16*n)
	rand.Read(b)
	return scalars.FromBytes(b, 16)
}

// ScalarFromUniform reduces a 512-bit little-endian integer modulo ℓ.
func ScalarFromUniform(b *[64]byte) *Scalar {
	s, _ := new(Scalar).SetUniformBytes(b[:]) // fails only on a wrong length
	return s
}

// ScalarFromUint64 returns v as a scalar.
func ScalarFromUint64(v uint64) *Scalar {
	var sum scalars.Sum
	sum.Add(scalars.One(), int64(v>>1))
	sum.Add(scalars.One(), int64(v>>1))
	sum.Add(scalars.One(), int64(v&1))
	return new(sum.Value())
}

// ScalarFromInt64 returns v modulo ℓ.
func ScalarFromInt64(v int64) *Scalar { return new(scalars.FromInt(v)) }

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
