// Package scalars is arithmetic on vectors of scalars, in constant time.
//
// A vector of 2^n entries is also a multilinear polynomial in n variables, of
// which the first is the highest bit of the index. A shorter one ends in zeros.
package scalars

import (
	"crypto/rand"
	"encoding/binary"
	"math/bits"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

var one = *group.ScalarFromUint64(1)

// One returns 1.
func One() *group.Scalar { return new(one) }

// Product returns a·b.
func Product(a, b *group.Scalar) *group.Scalar {
	product := new(group.Scalar)
	AddProduct(product, a, b)
	return product
}

// AddProduct adds a·b to sum.
func AddProduct(sum, a, b *group.Scalar) { addProducts(sum, a, b, 1, steps{}) }

// Minus returns −a.
func Minus(a *group.Scalar) *group.Scalar { return new(group.Scalar).Negate(a) }

// Random returns n uniform scalars. Each is made of two halves of 252 random bits.
func Random(n int) []group.Scalar {
	v, half, random := make([]group.Scalar, n), make([]Limbs, n), make([]byte, n*group.ScalarSize)
	for _, weight := range []*group.Scalar{&one, &twoTo252} {
		rand.Read(random)
		for i := range half {
			for k := range half[i] {
				half[i][k] = binary.LittleEndian.Uint64(random[group.ScalarSize*i+8*k:])
			}
			half[i][3] >>= 4
		}
		AddScaledLimbs(v, weight, half)
	}
	return v
}

// Powers returns 1, x, …, x^(n−1).
func Powers(x *group.Scalar, n int) []group.Scalar {
	return PowersOf(x, Variables(max(n, 1))).Expand(n)
}

// Total returns the sum of the entries.
func Total(v []group.Scalar) *group.Scalar {
	sum := new(group.Scalar)
	for i := range v {
		sum.Add(sum, &v[i])
	}
	return sum
}

// Dot returns Σ a[i]·b[i], as far as the shorter goes.
func Dot(a, b []group.Scalar) *group.Scalar {
	sum := new(group.Scalar)
	if n := min(len(a), len(b)); n > 0 {
		addProducts(sum, &a[0], &b[0], n, steps{a: group.ScalarSize})
	}
	return sum
}

// AddScaled adds x·v to dst, as far as the shorter goes. v may be dst, but x must not lie in it.
func AddScaled(dst []group.Scalar, x *group.Scalar, v []group.Scalar) {
	if n := min(len(dst), len(v)); n > 0 {
		addProducts(&dst[0], x, &v[0], n, steps{sum: group.ScalarSize})
	}
}

// AddTimes adds a[i]·b[i] to each dst[i], as far as the shortest goes.
func AddTimes(dst, a, b []group.Scalar) {
	if n := min(len(dst), len(a), len(b)); n > 0 {
		addProducts(&dst[0], &a[0], &b[0], n, steps{group.ScalarSize, group.ScalarSize})
	}
}

// Scaled returns x·v.
func Scaled(x *group.Scalar, v []group.Scalar) []group.Scalar {
	scaled := make([]group.Scalar, len(v))
	AddScaled(scaled, x, v)
	return scaled
}

// Times returns the vector of a[i]·b[i], which is as long as a.
func Times(a, b []group.Scalar) []group.Scalar {
	products := make([]group.Scalar, len(a))
	AddTimes(products, a, b)
	return products
}

// Variables returns how many variables a vector of n entries has, for n ≥ 1.
func Variables(n int) int { return bits.Len(uint(n - 1)) }

// Eq returns the vector whose dot product with a polynomial is its value at point.
func Eq(point []group.Scalar) []group.Scalar { return EqOf(point).Expand(1 << len(point)) }
