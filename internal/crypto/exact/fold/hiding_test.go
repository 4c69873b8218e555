package fold

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/scalars"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
)

func randomPoints(n int) []group.Point {
	return pedersen.CommitValues(scalars.Random(n), scalars.Random(n))
}

// less returns p − Σ multiples[i]·points[i].
func less(p group.Point, multiples []group.Scalar, points []group.Point) group.Point {
	return *p.Sub(&p, new(group.Point).VarTimeMultiScalarMult(multiples, points))
}

// simulate is the simulator of docs/protocol.md. It has the statement and no witness.
func simulate(s *Statement) []byte {
	l, out := newLayout(s), tape.NewWriter(new(foreseen))
	q := newQuadratic(l, foresee("rho", 1))
	q.weighConstraints(foresee("y", 1), foresee("alpha", 1))
	r := make([]group.Scalar, l.chunks)
	for k := range r {
		r[k] = *foresee("r", uint64(k+1))
	}
	f, betas, epsilon, z := make([]group.Scalar, l.length()), scalars.Random(l.strips), scalars.Random(1), scalars.Random(3)
	chunks, d, cross := slices.Concat(s.Enrolled, randomPoints((l.strips-1)*l.chunks)), randomPoints(l.chunks), randomPoints(l.chunks)

	var masks, as, bs []group.Point
	for t := range l.strips {
		from, to := l.strip(t)
		copy(f[from:], scalars.Random(to-from))
		masks = append(masks, less(l.commitStrip(f, t, &betas[t]), r, chunks[t*l.chunks:][:l.chunks]))
	}
	out.Points("mask", masks...)
	out.Points("C", chunks[l.chunks:]...)
	out.Points("D", d...)

	c := foresee("c", 1)
	for _, ciphertext := range s.Ciphertexts {
		as, bs = append(as, ciphertext.A), append(bs, ciphertext.B)
	}
	out.Points("nonces",
		less(*new(group.Point).ScalarBaseMult(&z[1]), scalars.Scaled(c, q.rho), as),
		less(*new(group.Point).MultiScalarMult(z[:2], []group.Point{*pedersen.G, s.Key}), scalars.Scaled(c, q.rho), bs),
		less(pedersen.CommitValues(z[:1], z[2:])[0], slices.Repeat([]group.Scalar{*c}, l.chunks), d))
	out.Scalars("responses", &z[0], &z[1], &z[2])

	v := must(newFolded(alone, q, f, q.foldPublic(r)))
	value := pedersen.CommitValues([]group.Scalar{*must(v.value(alone))}, epsilon)[0]
	out.Points("T", less(less(value, r, cross), scalars.Times(r, r), d))
	out.Points("T", cross...)
	_ = open(alone, out, v, betas, &epsilon[0])
	return out.Proof()
}

func TestASimulatorNeedsNoWitness(t *testing.T) {
	s, _ := honest()
	s.Enrolled = randomPoints(len(s.Enrolled))
	proof := simulate(s)
	if err := verify(new(foreseen), s, proof); err != nil {
		t.Errorf("with chosen challenges: %v", err)
	}
	if verify(hashed(), s, proof) == nil {
		t.Error("a simulated proof passed with real challenges")
	}
}

// With the challenges held still, a message that came twice would have no blinder.
// Some are also made apart, where no earlier randomness could stand in for theirs.
func TestEveryMessageIsFresh(t *testing.T) {
	s, w := honest()
	seen, one := map[[32]byte]bool{}, scalars.One()
	for range 3 {
		apart := &prover{out: tape.NewWriter(new(foreseen))}
		apart.sendT(one)
		proveCounts(apart.out, &s.Key, one, one, one)
		for word := range slices.Chunk(append(must(Prove(alone, new(foreseen), s, w)), apart.out.Proof()...), 32) {
			if seen[[32]byte(word)] {
				t.Fatalf("%x came twice", word)
			}
			seen[[32]byte(word)] = true
		}
	}
}

// The simulator's f is uniform, so the prover's must be, in every slot in use.
func TestTheMaskCoversEveryEntry(t *testing.T) {
	s, _ := honest()
	p := &prover{layout: newLayout(s), workers: alone}
	must(p.commitMask())
	seen := map[[16]byte]bool{{}: true}
	for _, entry := range slices.Concat(p.mask[:s.Circuit.Enrolled*p.run], p.mask[p.width():], p.maskBlinders) {
		upper := [16]byte(entry.Bytes()[16:])
		if seen[upper] {
			t.Fatal("an entry of the mask is short, or is used twice")
		}
		seen[upper] = true
	}
}
