package pedersen

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// A Remainder is what is left of a batch's check once its proofs' own points are multiplied: the multiplication of the generators.
// That costs the same for any number of proofs, so the remainders of many batches can share it. The zero value is that of no proof.
type Remainder struct {
	sum       group.Point
	multiples []group.Scalar
}

// Begin is [Check] up to the remainder. No proof is good until that, or one that it was added to, holds.
// Each equation has a weight of its own that was drawn after it was fixed, so a sum of remainders is one batch.
func Begin(proofs [][]*Equation) *Remainder {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	sum := s.gather(weigh(proofs))
	s.flush(sum)
	left := &Remainder{*sum, spareScalars.Take(len(s.multiples))}
	copy(left.multiples, s.multiples)
	return left
}

// Width returns how many generators are left to multiply.
func (r *Remainder) Width() int { return len(r.multiples) }

// Add makes r stand for other's proofs too, and uses other up.
func (r *Remainder) Add(other *Remainder) {
	r.sum.Add(&r.sum, &other.sum)
	if other.Width() > r.Width() {
		r.multiples, other.multiples = other.multiples, r.multiples
	}
	scalars.AddScaled(r.multiples, scalars.One(), other.multiples)
	spareScalars.Give(other.multiples)
	*other = Remainder{sum: *G} // which never holds
}

// Holds reports whether every equation is true. If not, [Check] finds which are false.
func (r *Remainder) Holds() bool {
	total := new(group.Point).VarTimeMultiScalarMult(r.multiples, Generators(r.Width()))
	return total.Add(total, &r.sum).IsIdentity()
}
