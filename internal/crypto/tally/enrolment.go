package tally

import "github.com/tallyboard/tallyboard/internal/crypto/rowproof"

// Enrol makes the report whose ciphertexts become a hospital's anchors, such as
// its class counts. seed must be secret and uniform; it may serve for many
// enrolments. The hospital need keep nothing else: see [Key.Openings].
func (k *Key) Enrol(statement *Statement, counts []uint64, seed [32]byte) ([]byte, error) {
	report, _, err := rowproof.Prove(k.proofKey, statement, rowproof.Witness{Counts: counts, Seed: &seed})
	return report, err
}

// CheckEnrolment checks what [Key.Enrol] made, and returns the anchors for the
// ledger to keep. They may appear only in statements for the same hospital and
// the same collective key.
func (k *Key) CheckEnrolment(statement *Statement, enrolment []byte) ([]Anchor, error) {
	if _, err := rowproof.Verify(k.proofKey, statement, enrolment); err != nil {
		return nil, err
	}
	return statement.AnchorsOf(enrolment)
}

// Openings recreates the openings of a hospital's anchors, from the arguments
// that it gave to [Key.Enrol]. If any has changed, [Key.Report] refuses them.
func (k *Key) Openings(statement *Statement, counts []uint64, seed [32]byte) []Opening {
	return statement.Openings(k.proofKey, counts, &seed)
}
