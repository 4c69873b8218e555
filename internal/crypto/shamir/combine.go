package shamir

import (
	"math/big"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// A Combiner takes one fixed linear combination of scalars or of points.
type Combiner struct {
	weights []group.Scalar

	// The same as fractions over one denominator. For 9 members of 12 they have
	// some 15 bits where a scalar has 253. If they are not small, numerators is
	// nil and denominator 1.
	numerators  []int64
	denominator int64
}

// Adder returns the combiner that adds n values.
func Adder(n int) *Combiner {
	return &Combiner{
		weights:     slices.Repeat([]group.Scalar{*group.ScalarFromUint64(1)}, n),
		numerators:  slices.Repeat([]int64{1}, n),
		denominator: 1,
	}
}

// Interpolator returns the combiner that recovers a secret from the shares of
// members, who must be distinct, or the secret times P from each share times P.
func Interpolator(members []uint32) *Combiner {
	c := &Combiner{weights: Lagrange(members)}
	c.numerators, c.denominator = smallFractions(members)
	return c
}

// Weights returns the coefficients. The caller must not change them.
func (c *Combiner) Weights() []group.Scalar { return c.weights }

// Scalars combines scalars, in constant time.
func (c *Combiner) Scalars(shares []group.Scalar) *group.Scalar {
	secret := new(group.Scalar)
	for i := range c.weights {
		secret.MultiplyAdd(&c.weights[i], &shares[i], secret)
	}
	return secret
}

// Points combines points, which must be public.
func (c *Combiner) Points(shares []group.Point) *group.Point {
	if c.numerators != nil && c.denominator == 1 {
		return new(group.Point).VarTimeSmallMult(c.numerators, shares)
	}
	return new(group.Point).VarTimeMultiScalarMult(c.weights, shares)
}

// Remainders returns [Combiner.Denominator] times what is left of each from[j], once the combination of
// every shares[i][j] is taken from it. For a few members that takes a tenth of the time of [Combiner.Points].
func (c *Combiner) Remainders(from []group.Point, shares [][]group.Point) []group.Point {
	rest := make([]group.Point, len(from))
	if c.numerators == nil {
		group.VarTimeCombine(rest, c.weights, slices.Concat(shares...), len(from))
		for j := range rest {
			rest[j].Sub(&from[j], &rest[j])
		}
		return rest
	}
	group.VarTimeSmallCombine(rest, append([]int64{-c.denominator}, c.numerators...), append([][]group.Point{from}, shares...))
	for j := range rest {
		rest[j].Neg(&rest[j])
	}
	return rest
}

// Denominator returns the positive integer by which [Combiner.Remainders] are too large.
func (c *Combiner) Denominator() int64 { return c.denominator }

// Lagrange returns the weights of [Interpolator] alone: λ_i = Π_{k≠i} x_k / (x_k − x_i).
func Lagrange(members []uint32) []group.Scalar {
	weights := make([]group.Scalar, len(members))
	all := group.ScalarFromUint64(1)
	for i, own := range members {
		weights[i] = *group.ScalarFromInt64(abscissa(own))
		all.Multiply(all, &weights[i])
		for k, other := range members {
			if k != i {
				var product scalars.Sum
				product.Add(&weights[i], abscissa(other)-abscissa(own))
				weights[i] = product.Value()
			}
		}
	}
	scalars.VarTimeInvert(weights)
	for i := range weights {
		weights[i].Multiply(&weights[i], all)
	}
	return weights
}

// smallFractions returns each λ_i over their least common denominator, or nil
// and 1 if any of these integers takes more than 64 bits.
func smallFractions(members []uint32) (numerators []int64, denominator int64) {
	fractions := make([]big.Rat, len(members))
	common := big.NewInt(1)
	for i, own := range members {
		above, below := big.NewInt(1), big.NewInt(1)
		for k, other := range members {
			if k != i {
				above.Mul(above, big.NewInt(abscissa(other)))
				below.Mul(below, big.NewInt(abscissa(other)-abscissa(own)))
			}
		}
		d := fractions[i].SetFrac(above, below).Denom()
		common.Mul(common, new(big.Int).Quo(d, new(big.Int).GCD(nil, nil, common, d)))
		if !common.IsInt64() {
			return nil, 1
		}
	}
	for i := range fractions {
		n := fractions[i].Mul(&fractions[i], new(big.Rat).SetInt(common)).Num()
		if !n.IsInt64() {
			return nil, 1
		}
		numerators = append(numerators, n.Int64())
	}
	return numerators, common.Int64()
}
