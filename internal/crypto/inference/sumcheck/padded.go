package sumcheck

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// In a padded sumcheck, every scalar that is sent has a uniform pad of its own, to which the prover has committed.
// A last round adds a multiple of one more pad to the left side, which can then be sent.

// PaddedSize returns the size of such a proof. It takes as many pads as it has scalars.
func PaddedSize(length int) tape.Size { return Size(length).Plus(tape.Size{Scalars: 2}) }

// Claims are what is left to check. If the first claim was that ⟨a, b⟩ + ω is some value, they are
//
//	a(Point) + Last·(the last pad) = Left
//	Left·b(Point) + OnFirst·ω + ⟨OnPads, the other pads⟩ = the product that [VerifyPadded] returns
type Claims struct {
	Point, OnPads       []group.Scalar
	Left, Last, OnFirst group.Scalar
}

func newClaims(point []group.Scalar, last, left *group.Scalar) *Claims {
	c := &Claims{Point: point, OnPads: make([]group.Scalar, 2*len(point)+1), Left: *left, Last: *last, OnFirst: *scalars.One()}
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

// ProvePadded spoils the vectors, which must be equally long. It fails only if the workers' context ends.
func ProvePadded(workers parallel.Pool, w *tape.Writer, a, b, pads []group.Scalar) (*Claims, error) {
	point, err := prove(workers, w, a, b, pads)
	if err != nil {
		return nil, err
	}
	ofCross, ofLeft := &pads[2*len(point)], &pads[2*len(point)+1]
	w.Scalars("cross", new(group.Scalar).MultiplyAdd(ofLeft, &b[0], ofCross))
	s := w.Challenge("s")
	left := new(group.Scalar).MultiplyAdd(s, ofLeft, &a[0])
	w.Scalars("left", left)
	return newClaims(point, s, left), nil
}

// VerifyPadded follows a proof. The caller must check what it returns.
func VerifyPadded(r *tape.Reader, claim *group.Scalar, length int) (_ *Claims, product *group.Scalar) {
	point, product := Verify(r, claim, length)
	cross := &r.Scalars("cross", 1)[0]
	s := r.Challenge("s")
	scalars.AddProduct(product, s, cross)
	return newClaims(point, s, &r.Scalars("left", 1)[0]), product
}
