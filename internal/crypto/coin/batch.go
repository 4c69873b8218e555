package coin

import (
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// A batch adds up equations, each under a random weight of its own that is drawn
// after the proofs have arrived. The sum is the identity if all of them hold, and
// otherwise with a chance of 2^-128. The zero value is empty.
type batch struct {
	terms group.Terms
	// G and the public shares recur in every toss, so each gets one term.
	onG            group.Scalar
	onPublicShares map[holder]*term
}

// A holder is a member in one sharing.
type holder struct {
	sharing string
	member  uint32
}

type term struct {
	factor group.Scalar
	point  *group.Point
}

// addShares adds zG = R1 + cX and zP = R2 + cD for each share. Unless onD is nil,
// it also adds onD[i] times the D of share i, which then costs no further term.
func (b *batch) addShares(t *Toss, shares []*Share, onD []group.Scalar) {
	sharing := string(t.key.Bytes())
	var onP group.Scalar
	weights := group.RandomWeights(2 * len(shares))
	for i, s := range shares {
		v, w := &weights[2*i], &weights[2*i+1]
		b.terms.Add(v, s.r1)
		onX := b.publicShare(holder{sharing, s.member}, s.x)
		scalars.AddProduct(onX, v, s.c)
		scalars.AddProduct(&b.onG, v, s.z)

		b.terms.Add(w, s.r2)
		factor := scalars.Product(w, s.c)
		if onD != nil {
			factor.Add(factor, &onD[i])
		}
		b.terms.Add(factor, s.d)
		scalars.AddProduct(&onP, w, s.z)
	}
	b.terms.Add(onP.Negate(&onP), &t.point)
}

// publicShare returns the running factor of a member's public share.
func (b *batch) publicShare(h holder, x *group.Point) *group.Scalar {
	if b.onPublicShares[h] == nil {
		lists.Put(&b.onPublicShares, h, &term{point: x})
	}
	return &b.onPublicShares[h].factor
}

// holds reports whether every equation holds. It uses the batch up.
func (b *batch) holds() bool {
	for _, t := range b.onPublicShares {
		b.terms.Add(&t.factor, t.point)
	}
	b.terms.Add(b.onG.Negate(&b.onG), group.Generator())
	return new(group.Point).VarTimeSum(&b.terms).IsIdentity()
}
