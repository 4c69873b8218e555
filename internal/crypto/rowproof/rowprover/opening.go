package rowprover

import (
	"crypto/subtle"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// DeriveOpenings returns the openings that a seed gives. The
// randomness depends on the key, the context and every count, so a seed that is
// used again shows only whether all of those were the same.
func DeriveOpenings(key *rowproof.Key, context []byte, counts []uint64, seed *[32]byte) []rowproof.Opening {
	t := transcript.New("row-proof/randomness")
	t.Append("seed", seed[:])
	t.Append("key", key.Encoded)
	t.Append("context", context)
	t.AppendUint64("counts", counts...)
	openings := make([]rowproof.Opening, len(counts))
	for j, r := range t.Challenges("r", len(counts)) {
		openings[j] = rowproof.Opening{Count: counts[j], Randomness: r}
	}
	return openings
}

// SeedApart returns the seed of the ciphertexts that a statement sets apart, if it splits its seed. It shows nothing of the others' randomness.
func SeedApart(seed [32]byte) [32]byte {
	t := transcript.New("row-proof/seed-apart")
	t.Append("seed", seed[:])
	return [32]byte(t.Bytes("apart", len(seed)))
}

// Openings returns those of a report on s.
func Openings(s *rowproof.Statement, key *rowproof.Key, counts []uint64, seed *[32]byte) []rowproof.Opening {
	openings := DeriveOpenings(key, s.Context, counts, seed)
	if 0 < s.Apart && s.Apart <= len(counts) {
		if s.SplitsSeed {
			seed = new(SeedApart(*seed))
		}
		copy(openings, DeriveOpenings(key, s.Context, counts[:s.Apart], seed))
	}
	return openings
}

// Encrypts reports whether the ciphertexts of a report for s are exactly those
// of the openings. It does not check the proof.
func Encrypts(key *rowproof.Key, s *rowproof.Statement, report []byte, openings []rowproof.Opening) bool {
	l, err := s.Layout()
	if err != nil {
		return false
	}
	parts, err := l.Split(report)
	return err == nil && subtle.ConstantTimeCompare(parts.Ciphertexts, Encrypt(key, openings)) == 1
}

// Encrypt returns the encoded ciphertexts of the openings.
func Encrypt(k *rowproof.Key, openings []rowproof.Opening) []byte {
	counts, randomness := make([]uint64, len(openings)), make([]group.Scalar, len(openings))
	for j, opening := range openings {
		counts[j], randomness[j] = opening.Count, opening.Randomness
	}
	return group.AppendCiphertexts(nil, group.Encrypt(k.Table(), counts, randomness))
}
