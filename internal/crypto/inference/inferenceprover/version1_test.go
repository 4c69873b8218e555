package inferenceprover

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen/pedersenprover"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// With the challenges fixed, only the prover's own randomness can make two proofs differ.
func TestEverySecretIsMaskedInVersion1(t *testing.T) {
	f := target(t).inBothVersions()[1]
	c := must(f.set.Commit(t.Context(), f.Subject, 1))
	s, randomness := f.statement(f.count(c.Outcomes()), [32]byte{})
	prove := func(mask []group.Scalar) (_ *prover, itsMask []group.Scalar) {
		p := must(newProver(s, c, randomness, parallel.New(t.Context(), 1)))
		p.out = tape.NewWriter(sameChallenges{})
		for n, step := range p.steps() {
			if err := step(); err != nil {
				t.Fatal(err)
			}
			if n == 0 {
				copy(p.f, mask)
				itsMask = slices.Concat(p.f, p.blinders)
			}
		}
		return p, itsMask
	}
	first, mask := prove(nil)
	other, otherMask := prove(nil)
	for c := len(first.f); c < len(mask); c++ {
		if mask[c].Equal(&otherMask[c]) == 1 {
			t.Fatalf("the mask of strip %d has no fresh blinder", c-len(first.f))
		}
	}
	for strip := range first.Strips() {
		for c := strip * first.Width; c < strip*first.Width+first.Used(strip); c++ {
			isOne := c < 64*first.Run && c%64 == 0
			if same := first.f[c].Equal(&other.f[c]) == 1; same != isOne {
				t.Fatalf("entry %d of the fold is not masked", c)
			}
		}
	}

	// With the same mask too, all that is not a function of the fold still needs its own blinder or pad.
	other, _ = prove(mask)
	a, b, points := first.out.Proof(), other.out.Proof(), first.Messages().Points
	lastRounds, link := 2*scalars.Variables(first.Width), points+first.Chunks+2
	for n := range link + 1 + 4 + len(first.Pages) + 3 {
		ofTheFold := n == link || (n >= points-lastRounds && n < points)
		if same := slices.Equal(a[32*n:][:32], b[32*n:][:32]); same != ofTheFold {
			t.Errorf("value %d is the same in both proofs: %v", n, same)
		}
	}
}

// simulator is that of docs/reference/version-1-proofs.md. It knows the challenges, and nothing secret.
type simulator struct {
	*prover
	outcomes    []group.Point
	ciphertexts []group.Ciphertext
}

// drawFold draws f and its blinders, and returns both quadratic forms on it.
func (s *simulator) drawFold() (ofChunks, ofPages, link *group.Scalar) {
	s.f, s.blinders = make([]group.Scalar, s.Strips()*s.Width), scalars.Random(s.Strips())
	for t := range s.Strips() {
		copy(s.strip(t), scalars.Random(s.Used(t)))
	}
	factor, lambda := make([]group.Scalar, s.PageSize), make([]group.Scalar, s.PageSize)
	for i, gamma := range s.Gamma.Expand(s.Run) {
		s.f[64*i] = *scalars.Total(s.R)
		for k := range s.R {
			page, at := s.Locate(s.Place(k, i))
			for ; page < len(s.U); page += s.TablePages() {
				scalars.AddProduct(&lambda[at], &s.U[page], scalars.Product(&s.R[k], &gamma))
			}
		}
	}
	for _, piece := range s.KnownFactor() {
		piece.AddWithin(factor)
	}
	column := func(c int) []group.Scalar { return s.strip(s.ColumnStrip(c)) }
	scalars.AddTimes(factor, column(inference.CellColumn), s.PlaceWeights().Scaled(scalar(-1)).Expand(s.PageSize))
	s.pageSides = join(sides{column(inference.ReciprocalColumn), factor}, sides{column(inference.LinkColumn), lambda})
	bits, gates, link := (&forger{Public: s.Public}).sidesOf(s.f[:s.Length()], scalars.Total(s.R))
	s.gates = gates
	return join(bits, gates).value(), s.pageSides.value(), link
}

