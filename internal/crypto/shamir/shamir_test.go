package shamir

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

// Near IDs take the path of small fractions, and far ones the full scalars.
func TestInterpolation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		highest := rapid.SampledFrom([]uint32{30, 1000, math.MaxUint32}).Draw(t, "highest")
		members := rapid.SliceOfNDistinct(rapid.Uint32Max(highest), 1, 12, rapid.ID).Draw(t, "members")
		threshold := rapid.IntRange(1, len(members)+1).Draw(t, "threshold")
		f := NewPolynomial(group.RandomScalar(), threshold)
		commitment := f.Commit()
		shares, publicShares := make([]group.Scalar, len(members)), make([]group.Point, len(members))
		for i, member := range members {
			shares[i], publicShares[i] = *f.Share(member), *commitment.PublicShare(member)
			if !commitment.Matches(member, &shares[i]) || threshold > 1 && commitment.Matches(member^1, &shares[i]) {
				t.Fatalf("member %d's share must match its own ID and no other", member)
			}
		}
		c, enough := Interpolator(members), len(members) >= threshold
		if (c.Scalars(shares).Equal(&f[0]) == 1) != enough || c.Points(publicShares).Equal(&commitment[0]) != enough {
			t.Fatalf("%d shares at threshold %d", len(members), threshold)
		}
		scaled := new(group.Point).ScalarMult(group.ScalarFromInt64(c.Denominator()), c.Points(publicShares))
		if !new(group.Point).Neg(&c.Remainders(make([]group.Point, 1), slices.Collect(slices.Chunk(publicShares, 1)))[0]).Equal(scaled) {
			t.Fatal("the small fractions are not Lagrange's coefficients")
		}
	})
}

func BenchmarkRemainders(b *testing.B) {
	points := make([]group.Point, 9)
	for i := range points {
		points[i].ScalarBaseMult(group.RandomScalar())
	}
	scattered := []uint32{0, 2, 3, 5, 6, 7, 9, 10, 11}
	for name, c := range map[string]*Combiner{
		"first nine":     Interpolator([]uint32{0, 1, 2, 3, 4, 5, 6, 7, 8}),
		"scattered nine": Interpolator(scattered),
		"full scalars":   {weights: Lagrange(scattered)},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				c.Remainders(points[:1], slices.Collect(slices.Chunk(points, 1)))
			}
		})
	}
}
