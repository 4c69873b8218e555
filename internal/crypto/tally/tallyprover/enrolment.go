package tallyprover

import (
	"github.com/tallyboard/tallyboard/internal/crypto/rowproof/rowprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
)

// Enrol makes the report whose ciphertexts become a hospital's anchors, such as
// its class counts. seed must be secret and uniform; it may serve for many
// enrolments. The hospital need keep nothing else: see [Openings].
func Enrol(k *tally.Key, statement *tally.Statement, counts []uint64, seed [32]byte) ([]byte, error) {
	report, _, err := rowprover.Prove(k.ProofKey(), statement, rowprover.Witness{Counts: counts, Seed: &seed})
	return report, err
}

// Openings recreates the openings of a hospital's anchors, from the arguments
// that it gave to [Enrol]. If any has changed, [Report] refuses them.
func Openings(k *tally.Key, statement *tally.Statement, counts []uint64, seed [32]byte) []tally.Opening {
	return rowprover.Openings(statement, k.ProofKey(), counts, &seed)
}
