package fold

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/exact/wide"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
)

// weighCounts returns the weighted sum of each chunk's counts.
func (p *prover) weighCounts(q *quadratic) ([]group.Scalar, error) {
	omega, totals := wide.NewInts(slices.Concat(q.omega...)), make([]group.Scalar, p.chunks)
	return totals, eachChunk(p.workers, p.layout, p.Assigner, func(w *chunk) {
		w.findMembers()
		lanes := wide.NewUnits(q.lambda(w.index*p.run, p.run))
		totals[w.index].Add(omega.Dot(w.cells()), lanes.Dot(w.wires[p.Circuit.Correct]))
	})
}

// proveCounts shows that one m is both inside the ciphertexts' weighted sum, whose
// randomness is r, and inside the sum of the D, whose blinder is delta. It is
// Schnorr's proof for three linear equations.
func proveCounts(w *tape.Writer, key *group.Point, m, r, delta *group.Scalar) {
	nonces := scalars.Random(3)
	var a, b group.Point
	a.ScalarBaseMult(&nonces[1])
	b.MultiScalarMult(nonces[:2], []group.Point{*pedersen.G, *key})
	w.Points("nonces", a, b, pedersen.CommitValues(nonces[:1], nonces[2:])[0])
	scalars.AddScaled(nonces, w.Challenge("c"), []group.Scalar{*m, *r, *delta})
	w.Scalars("responses", &nonces[0], &nonces[1], &nonces[2])
}

// countEquations is the verifier's side of proveCounts.
func countEquations(r *tape.Reader, q *quadratic, d []group.Point) []*pedersen.Equation {
	nonces, c := r.Points("nonces", 3), r.Challenge("c")
	z := scalars.Scaled(scalars.Minus(scalars.One()), r.Scalars("responses", 3))
	equations := make([]*pedersen.Equation, len(nonces))
	for i := range equations {
		equations[i] = &pedersen.Equation{Failure: ErrCounts}
		equations[i].Add(scalars.One(), &nonces[i])
	}
	first, second, committed := equations[0], equations[1], equations[2]
	for j, weight := range scalars.Scaled(c, q.rho) {
		first.Add(&weight, &q.Ciphertexts[j].A)
		second.Add(&weight, &q.Ciphertexts[j].B)
	}
	first.Add(&z[1], pedersen.G)
	second.Add(&z[0], pedersen.G)
	second.Add(&z[1], &q.Key)

	total := new(group.Point)
	for k := range d {
		total.Add(total, &d[k])
	}
	committed.Add(c, total)
	committed.Add(&z[0], pedersen.G)
	committed.Add(&z[2], pedersen.H)
	return equations
}
