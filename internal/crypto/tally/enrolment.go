package tally

import "github.com/tallyboard/tallyboard/internal/crypto/rowproof"

// CheckEnrolment checks what tallyprover.Enrol made, and returns the anchors for the
// ledger to keep. They may appear only in statements for the same hospital and
// the same collective key.
func (k *Key) CheckEnrolment(statement *Statement, enrolment []byte) ([]Anchor, error) {
	if _, err := rowproof.Verify(k.proofKey, statement, enrolment); err != nil {
		return nil, err
	}
	return statement.AnchorsOf(enrolment)
}
