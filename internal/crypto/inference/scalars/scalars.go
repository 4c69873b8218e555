// Package scalars is arithmetic on vectors of scalars, in constant time.
//
// A vector of 2^n entries is also a multilinear polynomial in n variables, of
// which the first is the highest bit of the index. A shorter one ends in zeros.
package scalars

import (
	"math/bits"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

// One returns 1.
func One() *group.Scalar { return group.ScalarFromUint64(1) }

// Product returns a·b.
func Product(a, b *group.Scalar) *group.Scalar { return new(group.Scalar).Multiply(a, b) }

// Minus returns −a.
func Minus(a *group.Scalar) *group.Scalar { return new(group.Scalar).Negate(a) }

// Random returns n uniform scalars.
func Random(n int) []group.Scalar {
	v := make([]group.Scalar, n)
	for i := range v {
		v[i] = *group.RandomScalar()
	}
	return v
}

// Powers returns 1, x, …, x^(n−1).
func Powers(x *group.Scalar, n int) []group.Scalar {
	v, power := make([]group.Scalar, n), One()
	for i := range v {
		v[i] = *power
		power.Multiply(power, x)
	}
	return v
}

// Dot returns Σ a[i]·b[i], as far as the shorter goes.
func Dot(a, b []group.Scalar) *group.Scalar {
	var sum, product group.Scalar
	for i := range min(len(a), len(b)) {
		sum.Add(&sum, product.Multiply(&a[i], &b[i]))
	}
	return &sum
}

// AddScaled adds x·v to dst, as far as the shorter goes.
func AddScaled(dst []group.Scalar, x *group.Scalar, v []group.Scalar) {
	var product group.Scalar
	for i := range min(len(dst), len(v)) {
		dst[i].Add(&dst[i], product.Multiply(x, &v[i]))
	}
}

// Scaled returns x·v.
func Scaled(x *group.Scalar, v []group.Scalar) []group.Scalar {
	scaled := make([]group.Scalar, len(v))
	for i := range v {
		scaled[i].Multiply(x, &v[i])
	}
	return scaled
}

// Times returns the vector of a[i]·b[i].
func Times(a, b []group.Scalar) []group.Scalar {
	products := make([]group.Scalar, len(a))
	for i := range a {
		products[i].Multiply(&a[i], &b[i])
	}
	return products
}

// Variables returns how many variables a vector of n entries has, for n ≥ 1.
func Variables(n int) int { return bits.Len(uint(n - 1)) }

// Eq returns the vector whose dot product with a polynomial is its value at point.
func Eq(point []group.Scalar) []group.Scalar {
	v := make([]group.Scalar, 1<<len(point))
	v[0] = *One()
	for j := range point {
		x, n := &point[len(point)-1-j], 1<<j
		for i := range n {
			v[i].Subtract(&v[i], v[n+i].Multiply(&v[i], x))
		}
	}
	return v
}

// Tensor returns the vector whose entry i is first times the x[j] for which
// variable j of i is 1.
func Tensor(first *group.Scalar, x []group.Scalar) []group.Scalar {
	v := make([]group.Scalar, 1<<len(x))
	v[0] = *first
	for j := range x {
		for i := range 1 << j {
			v[1<<j+i].Multiply(&v[i], &x[len(x)-1-j])
		}
	}
	return v
}
