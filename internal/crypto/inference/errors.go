package inference

import (
	"errors"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
)

// The reasons for refusing a proof, in the order in which they are checked. Match
// them with errors.Is. ErrStatement is the caller's fault; the others are the
// prover's, if both meant the same statement. Only version 1 tells ErrSumcheck from ErrOpening.
var (
	ErrStatement   = errors.New("the statement is malformed")
	ErrEnrolment   = errors.New("the commitment to the records is malformed")
	ErrCiphertexts = errors.New("the ciphertexts are malformed")
	ErrLength      = tape.ErrLength
	ErrPoint       = tape.ErrPoint
	ErrScalar      = tape.ErrScalar
	ErrSumcheck    = errors.New("the proof does not show that the constraints hold, or was made for another statement")
	ErrOpening     = errors.New("the proof does not show that its commitments meet the constraints, or was made for another statement")
	ErrPages       = errors.New("the proof's sums are not those of its pages")
	ErrCounts      = errors.New("the ciphertexts, the committed outcomes and the sample do not agree")
)
