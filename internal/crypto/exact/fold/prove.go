package fold

import (
	"github.com/tallyboard/tallyboard/internal/crypto/exact/sumcheck"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/ipa"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
)

type prover struct {
	*layout
	Witness
	workers parallel.Pool
	out     *tape.Writer

	blinders     [][]group.Scalar // by strip and chunk
	mask         []group.Scalar
	maskBlinders []group.Scalar
	// epsilon is the blinder of the commitment to Q of the fold so far.
	epsilon group.Scalar
}

// Prove makes a proof with fresh randomness, and fails only if the pool's context
// ends. It does not check the witness. A proof of a false statement hides less,
// and must not be sent.
func Prove(workers parallel.Pool, t tape.Transcript, s *Statement, w Witness) ([]byte, error) {
	p := &prover{layout: newLayout(s), Witness: w, workers: workers, out: tape.NewWriter(t), blinders: [][]group.Scalar{w.Blinders}}
	if err := p.commit(); err != nil {
		return nil, err
	}
	q := newQuadratic(p.layout, p.out.Challenge("rho"))
	totals, err := p.weighCounts(q)
	if err != nil {
		return nil, err
	}
	deltas := scalars.Random(p.chunks)
	p.out.Points("D", pedersen.CommitValues(totals, deltas)...)
	proveCounts(p.out, &s.Key, sum(totals), scalars.Dot(q.rho, w.Randomness), sum(deltas))

	q.weighConstraints(p.out.Challenge("y"), p.out.Challenge("alpha"))
	f, r, err := p.fold(q)
	if err != nil {
		return nil, err
	}
	p.epsilon.Add(&p.epsilon, scalars.Dot(scalars.Times(r, r), deltas))
	betas := p.maskBlinders
	for t := range betas {
		betas[t].Add(&betas[t], scalars.Dot(r, p.blinders[t]))
	}
	if err := open(workers, p.out, f, betas, &p.epsilon); err != nil {
		return nil, err
	}
	return p.out.Proof(), nil
}

func (p *prover) commit() error {
	mask, err := p.commitMask()
	if err != nil {
		return err
	}
	chunks, err := p.commitChunks()
	p.out.Points("mask", mask...)
	p.out.Points("C", chunks...)
	return err
}

// fold folds every chunk into the mask, and returns the result and the challenges.
func (p *prover) fold(q *quadratic) (*folded, []group.Scalar, error) {
	a, err := p.startFold(q)
	if err != nil {
		return nil, nil, err
	}
	// Chunks must be folded in turn, but they can be made ready side by side.
	ready := make([]*chunk, min(p.workers.Workers(), p.chunks, mostLoaded))
	for i := range ready {
		ready[i] = newChunk(p.layout, p.Assigner)
	}
	r := make([]group.Scalar, 0, p.chunks)
	for len(r) < p.chunks {
		ready = ready[:min(len(ready), p.chunks-len(r))]
		if err := p.workers.Each(len(ready), func(i int) {
			ready[i].load(len(r) + i)
			ready[i].evaluateForms()
			ready[i].findMembers()
		}); err != nil {
			return nil, nil, err
		}
		for _, w := range ready {
			challenge, err := p.foldChunk(a, w)
			if err != nil {
				return nil, nil, err
			}
			r = append(r, *challenge)
		}
	}
	known := q.foldPublic(r)
	f, err := a.vector(p.workers, known)
	if err != nil {
		return nil, nil, err
	}
	result, err := newFolded(p.workers, q, f, known)
	return result, r, err
}

// startFold commits to Q of the mask, and lets go of the mask.
func (p *prover) startFold(q *quadratic) (*accumulator, error) {
	zeros := make([]group.Scalar, p.run)
	mask, err := newFolded(p.workers, q, p.mask, public{zeros, zeros})
	if p.mask = nil; err != nil {
		return nil, err
	}
	value, err := mask.value(p.workers)
	if err != nil {
		return nil, err
	}
	p.epsilon = *p.sendT(value)
	return newAccumulator(p.workers, mask)
}

func (p *prover) foldChunk(a *accumulator, w *chunk) (r *group.Scalar, err error) {
	cross, err := a.crossTerm(p.workers, w)
	if err != nil {
		return nil, err
	}
	tau := p.sendT(cross)
	r = p.out.Challenge("r")
	p.epsilon.MultiplyAdd(r, tau, &p.epsilon)
	return r, a.add(p.workers, r, w)
}

func (p *prover) sendT(value *group.Scalar) (blinder *group.Scalar) {
	tau := scalars.Random(1)
	p.out.Points("T", pedersen.CommitValues([]group.Scalar{*value}, tau)...)
	return &tau[0]
}

// open proves the value of Q(f), given the blinders of f's strips and of the
// commitment to that value. All of these are uniform, whatever the records are, so
// from here on nothing is secret and nothing need run in constant time.
func open(workers parallel.Pool, out *tape.Writer, v *folded, betas []group.Scalar, epsilon *group.Scalar) error {
	value, err := v.value(workers)
	if err != nil {
		return err
	}
	out.Scalars("Q", value, epsilon)
	room := newScratch(v.layout)
	sides, err := reduceToLinear(workers, out, v, room)
	if err != nil {
		return err
	}
	return openLinear(workers, out, v, room, betas, sides)
}

// reduceToLinear turns the claim about Q(f) into one about a linear function of f.
func reduceToLinear(workers parallel.Pool, out *tape.Writer, v *folded, room scratch) (*linear, error) {
	left, right, err := v.allSides(workers, room)
	if err != nil {
		return nil, err
	}
	s, err := sumcheck.Prove(workers, out, left, right, v.outer())
	if err != nil {
		return nil, err
	}
	out.Scalars("sides", &left[0], &right[0])
	return v.sidesAt(s, out.Challenge("theta"), v.public), nil
}

// openLinear turns that into a claim about f at one point, and opens the strips'
// commitments there, as Hyrax does (Wahby et al., S&P 2018).
func openLinear(workers parallel.Pool, out *tape.Writer, v *folded, room scratch, betas []group.Scalar, sides *linear) error {
	l, f := v.layout, v.f
	values, multiples := append(room.a[:0], f...), room.b[:len(f)]
	clear(multiples)
	if err := workers.Each(len(sides.plain), func(slot int) {
		scalars.AddScaled(multiples[slot*l.run:], &sides.plain[slot], sides.e)
		scalars.AddScaled(multiples[slot*l.run:], &sides.weighted[slot], sides.ey)
	}); err != nil {
		return err
	}
	z, err := sumcheck.Prove(workers, out, values, multiples, l.inner())
	if err != nil {
		return err
	}
	split := l.inner() - l.inStrip()
	weights, strip := scalars.Eq(z[:split]), make([]group.Scalar, l.width())
	out.Scalars("opening", &values[0], scalars.Dot(weights, betas))
	for t := range l.strips {
		from, to := l.strip(t)
		scalars.AddScaled(strip, &weights[t], f[from:to])
	}
	return ipa.Prove(workers, out, strip, z[split:])
}
