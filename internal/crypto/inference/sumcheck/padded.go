package sumcheck

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// A padded sumcheck is of a weighted sum of dot products, and has as many rounds as the longest of them. A shorter one has the
// last variables, and is multiplied by each of the others. That keeps its sum, and adds only to the coefficient that is not sent.
//
// Every scalar that is sent has a uniform pad of its own, to which the prover has committed.
// A last round adds a multiple of one more pad to each left side, which can then be sent.

// PaddedSize returns the size of such a proof, for vectors of these lengths. It takes as many pads as it has scalars.
func PaddedSize(lengths []int) tape.Size {
	return Size(slices.Max(lengths)).Plus(tape.Size{Scalars: 1 + len(lengths)})
}

// Claims are what is left to check. If the first claim was that ω plus a weighted sum of the ⟨a_i, b_i⟩ is some value, they are
//
//	a_i(Points[i]) + Last·(pad i of those after OnPads) = Lefts[i], for each i
//	Σ Weights[i]·Lefts[i]·b_i(Points[i]) + OnFirst·ω + ⟨OnPads, the first pads⟩ = the value that [VerifyPadded] returns
type Claims struct {
	Points                 [][]group.Scalar
	Weights, Lefts, OnPads []group.Scalar
	Last, OnFirst          group.Scalar
}

// NewClaims leaves out the Lefts.
func NewClaims(weights []group.Scalar, lengths []int, point []group.Scalar, last *group.Scalar) *Claims {
	c := &Claims{Weights: slices.Clone(weights), OnPads: make([]group.Scalar, 2*len(point)+1), Last: *last, OnFirst: *scalars.One()}
	for i, length := range lengths {
		first := len(point) - scalars.Variables(length)
		for j := range first {
			c.Weights[i] = *scalars.Product(&c.Weights[i], &point[j])
		}
		c.Points = append(c.Points, point[first:])
	}
	c.OnPads[2*len(point)] = *last
	// A round turns the claim into s·claim + (1 − 2s)·constant + (s² − s)·leading.
	for j := len(point) - 1; j >= 0; j-- {
		later := c.OnFirst
		c.OnFirst = *scalars.Product(&later, &point[j])
		c.OnPads[2*j].Subtract(&later, &c.OnFirst).Subtract(&c.OnPads[2*j], &c.OnFirst)
		c.OnPads[2*j+1].Subtract(scalars.Product(&c.OnFirst, &point[j]), &c.OnFirst)
	}
	return c
}

// VerifyPadded follows a proof. The caller must check what it returns.
func VerifyPadded(r *tape.Reader, claim *group.Scalar, weights []group.Scalar, lengths []int) (_ *Claims, value *group.Scalar) {
	point, value := Verify(r, claim, slices.Max(lengths))
	cross := &r.Scalars("cross", 1)[0]
	c := NewClaims(weights, lengths, point, r.Challenge("s"))
	scalars.AddProduct(value, &c.Last, cross)
	c.Lefts = r.Scalars("left", len(lengths))
	return c, value
}
