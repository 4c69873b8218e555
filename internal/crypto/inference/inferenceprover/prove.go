// Package inferenceprover makes the proofs that package inference describes and checks.
//
// A hospital calls [Enrol] once, and publishes its [TestSet.Enrolment]. For each model it:
//
//  1. Calls [TestSet.Commit], which evaluates the model on every record.
//  2. Gets a coin for [Commitment.Digest], unless the proof is exact.
//  3. Encrypts its counts, and calls [Prove].
//
// Every function is safe for concurrent use. The tests that forge proofs are here too, since a forger is a prover.
package inferenceprover

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/opening/openingprover"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen/pedersenprover"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// A prover's answers when its secrets do not fit. Their text never depends on a record.
var (
	ErrWitness = errors.New("the records, the outcomes or the ciphertexts do not fit the statement")
	ErrFront   = errors.New("the rare records do not fit in the front; leave some out, or add common records")
)

// Prove proves a statement about a commitment, on as many cores as there are workers.
// randomness is that of each ciphertext. The proof starts with the commitment, and
// all its other randomness is fresh in every call.
//
// It returns [ErrWitness] if the proof would not pass, and the context's error soon
// after the context ends.
func Prove(ctx context.Context, s *inference.Statement, c *Commitment, randomness []group.Scalar, workers int) ([]byte, error) {
	return ProveIn(On(ctx, workers), s, c, randomness)
}

// A Stage is one of the parts of a proof, which follow each other.
type Stage int

const (
	// Committing works out the sample and commits to it. It can use any number of cores.
	Committing Stage = iota
	// Folding takes the chunks and the pages in turn, and so can use only a few.
	Folding
	// Opening takes no branch and reads no address that depends on the records.
	Opening
	Stages
)

// A Runner calls each stage's work, with a context and a number of cores, and returns its error.
type Runner func(stage Stage, work func(ctx context.Context, cores int) error) error

// On returns the runner that gives every stage the same.
func On(ctx context.Context, cores int) Runner {
	return func(_ Stage, work func(context.Context, int) error) error { return work(ctx, cores) }
}

// ProveIn is [Prove] for a caller that shares its cores among proofs.
func ProveIn(run Runner, s *inference.Statement, c *Commitment, randomness []group.Scalar) ([]byte, error) {
	return prove(run, s, c, randomness, true)
}

// ProveUnchecked is [ProveIn] without the check of its own proof. It is for the lying
// hospitals of tests: a proof of a false statement does not hide the records.
func ProveUnchecked(run Runner, s *inference.Statement, c *Commitment, randomness []group.Scalar) ([]byte, error) {
	return prove(run, s, c, randomness, false)
}

