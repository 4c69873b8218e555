package group

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"sync"

	"filippo.io/edwards25519"
)

// Ed25519Key is a public key made ready for many signatures, on the curve under ristretto255. It takes 15 KB, and is safe for concurrent use.
//
// Members must agree on every verdict, whichever of them has made a key ready. So this is the standard library's own equation,
// R = [S]B − [k]A with no cofactor, compared as bytes. Only the two products are found another way: from tables, with few doublings.
type Ed25519Key struct {
	encoded [ed25519.PublicKeySize]byte
	negated *multiples
}

// A key's table has a row for every keyRounds windows of keyWidth bits. So its product takes so many rounds, with doublings between them.
const keyWidth, keyRounds = 4, 4

// NewEd25519Key costs about as much as two signatures. It refuses a key under which the standard library accepts nothing.
func NewEd25519Key(encoded [ed25519.PublicKeySize]byte) (*Ed25519Key, error) {
	a, err := new(edwards25519.Point).SetBytes(encoded[:])
	if err != nil {
		return nil, err
	}
	return &Ed25519Key{encoded, newMultiples(fromLibrary(a.Negate(a)), keyWidth, keyRounds)}, nil
}

var generatorMultiples = sync.OnceValue(func() *multiples { return newMultiples(generator, 7, 1) })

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
	r := sumOf(generatorMultiples().pick(key.negated.pick(picked[:0], &k), &s))
	return bytes.Equal(r.library().Bytes(), signature[:32])
}

// multiples has d·2^(width·w)·P for each positive digit d, and each window w of a scalar that is a multiple of rounds.
type multiples struct {
	width, rounds int
	entries       []affine
}

func newMultiples(p extended, width, rounds int) *multiples {
	points := make([]Point, windowGroups(width, rounds)<<(width-1))
	for row := range slices.Chunk(points, 1<<(width-1)) {
		row[0].put(p)
		for d := 1; d < len(row); d++ {
			row[d].Add(&row[d-1], &row[0])
		}
		p = row[len(row)-1].e
		for range 1 + width*(rounds-1) {
			p.double()
		}
	}
	return &multiples{width, rounds, toAffine(pointers(points))}
}

var sparePicks = sync.Pool{New: func() any { return new([2 * scalarDigits]affine) }}

// pick appends an entry for each window, round by round. The digits give s as an integer, so [sumOf] gives s·P for a point outside the prime-order subgroup too.
// Tables are seldom in the cache, and copying all the entries before adding any lets the misses overlap.
func (m *multiples) pick(picked []affine, s *Scalar) []affine {
	rows, negative := windowGroups(m.width, m.rounds), make([]int, 0, scalarDigits)
	digits := signedDigits([]Scalar{*s}, m.width, rows*m.rounds).all
	for round := m.rounds - 1; round >= 0; round-- {
		for row := range rows {
			digit, entry := digits[row*m.rounds+round], &affineIdentity
			if digit < 0 {
				negative = append(negative, len(picked))
			}
			if digit != 0 {
				entry = &m.entries[row<<(m.width-1)+int(max(digit, -digit))-1]
			}
			picked = append(picked, *entry)
		}
	}
	for _, i := range negative {
		picked[i].negate(&picked[i])
	}
	return picked
}

var affineIdentity = affine{sum: *feOne, diff: *feOne}

// doublingsBefore returns how often the sum of a key's entries is doubled before the one in a place is added. Any others follow the last round.
func doublingsBefore(place int) int {
	if rows := windowGroups(keyWidth, keyRounds); place%rows == 0 && 0 < place && place < rows*keyRounds {
		return keyWidth
	}
	return 0
}

func sumOf(picked []affine) extended {
	if lanes != nil {
		return lanes.sumOf(picked)
	}
	sum := identity
	for i := range picked {
		for range doublingsBefore(i) {
			sum.double()
		}
		sum.addAffine(&picked[i])
	}
	return sum
}
