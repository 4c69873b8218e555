// Package sumcheck reduces a claim about the dot product of two vectors to one
// about the product of their polynomials at a random point (Lund, Fortnow, Karloff
// and Nisan, JACM 1992; the prover is that of Thaler, CRYPTO 2013).
//
// It hides nothing about the vectors. A false claim becomes a true one with a
// chance of 2/ℓ in each round.
package sumcheck

import (
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
)

const grain = 4096

// Size returns the size of a proof about polynomials in this many variables.
func Size(variables int) tape.Size { return tape.Size{Scalars: 2 * variables} }

// Prove returns the point, and leaves the polynomials' values there in a[0] and
// b[0]. The vectors must be equally long, and more than half of 2^variables.
func Prove(c parallel.Pool, w *tape.Writer, a, b []group.Scalar, variables int) ([]group.Scalar, error) {
	point := make([]group.Scalar, variables)
	for j := range point {
		half := 1 << (variables - 1 - j)
		constant, leading, err := round(c, a, b, half)
		if err != nil {
			return nil, err
		}
		w.Scalars("sumcheck", constant, leading)
		point[j] = *w.Challenge("s")
		if err := c.Split(half, grain, func(from, to int) {
			var step group.Scalar
			for i := from; i < to; i++ {
				a[i].Add(&a[i], step.Multiply(slope(&step, a, i, half), &point[j]))
				b[i].Add(&b[i], step.Multiply(slope(&step, b, i, half), &point[j]))
			}
		}); err != nil {
			return nil, err
		}
		a, b = a[:half], b[:half]
	}
	return point, nil
}

// round returns the coefficients of 1 and X² in the sum with X as first variable.
func round(c parallel.Pool, a, b []group.Scalar, half int) (constant, leading *group.Scalar, err error) {
	var mu sync.Mutex
	constant, leading = new(group.Scalar), new(group.Scalar)
	return constant, leading, c.Split(half, grain, func(from, to int) {
		var c0, c2, x, y group.Scalar
		for i := from; i < to; i++ {
			c0.Add(&c0, x.Multiply(&a[i], &b[i]))
			c2.Add(&c2, x.Multiply(slope(&x, a, i, half), slope(&y, b, i, half)))
		}
		mu.Lock()
		defer mu.Unlock()
		constant.Add(constant, &c0)
		leading.Add(leading, &c2)
	})
}

func slope(dst *group.Scalar, v []group.Scalar, i, half int) *group.Scalar {
	if half+i >= len(v) {
		return dst.Negate(&v[i])
	}
	return dst.Subtract(&v[half+i], &v[i])
}

// Verify returns the point, and the product that the polynomials must have there
// if their dot product is claim. The caller must check that product.
func Verify(r *tape.Reader, claim *group.Scalar, variables int) (point []group.Scalar, product *group.Scalar) {
	point, product = make([]group.Scalar, variables), new(group.Scalar).Set(claim)
	for j := range point {
		sent := r.Scalars("sumcheck", 2)
		point[j] = *r.Challenge("s")
		constant, leading, s := &sent[0], &sent[1], &point[j]
		// The values at 0 and 1 add up to the last claim, which fixes the coefficient of X.
		var linear group.Scalar
		linear.Subtract(product, constant).Subtract(&linear, constant).Subtract(&linear, leading)
		product.MultiplyAdd(leading, s, &linear).MultiplyAdd(product, s, constant)
	}
	return point, product
}