// solveMasks returns the masks with which the folded commitments are those of f.
func (s *simulator) solveMasks(chunks, counts, reciprocals []group.Point, pads []group.Scalar) []group.Point {
	masks, pages := commitEach(s.f, s.Width), s.TablePages()
	for t, blinding := range pedersenprover.CommitValues(make([]group.Scalar, len(masks)), s.blinders) {
		masks[t].Add(&masks[t], &blinding)
	}
	takeOff := func(t int, by []group.Scalar, points []group.Point) { masks[t].Sub(&masks[t], sumOf(by, points)) }
	for t := range s.ChunkStrips() {
		takeOff(t, s.R, chunks[t*s.Chunks:])
	}
	for t := range s.Packs() {
		takeOff(s.ColumnStrip(inference.LinkColumn), scalars.Scaled(&s.Mix[t], s.U[:pages]), s.Enrolment.Points[t*pages:])
	}
	for table := range s.Tables() {
		takeOff(s.ColumnStrip(inference.LinkColumn), scalars.Scaled(&s.Mix[s.Packs()+table], inference.InTable(s.Pagination, s.U, table)), s.outcomes[table*pages:])
	}
	takeOff(s.ColumnStrip(inference.CellColumn), s.U, s.outcomes)
	takeOff(s.ColumnStrip(inference.CellColumn), scalars.Scaled(s.Zeta, s.U), s.Enrolment.Points[s.Packs()*pages:])
	takeOff(s.ColumnStrip(inference.ReciprocalColumn), s.U, reciprocals)
	for t := range counts {
		takeOff(s.FirstCountStrip()+t, []group.Scalar{*s.C}, counts[t:])
	}
	pedersenprover.AddValues(masks[:1], pads[:1])
	pedersenprover.AddValues(masks[s.ColumnStrip(inference.ReciprocalColumn):][:1], pads[1:])
	return masks
}

func (s *simulator) simulate() error {
	s.Weights.WeighGates()
	ofChunks, ofPages, link := s.drawFold()
	chunks, counts, reciprocals := randomPoints(s.ChunkStrips()*s.Chunks), randomPoints(s.CountStrips()), randomPoints(len(s.Pages))
	maskLink, d := randomPoints(1), randomPoints(len(s.Pages))
	q, t, pads, z, epsilon := scalars.Random(s.Chunks), scalars.Random(len(s.Pages)), scalars.Random(2), scalars.Random(4), scalars.Random(1)

	ofMask, e := minus(ofChunks, minus(scalars.Dot(s.R, q), &pads[0])), minus(ofPages, minus(scalars.Dot(s.U, t), &pads[1]))
	squares := scalars.Times(s.U, s.U)
	for p, page := range s.Pages {
		e.Subtract(e, scalars.Product(&squares[p], s.PlaceWeights().Total(page.Filled)))
	}
	z[2].Subtract(scalars.Dot(s.f[s.FirstCountStrip()*s.Width:], s.Psi), &z[0])
	ofPageMask := new(group.Point).Sub(&pedersenprover.CommitValues([]group.Scalar{*e}, epsilon)[0], sumOf(squares, d))
	weights, c := scalars.Scaled(s.C, s.Rho), slices.Repeat([]group.Scalar{*s.C}, 1+len(d))
	var a, b, committed group.Point
	a.Sub(&commitValues(z[1])[0], sumOf(weights, convert(s.ciphertexts, func(c group.Ciphertext) group.Point { return c.A })))
	b.Sub(sumOf(z[:2], []group.Point{*pedersen.G, s.Key}), sumOf(weights, convert(s.ciphertexts, func(c group.Ciphertext) group.Point { return c.B })))
	value := new(group.Scalar).MultiplyAdd(s.C, link, &z[2])
	committed.Sub(&pedersenprover.CommitValues([]group.Scalar{*value}, z[3:])[0], sumOf(c, slices.Concat(maskLink, d)))

	// The labels do not matter, since the challenges ignore the messages.
	s.out.Points("", slices.Concat(s.solveMasks(chunks, counts, reciprocals, pads), chunks, counts, reciprocals, maskLink, d, []group.Point{a, b, committed, *ofPageMask})...)
	for _, x := range slices.Concat([]group.Scalar{*ofMask}, q, []group.Scalar{pads[0], *link}, z, t, []group.Scalar{pads[1], *e}, epsilon) {
		s.out.Scalars("", &x)
	}
	return s.openInVersion1()
}

func TestASimulatorNeedsNoRecordsInVersion1(t *testing.T) {
	simulate(t, target(t).inBothVersions()[1])
	simulate(t, threeTables(t).inBothVersions()[1])
}

func simulate(t *testing.T, f *fixture) {
	outcomes, check := unopenable(f)
	// Reading any proof shows the challenges.
	v, _ := check(make([]byte, must(f.Layout()).Messages().Bytes()))
	s := simulator{&prover{Public: v.Public, workers: parallel.New(t.Context(), 1), out: tape.NewWriter(sameChallenges{})}, outcomes, v.Ciphertexts}
	if err := s.simulate(); err != nil {
		t.Fatal(err)
	}
	if _, err := check(s.out.Proof()); err != nil {
		t.Error(err)
	}
}
