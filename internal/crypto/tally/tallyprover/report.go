// Package tallyprover takes the steps of a tally that need a secret: a hospital's [Enrol] and [Report], and a member's [Share].
// Package tally describes them all, and takes the others.
package tallyprover

import (
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof/rowprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

// Report encrypts counts and proves the statement about them. anchors opens the
// statement's anchors, if it has any: see [Openings]. No error's text
// depends on a count.
func Report(k *tally.Key, statement *tally.Statement, counts []uint64, anchors []tally.Opening) ([]byte, error) {
	report, _, err := rowprover.Prove(k.ProofKey(), statement, rowprover.Witness{Counts: counts, Anchors: anchors})
	return report, err
}

// SeededReport is [Report] for a hospital that wants to show later, with
// [Encrypts], what the report holds. seed fixes the ciphertexts' randomness,
// and must be secret and uniform.
func SeededReport(k *tally.Key, statement *tally.Statement, counts []uint64, anchors []tally.Opening, seed [32]byte) ([]byte, error) {
	report, _, err := rowprover.Prove(k.ProofKey(), statement, rowprover.Witness{Counts: counts, Anchors: anchors, Seed: &seed})
	return report, err
}

// SeedApart returns the seed that [EncryptApart] takes, if the statement splits its seed.
func SeedApart(seed [32]byte) [32]byte { return rowprover.SeedApart(seed) }

// EncryptApart returns the ciphertexts with which [SeededReport] starts, and their openings,
// given the statement's context and the counts that it sets apart.
func EncryptApart(k *tally.Key, context []byte, counts []uint64, seed [32]byte) ([]byte, []tally.Opening) {
	openings := rowprover.DeriveOpenings(k.ProofKey(), context, counts, &seed)
	return rowprover.Encrypt(k.ProofKey(), openings), openings
}

// Encrypts reports whether the ciphertexts in report are those that
// [SeededReport] makes of these counts. It does not check the proof.
func Encrypts(k *tally.Key, statement *tally.Statement, report []byte, counts []uint64, seed [32]byte) bool {
	return rowprover.Encrypts(k.ProofKey(), statement, report, Openings(k, statement, counts, seed))
}
