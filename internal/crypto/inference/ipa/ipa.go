// Package ipa proves the value at one point of a polynomial a, given its unblinded
// commitment Σ a[c]·g_c. It is the inner-product argument of Bootle, Cerulli,
// Chaidos, Groth and Petit (EUROCRYPT 2016), with the two points a round of
// Bulletproofs (Bünz et al., S&P 2018), as Hyrax uses it for a public vector.
//
// It hides nothing about a, not even from a stopwatch. The transcript must already
// fix the commitment, the point and the value.
package ipa

import (
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// Size returns the size of a proof about a polynomial in this many variables.
func Size(variables int) tape.Size { return tape.Size{Points: 2 * variables, Scalars: 1} }

// Prove spoils a, which has 2^len(point) entries.
func Prove(c parallel.Pool, w *tape.Writer, a, point []group.Scalar) error {
	xi := w.Challenge("xi")
	b, g := scalars.Eq(point), generators{points: pedersen.Generators(len(a))}
	for half := len(a) / 2; half > 0; half /= 2 {
		onU := scalars.Scaled(xi, []group.Scalar{*scalars.Dot(a[:half], b[half:]), *scalars.Dot(a[half:], b[:half])})
		sent, err := g.products(c, a, onU)
		if err != nil {
			return err
		}
		w.Points("ipa", sent[:]...)
		x := w.Challenge("x")
		scalars.AddScaled(a[half:], x, a[:half])
		scalars.AddScaled(b[:half], x, b[half:])
		a, b = a[half:], b[:half]
		if err := g.fold(c, x); err != nil {
			return err
		}
	}
	w.Scalars("a", &a[0])
	return nil
}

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

// generators is points, folded by the pending challenges. Folding is dear, so it
// is done for several rounds at once, and not at all for the last few.
type generators struct {
	points  []group.Point
	pending []group.Scalar
}

const roundsTogether, fewestToFold = 3, 128

// factors returns what each block of the points is still to be multiplied by.
func (g *generators) factors() []group.Scalar {
	return scalars.ProductsOf(g.pending).Expand(1 << len(g.pending))
}

// products returns each half of a times the other half of the generators, plus its onU times U.
func (g *generators) products(c parallel.Pool, a, onU []group.Scalar) (sums [2]group.Point, _ error) {
	var mu sync.Mutex
	half, factors := len(a)/2, g.factors()
	// Each sum has n terms. A part of fewer than the least would cost much more for each.
	const least = 1024
	n := half * len(factors)
	parts := max(min(c.Workers()/2, n/least), 1)
	err := c.Each(2*parts, func(task int) {
		side, from, to := task%2, task/2*n/parts, (task/2+1)*n/parts
		var terms group.Terms
		terms.Grow(to - from + 1)
		if from == 0 {
			terms.Add(&onU[side], pedersen.U)
		}
		for k := from; k < to; {
			block, i := k/half, k%half
			run := min(half-i, to-k)
			terms.AddAll(&factors[block], a[side*half+i:], g.points[(2*block+1-side)*half+i:][:run])
			k += run
		}
		part := new(group.Point).VarTimeSum(&terms)
		mu.Lock()
		defer mu.Unlock()
		sums[side].Add(&sums[side], part)
	})
	return sums, err
}

// fold replaces the generators by their first half plus x times their second.
func (g *generators) fold(c parallel.Pool, x *group.Scalar) error {
	g.pending = append(g.pending, *x)
	if len(g.pending) < roundsTogether || len(g.points) < fewestToFold {
		return nil
	}
	points, factors := g.points, g.factors()
	*g = generators{points: make([]group.Point, len(points)/len(factors))}
	return c.Split(len(g.points), 64, func(from, to int) {
		group.VarTimeCombine(g.points[from:to], factors, points[from:], len(g.points))
		group.VarTimeNormalise(g.points[from:to])
	})
}
