package group

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"
)

// Ed25519Key is a public key made ready for many signatures, on the curve under ristretto255. It takes 60 KB, and is safe for concurrent use.
//
// Members must agree on every verdict, whichever of them has made a key ready. So this is the standard library's own equation,
// R = [S]B − [k]A with no cofactor, compared as bytes. Only the two products are found another way: from tables, with no doubling.
type Ed25519Key struct {
	encoded [ed25519.PublicKeySize]byte
	negated *multiples
}

// NewEd25519Key costs about as much as eight signatures. It refuses a key under which the standard library accepts nothing.
func NewEd25519Key(encoded [ed25519.PublicKeySize]byte) (*Ed25519Key, error) {
	a, err := new(edwards25519.Point).SetBytes(encoded[:])
	if err != nil {
		return nil, err
	}
	return &Ed25519Key{encoded, newMultiples(fromLibrary(a.Negate(a)), 4)}, nil
}

var generatorMultiples = sync.OnceValue(func() *multiples { return newMultiples(generator, 7) })

// Verify gives the verdict of [ed25519.Verify].
func (key *Ed25519Key) Verify(message, signature []byte) bool {
	if len(signature) != ed25519.SignatureSize {
		return false
	}
	var s, k Scalar
	if _, err := s.SetCanonicalBytes(signature[32:]); err != nil {
		return false
	}
	hash := sha512.Sum512(slices.Concat(signature[:32], key.encoded[:], message))
	_, _ = k.SetUniformBytes(hash[:]) // it refuses only another length
	picked := sparePicks.Get().(*[2 * scalarDigits]affine)
	defer sparePicks.Put(picked)
	r := sumOf(key.negated.pick(generatorMultiples().pick(picked[:0], &s), &k))
	return bytes.Equal(r.library().Bytes(), signature[:32])
}

// multiples has d·2^(width·w)·P for each window w of a scalar, and each positive digit d.
type multiples struct {
	width   int
	entries []affine
}

func newMultiples(p extended, width int) *multiples {
	points := make([]Point, windowGroups(width, 1)<<(width-1))
	for row := range slices.Chunk(points, 1<<(width-1)) {
		row[0].put(p)
		for d := 1; d < len(row); d++ {
			row[d].Add(&row[d-1], &row[0])
		}
		p = row[len(row)-1].e
		p.double()
	}
	return &multiples{width, toAffine(pointers(points))}
}

var sparePicks = sync.Pool{New: func() any { return new([2 * scalarDigits]affine) }}

// pick appends entries whose sum is s·P. The digits give s as an integer, so that holds for a point outside the prime-order subgroup too.
// Tables are seldom in the cache, and copying all the entries before adding any lets the misses overlap.
func (m *multiples) pick(picked []affine, s *Scalar) []affine {
	negative := make([]int, 0, scalarDigits)
	for w, digit := range signedDigits([]Scalar{*s}, m.width, windowGroups(m.width, 1)).all {
		if digit < 0 {
			negative = append(negative, len(picked))
		}
		if digit != 0 {
			picked = append(picked, m.entries[w<<(m.width-1)+int(max(digit, -digit))-1])
		}
	}
	for _, i := range negative {
		picked[i].negate(&picked[i])
	}
	return picked
}

func sumOf(points []affine) extended {
	if lanes != nil {
		return lanes.sumOf(points)
	}
	sum := identity
	for i := range points {
		sum.addAffine(&points[i])
	}
	return sum
}
