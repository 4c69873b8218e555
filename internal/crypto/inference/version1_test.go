package inference

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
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
	for strip := range first.strips() {
		for c := strip * first.width; c < strip*first.width+first.used(strip); c++ {
			isOne := c < 64*first.run && c%64 == 0
			if same := first.f[c].Equal(&other.f[c]) == 1; same != isOne {
				t.Fatalf("entry %d of the fold is not masked", c)
			}
		}
	}

	// With the same mask too, all that is not a function of the fold still needs its own blinder or pad.
	other, _ = prove(mask)
	a, b, points := first.out.Proof(), other.out.Proof(), first.messages().Points
	lastRounds, link := 2*scalars.Variables(first.width), points+first.chunks+2
	for n := range link + 1 + 4 + len(first.pages) + 3 {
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
	s.f, s.blinders = make([]group.Scalar, s.strips()*s.width), scalars.Random(s.strips())
	for t := range s.strips() {
		copy(s.strip(t), scalars.Random(s.used(t)))
	}
	factor, lambda := make([]group.Scalar, s.pageSize), make([]group.Scalar, s.pageSize)
	for i, gamma := range s.gamma.Expand(s.run) {
		s.f[64*i] = *scalars.Total(s.r)
		for k := range s.r {
			page, at := s.locate(s.place(k, i))
			for ; page < len(s.u); page += s.tablePages() {
				scalars.AddProduct(&lambda[at], &s.u[page], scalars.Product(&s.r[k], &gamma))
			}
		}
	}
	for _, piece := range s.knownFactor() {
		piece.addTo(factor)
	}
	column := func(c int) []group.Scalar { return s.strip(s.columnStrip(c)) }
	scalars.AddTimes(factor, column(cellColumn), s.placeWeights().Scaled(scalar(-1)).Expand(s.pageSize))
	s.pageSides = join(sides{column(reciprocalColumn), factor}, sides{column(linkColumn), lambda})
	bits, gates, link := (&forger{public: s.public}).sidesOf(s.f[:s.length()], scalars.Total(s.r))
	s.gates = gates
	return join(bits, gates).value(), s.pageSides.value(), link
}

// solveMasks returns the masks with which the folded commitments are those of f.
func (s *simulator) solveMasks(chunks, counts, reciprocals []group.Point, pads []group.Scalar) []group.Point {
	masks, pages := commitEach(s.f, s.width), s.tablePages()
	for t, blinding := range pedersen.CommitValues(make([]group.Scalar, len(masks)), s.blinders) {
		masks[t].Add(&masks[t], &blinding)
	}
	takeOff := func(t int, by []group.Scalar, points []group.Point) { masks[t].Sub(&masks[t], sumOf(by, points)) }
	for t := range s.chunkStrips() {
		takeOff(t, s.r, chunks[t*s.chunks:])
	}
	for t := range s.packs() {
		takeOff(s.columnStrip(linkColumn), scalars.Scaled(&s.mix[t], s.u[:pages]), s.enrolment.points[t*pages:])
	}
	for table := range s.tables() {
		takeOff(s.columnStrip(linkColumn), scalars.Scaled(&s.mix[s.packs()+table], inTable(s.pagination, s.u, table)), s.outcomes[table*pages:])
	}
	takeOff(s.columnStrip(cellColumn), s.u, s.outcomes)
	takeOff(s.columnStrip(cellColumn), scalars.Scaled(s.zeta, s.u), s.enrolment.points[s.packs()*pages:])
	takeOff(s.columnStrip(reciprocalColumn), s.u, reciprocals)
	for t := range counts {
		takeOff(s.firstCountStrip()+t, []group.Scalar{*s.c}, counts[t:])
	}
	pedersen.AddValues(masks[:1], pads[:1])
	pedersen.AddValues(masks[s.columnStrip(reciprocalColumn):][:1], pads[1:])
	return masks
}

func (s *simulator) simulate() error {
	s.weights.weighGates()
	ofChunks, ofPages, link := s.drawFold()
	chunks, counts, reciprocals := randomPoints(s.chunkStrips()*s.chunks), randomPoints(s.countStrips()), randomPoints(len(s.pages))
	maskLink, d := randomPoints(1), randomPoints(len(s.pages))
	q, t, pads, z, epsilon := scalars.Random(s.chunks), scalars.Random(len(s.pages)), scalars.Random(2), scalars.Random(4), scalars.Random(1)

	ofMask, e := minus(ofChunks, minus(scalars.Dot(s.r, q), &pads[0])), minus(ofPages, minus(scalars.Dot(s.u, t), &pads[1]))
	squares := scalars.Times(s.u, s.u)
	for p, page := range s.pages {
		e.Subtract(e, scalars.Product(&squares[p], s.placeWeights().Total(page.filled)))
	}
	z[2].Subtract(scalars.Dot(s.f[s.firstCountStrip()*s.width:], s.psi), &z[0])
	ofPageMask := new(group.Point).Sub(&pedersen.CommitValues([]group.Scalar{*e}, epsilon)[0], sumOf(squares, d))
	weights, c := scalars.Scaled(s.c, s.rho), slices.Repeat([]group.Scalar{*s.c}, 1+len(d))
	var a, b, committed group.Point
	a.Sub(&commitValues(z[1])[0], sumOf(weights, convert(s.ciphertexts, func(c group.Ciphertext) group.Point { return c.A })))
	b.Sub(sumOf(z[:2], []group.Point{*pedersen.G, s.key}), sumOf(weights, convert(s.ciphertexts, func(c group.Ciphertext) group.Point { return c.B })))
	value := new(group.Scalar).MultiplyAdd(s.c, link, &z[2])
	committed.Sub(&pedersen.CommitValues([]group.Scalar{*value}, z[3:])[0], sumOf(c, slices.Concat(maskLink, d)))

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
	v, _ := check(make([]byte, must(f.layout()).messages().Bytes()))
	s := simulator{&prover{public: v.public, workers: parallel.New(t.Context(), 1), out: tape.NewWriter(sameChallenges{})}, outcomes, v.ciphertexts}
	if err := s.simulate(); err != nil {
		t.Fatal(err)
	}
	if _, err := check(s.out.Proof()); err != nil {
		t.Error(err)
	}
}