func prove(run Runner, s *inference.Statement, c *Commitment, randomness []group.Scalar, check bool) (proof []byte, _ error) {
	var p *prover
	for stage := range Stages {
		if err := run(stage, func(ctx context.Context, cores int) (err error) {
			workers := parallel.New(ctx, cores)
			if stage == Committing {
				p, err = newProver(s, c, randomness, workers)
			}
			for n := 0; err == nil && n < len(p.stages()[stage]); n++ {
				p.workers = workers
				err = p.stages()[stage][n]()
			}
			if err != nil || stage != Opening {
				return err
			}
			inference.Spare.Give(p.f)
			proof = slices.Concat(c.encoded, p.out.Proof())
			if !check {
				return nil
			}
			// A proof that fails can show by how much, so none may leave.
			if inference.VerifyOwn(s, proof, p.generators) != nil {
				return ErrWitness
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return proof, nil
}

// Prepare makes the tables that a subject's proof needs, unless an earlier one has. That can take a second, and reads no record.
func Prepare(s inference.Subject) error {
	l, err := s.Layout()
	if err != nil {
		return err
	}
	pedersenprover.Prepare(min(l.Width, max(l.Length(), l.PageSize)))
	openingprover.Prepare(l.Width)
	return nil
}

func newProver(s *inference.Statement, c *Commitment, randomness []group.Scalar, workers parallel.Pool) (*prover, error) {
	if s.Format == inference.Masked {
		return nil, fmt.Errorf("%w: it asks for a format that is no longer made", inference.ErrStatement)
	}
	known, err := s.Decode()
	if err != nil {
		return nil, err
	}
	if s.DigestOf(c.encoded) != c.digest || len(randomness) != len(s.Model.Counts) || !c.isFor(s.Model) {
		return nil, ErrWitness
	}
	return &prover{Public: known, set: c.set, commitment: c, randomness: randomness, workers: workers, out: tape.NewWriter(s.Transcript(c.encoded))}, nil
}

func (p *prover) stages() [][]func() error {
	return [][]func() error{
		Committing: {p.commitPads, p.commitChunks, p.commitCounts, p.commitReciprocals},
		Folding:    {p.foldChunks, p.sumPages, p.foldPages},
		Opening:    {p.open},
	}
}

// prover writes one proof, in the order of docs/reference/protocol/inference.md. Its steps fail only if
// the workers' context ends.
type prover struct {
	*inference.Public
	set        *TestSet
	commitment *Commitment
	randomness []group.Scalar
	workers    parallel.Pool
	out        *tape.Writer

	// f starts as the pads, and everything else is folded into it. So are the
	// blinders of its strips.
	f, blinders []group.Scalar

	// A pad hides a cross term. The one with which the fold starts comes first.
	chunkPads, pagePads []group.Scalar
	chunkBlinders       []group.Scalar // by strip, and then by chunk
	reciprocalBlinders  []group.Scalar
	countBlinders       []group.Scalar
	maskLinkBlinder     *group.Scalar
	sums, sumBlinders   []group.Scalar // what the D hold

	counts []scalars.Limbs
	// saved has what folding needs of each chunk, as far as that fits in memory.
	saved []savedChunk
	hits  [][]hit // by page of the first table; the same places are hit in every other
	// generators is what the opening leaves of them, which the check of the proof then uses.
	generators []group.Point
	// The two sides of the folded gates, and of the folded pages.
	gates, pageSides sides
}

// sides is two vectors whose dot product is a quadratic form.
type sides struct{ left, right []group.Scalar }

func newSides(n int) sides { return sides{make([]group.Scalar, n), make([]group.Scalar, n)} }

// cross returns what the form gains on s + t, beyond its values on s and on t. If t
// is the shorter, it ends in zeros.
func (s sides) cross(t sides) *group.Scalar {
	cross := scalars.Dot(s.left, t.right)
	return cross.Add(cross, scalars.Dot(s.right, t.left))
}

// add adds r·t.
func (s sides) add(r *group.Scalar, t sides) {
	scalars.AddScaled(s.left, r, t.left)
	scalars.AddScaled(s.right, r, t.right)
}

// strip returns the entries of f that are in use in strip t.
func (p *prover) strip(t int) []group.Scalar { return p.f[t*p.Width:][:p.Used(t)] }

// pad returns one of the first pads.
func (p *prover) pad(n int) *group.Scalar { return new(p.strip(p.PadStrip())[n]) }

// commitPads commits to the strip of the pads, and to the pad with which each fold starts. The rest of f starts as 0.
func (p *prover) commitPads() error {
	p.f, p.blinders = inference.Spare.Take(p.Strips()*p.Width), make([]group.Scalar, p.Strips())
	p.chunkPads, p.pagePads = scalars.Random(1+p.Chunks), scalars.Random(1+len(p.Pages))
	pads, blinders := p.strip(p.PadStrip()), scalars.Random(3)
	copy(pads, scalars.Random(len(pads)))
	for n, t := range p.FirstStrips() {
		p.blinders[t] = blinders[n]
	}
	ofFolds := pedersenprover.CommitValues([]group.Scalar{p.chunkPads[0], p.pagePads[0]}, blinders[1:])
	p.out.Points("pads", *pedersenprover.Commit(scalars.LimbsOf(pads), pedersenprover.ScalarBits, &blinders[0]), ofFolds[0], ofFolds[1])
	return nil
}

// commitCounts commits to the number of records in each cell of each zone.
func (p *prover) commitCounts() error {
	p.counts = make([]scalars.Limbs, p.JointCounts())
	for z, zone := range p.Zones {
		counts := p.counts[p.FirstCell[z]:]
		for _, cell := range p.commitment.cells[zone.First:][:zone.Records] {
			counts[cell][0]++
		}
	}
	p.countBlinders = scalars.Random(p.CountStrips())
	var points []group.Point
	for strip := range slices.Chunk(p.counts, p.Width) {
		points = append(points, *pedersenprover.Commit(strip, bits.Len(uint(p.Records)), &p.countBlinders[len(points)]))
	}
	p.out.Points("J", points...)
	p.DrawWeights(p.out)
	p.Weights.WeighGates()
	return nil
}

// proveCounts folds the joint counts into f, as part of the proof that
// [inference.Verifier] checks in countEquations. blinder is that of ΣD + M.
func (p *prover) proveCounts(blinder *group.Scalar) {
	counts := make([]group.Scalar, len(p.counts))
	scalars.AddScaledLimbs(counts, scalars.One(), p.counts)
	// m is Σ ρ^(j+1)·(count j), and s is β times the sum of all reciprocals.
	s := scalars.Product(p.Beta, scalars.Dot(counts, p.Reciprocals))
	m := new(group.Scalar).Subtract(scalars.Dot(counts, p.Psi), s)

	mask, nonces := p.f[p.FirstCountStrip()*p.Width:], scalars.Random(4)
	nonces[2].Add(scalars.Dot(mask, p.Psi), p.pad(inference.CountsPad)).Subtract(&nonces[2], &nonces[0])
	var a, b group.Point
	a.ScalarBaseMult(&nonces[1])
	b.MultiScalarMult(nonces[:2], []group.Point{*pedersen.G, p.Key})
	p.out.Points("nonces", a, b, pedersenprover.CommitValues(nonces[2:3], nonces[3:])[0])

	p.C = p.out.Challenge("c")
	scalars.AddScaled(nonces, p.C, []group.Scalar{*m, *scalars.Dot(p.Rho, p.randomness), *s, *blinder})
	p.out.Scalars("responses", &nonces[0], &nonces[1], &nonces[2], &nonces[3])
	scalars.AddScaled(mask, p.C, counts)
	scalars.AddScaled(p.blinders[p.FirstCountStrip():], p.C, p.countBlinders)
}
