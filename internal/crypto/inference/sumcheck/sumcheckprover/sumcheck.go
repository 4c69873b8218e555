// Package sumcheckprover makes the proofs that package sumcheck follows, as Thaler does (CRYPTO 2013), in constant time.
package sumcheckprover

import (
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// A Pair is the two vectors of a dot product, which are equally long.
type Pair struct{ A, B []group.Scalar }

// prove adds a pad to each scalar that it sends. It returns the point, and the weight of each pair's product there.
func prove(workers parallel.Pool, w *tape.Writer, weights []group.Scalar, pairs []Pair, pads []group.Scalar) (point, _ []group.Scalar, _ error) {
	rounds := 0
	for _, p := range pairs {
		rounds = max(rounds, scalars.Variables(len(p.A)))
	}
	weights, pairs = slices.Clone(weights), slices.Clone(pairs)
	for half := 1 << rounds / 2; half > 0; half /= 2 {
		sent := slices.Clone(pads[2*len(point):][:2])
		for i, p := range pairs {
			if len(p.A) <= half {
				continue
			}
			own, err := p.coefficients(workers, half)
			if err != nil {
				return nil, nil, err
			}
			scalars.AddScaled(sent, &weights[i], own)
		}
		w.Vector("sumcheck", sent)
		s := w.Challenge("s")
		for i := range pairs {
			if len(pairs[i].A) <= half {
				weights[i] = *scalars.Product(&weights[i], s)
				continue
			}
			if err := pairs[i].bind(workers, half, s); err != nil {
				return nil, nil, err
			}
		}
		point = append(point, *s)
	}
	return point, weights, nil
}

// together is how many pairs of entries a worker takes at once. They fit its second cache.
const together = 2048

// parts cuts some of a vector's first half into the entries that have one opposite them and those that have 0.
func parts(v []group.Scalar, half, from, to int) (paired, opposite, unpaired []group.Scalar) {
	opposite = v[min(half+from, len(v)):min(half+to, len(v))]
	return v[from:][:len(opposite)], opposite, v[from+len(opposite) : to]
}

// coefficients returns the constant and the leading one of a round. It leaves in each second half its difference from the first.
func (p Pair) coefficients(workers parallel.Pool, half int) ([]group.Scalar, error) {
	var mu sync.Mutex
	var constant, leading group.Scalar
	minusOne := scalars.Minus(scalars.One())
	err := workers.Split(half, together, func(from, to int) {
		a0, a1, aAlone := parts(p.A, half, from, to)
		b0, b1, bAlone := parts(p.B, half, from, to)
		scalars.AddScaled(a1, minusOne, a0)
		scalars.AddScaled(b1, minusOne, b0)
		low, high, alone := scalars.Dot(a0, b0), scalars.Dot(a1, b1), scalars.Dot(aAlone, bAlone)
		mu.Lock()
		defer mu.Unlock()
		constant.Add(&constant, low).Add(&constant, alone)
		leading.Add(&leading, high).Add(&leading, alone)
	})
	return []group.Scalar{constant, leading}, err
}

// bind ends the round that [Pair.coefficients] began, by giving its variable a value.
func (p *Pair) bind(workers parallel.Pool, half int, s *group.Scalar) error {
	both := [][]group.Scalar{p.A, p.B}
	p.A, p.B = p.A[:half], p.B[:half]
	return workers.Split(half, together, func(from, to int) {
		for _, v := range both {
			paired, difference, unpaired := parts(v, half, from, to)
			scalars.AddScaled(paired, s, difference)
			scalars.AddScaled(unpaired, scalars.Minus(s), unpaired)
		}
	})
}
