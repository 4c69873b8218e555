// Package openingprover makes the proofs that package opening describes and follows.
package openingprover

import (
	"context"
	"runtime"
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/opening"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

var (
	// bases has a function for each domain, which makes its basis once.
	bases sync.Map
	spare scalars.Spare[group.Scalar]
)

// basisOf has for each place g there, then U and H.
func basisOf(d *opening.Domain) *group.Basis {
	once, _ := bases.LoadOrStore(d, sync.OnceValue(func() *group.Basis { return newBasis(d) }))
	return once.(func() *group.Basis)()
}

// inBlocks returns the entries block by block.
func inBlocks[T any](d *opening.Domain, v []T) []T {
	blocks := make([]T, len(v))
	for w := range len(v) / opening.Word {
		copy(blocks[w%d.K*d.M+w/d.K*opening.Word:], v[w*opening.Word:][:opening.Word])
	}
	return blocks
}

func newBasis(d *opening.Domain) *group.Basis {
	g, points := inBlocks(d, pedersen.Generators(d.K*d.M)), make([]group.Point, 2*d.K*d.Padded)
	_ = parallel.New(context.Background(), runtime.GOMAXPROCS(0)).Each(d.K/2, func(j int) {
		// Horner's rule, for the four classes of powers at once. Its factor is small.
		x, parts := int64(j+1), make([]group.Point, 5*d.M)
		copy(parts, g[(d.K-4)*d.M:])
		for i := d.K - 8; i >= 0; i -= 4 {
			group.VarTimeSmallCombine(parts[:4*d.M], []int64{x * x * x * x, 1}, [][]group.Point{parts, g[i*d.M:]})
		}
		// The fifth column has the odd powers at x·root, which alone need a long factor.
		columns := slices.Collect(slices.Chunk(parts, d.M))
		group.VarTimeSmallCombine(columns[4], []int64{x, -x * x * x}, [][]group.Point{columns[1], columns[3]})
		group.VarTimeCombine(columns[4], []group.Scalar{*opening.Root}, slices.Clone(columns[4]), 0)
		for s, factors := range [][]int64{{1, x, x * x, x * x * x, 0}, {1, 0, -x * x, 0, 1}, {1, -x, x * x, -x * x * x, 0}, {1, 0, -x * x, 0, -1}} {
			block := points[(4*j+s)*d.Padded:]
			group.VarTimeSmallCombine(block[:d.M], factors, columns)
			block[d.M], block[d.M+1] = *pedersen.U, *pedersen.H
		}
	})
	return group.NewBlockBasis(points)
}

// evaluate sets values to those of a polynomial at the places 4j to 4j + 3.
func evaluate(d *opening.Domain, values, coefficients []group.Scalar, j int) {
	clear(values)
	var byClass [4][]group.Scalar
	for i, power := range scalars.Powers(&d.Places[4*j], len(coefficients)/d.M) {
		byClass[i%4] = append(byClass[i%4], power)
	}
	for class, powers := range byClass {
		scalars.NewCombination(powers, nil).AddTo(values[class*d.M:][:d.M], func(t int) []group.Scalar { return coefficients[(4*t+class)*d.M:] })
	}
	v0, v1, v2, v3, odd := values[:d.M], values[d.M:2*d.M], values[2*d.M:3*d.M], values[3*d.M:4*d.M], values[4*d.M:]
	for c := range v0 {
		var evens, odds group.Scalar
		evens.Add(&v0[c], &v2[c])
		odds.Add(&v1[c], &v3[c])
		odd[c].Subtract(&v1[c], &v3[c])
		v3[c] = *v1[c].Subtract(&v0[c], &v2[c])
		v0[c].Add(&evens, &odds)
		v2[c].Subtract(&evens, &odds)
	}
	scalars.AddScaled(v1, opening.Root, odd)
	scalars.AddScaled(v3, scalars.Minus(opening.Root), odd)
}

// Prepare makes the tables that the first proof of a width would otherwise wait for. They are kept, and take 1.5 kB for each entry.
func Prepare(width int) { basisOf(opening.DomainOf(width)) }

// Prove shows that ⟨a, g⟩ + ξ·⟨a, b⟩·U + blinder·H has that form. The transcript must already fix that point and b.
// It returns what spares the check of its own proof the generators' multiplication: what the halvings leave of them,
// or if there are none, the one point ⟨a(x), g(x)⟩.
func Prove(workers parallel.Pool, w *tape.Writer, a, b []group.Scalar, xi, blinder *group.Scalar, halved bool) ([]group.Point, error) {
	d := opening.DomainOf(len(a))
	v, err := sendValues(d, workers, w, a, b, xi, blinder)
	if err != nil {
		return nil, err
	}
	if halved {
		return sendAnswer(workers, w, len(a), v.x, v.a, v.b)
	}
	w.Vector("answer", v.a)
	return []group.Point{onGenerators(d, v)}, nil
}

// evaluated is what a prover has once it knows x.
type evaluated struct {
	x    *group.Scalar
	a, b []group.Scalar // a(x), and ξ·b(x)
	// At each place, the point is ⟨a, g⟩ there, plus these multiples of U and H.
	points   []group.Point
	onU, onH []group.Scalar
}

// onGenerators interpolates ⟨a(x), g(x)⟩. No value was worked out from the statement, so a check with this
// still fails if the statement is not that of a, or if any value is wrong.
func onGenerators(d *opening.Domain, v *evaluated) (sum group.Point) {
	weights := d.Lagrange(v.x)
	weights[0].Multiply(&weights[0], &d.FirstMiddle)
	var sent group.Terms
	sent.AddAll(scalars.One(), weights[1:], v.points[1:])
	secrets := []group.Scalar{weights[0], *scalars.Minus(scalars.Dot(weights, v.onU)), *scalars.Minus(scalars.Dot(weights, v.onH))}
	sum.MultiScalarMult(secrets, []group.Point{v.points[0], *pedersen.U, *pedersen.H})
	return *sum.Add(&sum, new(group.Point).VarTimeSum(&sent))
}

// sendValues sends all but a(x).
func sendValues(d *opening.Domain, workers parallel.Pool, w *tape.Writer, a, b []group.Scalar, xi, blinder *group.Scalar) (*evaluated, error) {
	ofA, ofB := slices.Grow(scalars.Random(d.M), len(a)), inBlocks(d, b)
	for _, block := range slices.Backward(slices.Collect(slices.Chunk(inBlocks(d, a), d.M))) {
		ofA = append(ofA, block...)
	}
	blinders, sent, basis := scalars.Random(2*d.K), make([]group.Point, 2*d.K), basisOf(d)
	blinders[0] = *blinder
	onU := make([]group.Scalar, len(sent))
	if err := workers.Split(len(sent), 8, func(from, to int) {
		memory := spare.Take(8*d.Padded + 10*d.M)
		defer spare.Give(memory)
		factors, as, bs := memory[10*d.M:], memory[:5*d.M], memory[5*d.M:10*d.M]
		for e := from; e < to; e++ {
			if e%4 == 0 {
				evaluate(d, as, ofA, e/4)
				evaluate(d, bs, ofB, e/4)
			}
			block, value := factors[(e-from)*d.Padded:], as[e%4*d.M:][:d.M]
			copy(block, value)
			onU[e] = *scalars.Product(xi, scalars.Dot(value, bs[e%4*d.M:]))
			block[d.M], block[d.M+1] = onU[e], blinders[e]
		}
		copy(sent[from:], group.BlockSums(factors, basis, d.Padded, from))
	}); err != nil {
		return nil, err
	}
	w.Points("P", sent[1:]...)
	x := w.Challenge("x")
	w.Scalars("blinder", scalars.Dot(d.Weights(x), blinders))
	atX, bAtX := make([]group.Scalar, d.M), make([]group.Scalar, d.M)
	for i, power := range scalars.Powers(x, d.K+1) {
		scalars.AddScaled(atX, &power, ofA[i*d.M:])
		scalars.AddScaled(bAtX, scalars.Product(xi, &power), ofB[i*d.M:])
	}
	return &evaluated{x, atX, bAtX, sent, onU, blinders}, nil
}
