package inferenceprover

import (
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/opening/openingprover"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen/pedersenprover"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/sumcheck/sumcheckprover"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// This file is the prover's work on the folded vector f. That is secret, so it all runs in constant time.

// entriesTogether is how many entries of a long vector a worker takes at once.
const entriesTogether = 1 << 12

// open proves the values of both quadratic forms, and the other claims about f.
func (p *prover) open() error {
	// The sumcheck spoils its vectors. φ uses the memory of one.
	phi := inference.Spare.Take(len(p.f))
	bits := sides{inference.Spare.Take(p.Length()), phi[:p.Length()]}
	defer inference.Spare.Give(phi)
	if err := p.setBitSides(bits); err != nil {
		return err
	}
	pairs := lists.Map([]sides{bits, p.gates, p.pageSides}, func(s sides) sumcheckprover.Pair { return sumcheckprover.Pair{A: s.left, B: s.right} })
	chi := p.out.Challenge("chi")
	left, err := sumcheckprover.ProvePadded(p.workers, p.out, inference.FormWeights(chi), pairs, p.strip(p.PadStrip())[inference.FirstSumcheckPad:])
	if err != nil {
		return err
	}
	inference.Spare.Give(bits.left)
	clear(bits.right)
	if err := writeOut(p.NewPaddedFunction(left, chi, p.out.Challenge("theta")), p.workers, phi); err != nil {
		return err
	}
	ofProduct, err := p.halveStrips(phi)
	if err != nil {
		return err
	}
	xi := p.out.Challenge("xi")
	p.generators, err = openingprover.Prove(p.workers, p.out, p.f[:p.Width], phi[:p.Width], xi, ofProduct.MultiplyAdd(xi, ofProduct, &p.blinders[0]), p.HalvesAnswer())
	return err
}

// setBitSides fills in the two vectors of the bits' dot product, which must hold zeros.
func (p *prover) setBitSides(bits sides) error {
	all, minusUnit := p.BitWeights(), scalars.Minus(scalars.Total(p.R))
	high, low := all.Split(min(all.Variables(), scalars.Variables(entriesTogether)))
	byPart, inPart := high.Expand(inference.Ceil(p.Length(), entriesTogether)), low.Expand(min(p.Length(), entriesTogether))
	return p.workers.Split(p.Length(), entriesTogether, func(from, to int) {
		left, right, part := bits.left[from:to], bits.right[from:to], from/entriesTogether
		scalars.AddScaled(left, &byPart[part], inPart)
		scalars.AddTimes(right, left, p.f[from:])
		scalars.AddScaled(right, minusUnit, left)
		copy(left, p.f[from:])
	})
}

// halveStrips folds f, its blinders and φ into their first strips. It returns the blinder of their committed dot product.
func (p *prover) halveStrips(phi []group.Scalar) (*group.Scalar, error) {
	f, blinders, ofProduct := p.f, p.blinders, new(group.Scalar)
	for strips := 1 << scalars.Variables(p.Strips()) / 2; strips > 0; strips /= 2 {
		var mu sync.Mutex
		half, crosses, fresh := strips*p.Width, make([]group.Scalar, 2), scalars.Random(2)
		if err := p.workers.Split(len(f)-half, entriesTogether, func(from, to int) {
			low, high := scalars.Dot(f[from:to], phi[half+from:]), scalars.Dot(phi[from:to], f[half+from:])
			mu.Lock()
			defer mu.Unlock()
			crosses[0].Add(&crosses[0], low)
			crosses[1].Add(&crosses[1], high)
		}); err != nil {
			return nil, err
		}
		p.out.Points("strips", pedersenprover.CommitProducts(crosses, fresh)...)
		s := p.out.Challenge("s")
		ofProduct.MultiplyAdd(s, &fresh[1], ofProduct).MultiplyAdd(s, ofProduct, &fresh[0])
		scalars.AddScaled(blinders[:strips], s, blinders[strips:])
		lessOne := new(group.Scalar).Subtract(s, scalars.One())
		if err := p.workers.Split(half, entriesTogether, func(from, to int) {
			opposite := min(half+from, len(f))
			scalars.AddScaled(f[from:to], s, f[opposite:])
			scalars.AddScaled(phi[from:to], lessOne, phi[from:])
			scalars.AddScaled(phi[from:to], scalars.One(), phi[opposite:])
		}); err != nil {
			return nil, err
		}
		f, phi, blinders = f[:half], phi[:half], blinders[:strips]
	}
	return ofProduct, nil
}
