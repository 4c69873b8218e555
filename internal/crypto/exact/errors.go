package inference

import (
	"errors"

	"github.com/tallyboard/tallyboard/internal/crypto/exact/fold"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/tape"
)

// The reasons for refusing a proof, in the order in which they are checked. Match
// them with errors.Is. ErrStatement is the caller's fault; the others are the
// prover's, if both meant the same statement.
var (
	ErrStatement   = errors.New("the statement is malformed")
	ErrCommitment  = errors.New("the commitment to the records is malformed")
	ErrCiphertexts = errors.New("the ciphertexts are malformed")
	ErrLength      = tape.ErrLength
	ErrPoint       = tape.ErrPoint
	ErrScalar      = tape.ErrScalar
	ErrSumcheck    = fold.ErrSumcheck
	ErrOpening     = fold.ErrOpening
	ErrConstraints = fold.ErrConstraints
	ErrCounts      = fold.ErrCounts
)

// ErrWitness is a prover's answer when its secrets do not fit the statement or the
// schema. Its text never depends on a record.
var ErrWitness = errors.New("the records or the ciphertexts do not fit the statement")
