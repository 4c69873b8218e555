// Package wide sums many products of a scalar and a small integer, in constant
// time. It keeps the sums as exact integers in two's complement, and reduces them
// modulo ℓ only when they are read, which is some twenty times as fast.
//
// A vector has room for [MaxAdds] calls of Add, and for [MaxLength] entries.
package wide

import (
	"encoding/binary"
	"math/bits"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/scalars"
)

// With these, a dot product stays below 2^(253+21+20) in [Units], which has 320
// bits, and below 2^(294+63+63) in [Ints], which has 448.
const MaxAdds, MaxLength = 1 << 20, 1 << 20

// Limbs is a scalar's least residue, lowest limb first.
type Limbs = scalars.Limbs

// LimbsOf returns the limbs of each scalar.
func LimbsOf(v []group.Scalar) []Limbs {
	limbs := make([]Limbs, len(v))
	for i := range v {
		b := v[i].Bytes()
		for k := range limbs[i] {
			limbs[i][k] = binary.LittleEndian.Uint64(b[8*k:])
		}
	}
	return limbs
}

// offset is ℓ·2^192, which makes any sum positive.
var offset = [8]uint64{3: 0x5812631a5cf5d3ed, 4: 0x14def9dea2f79cd6, 6: 1 << 60}

func reduce(sum []uint64) *group.Scalar {
	var b [64]byte
	var carry uint64
	for k := range offset {
		limb := uint64(int64(sum[len(sum)-1]) >> 63)
		if k < len(sum) {
			limb = sum[k]
		}
		limb, carry = bits.Add64(limb, offset[k], carry)
		binary.LittleEndian.PutUint64(b[8*k:], limb)
	}
	return group.ScalarFromUniform(&b)
}
