// Package ipa checks, for version 1's proofs, the value at one point of a polynomial a, given its unblinded
// commitment Σ a[c]·g_c. It is the inner-product argument of Bootle, Cerulli,
// Chaidos, Groth and Petit (EUROCRYPT 2016), with the two points a round of
// Bulletproofs (Bünz et al., S&P 2018), as Hyrax uses it for a public vector.
//
// The transcript must already fix the commitment, the point and the value.
package ipa

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// Size returns the size of a proof about a polynomial in this many variables.
func Size(variables int) tape.Size { return tape.Size{Points: 2 * variables, Scalars: 1} }

// Verify takes an equation whose sum so far is the commitment, and completes it.
func Verify(r *tape.Reader, e *pedersen.Equation, point []group.Scalar, value *group.Scalar) {
	xi := r.Challenge("xi")
	sent, x := make([][]group.Point, len(point)), make([]group.Scalar, len(point))
	for j := range x {
		sent[j], x[j] = r.Points("ipa", 2), *r.Challenge("x")
	}
	minusA := scalars.Minus(&r.Scalars("a", 1)[0])

	// A round turns P into x·P + x²·left + right, and multiplies b by 1 − z + x·z.
	later, b := make([]group.Scalar, len(x)), scalars.One()
	all := scalars.One()
	for j := len(x) - 1; j >= 0; j-- {
		later[j] = *all
		all.Multiply(all, &x[j])
		factor := new(group.Scalar).Subtract(scalars.One(), &point[j])
		b.Multiply(b, factor.MultiplyAdd(&x[j], &point[j], factor))
	}
	e.Add(scalars.Product(xi, value), pedersen.U)
	e.Scale(all)
	for j := range x {
		e.Add(scalars.Product(&later[j], scalars.Product(&x[j], &x[j])), &sent[j][0])
		e.Add(&later[j], &sent[j][1])
	}
	e.Add(scalars.Product(minusA, scalars.Product(xi, b)), pedersen.U)
	e.SetGenerators(minusA, x)
}
