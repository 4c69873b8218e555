package rowproof

import "errors"

// The reasons for refusing a report, in the order in which they are checked.
// Match them with errors.Is. ErrStatement is the caller's fault; the others are
// the prover's, if both meant the same statement.
var (
	ErrStatement   = errors.New("the statement is malformed")
	ErrLength      = errors.New("the report has the wrong length")
	ErrPoint       = errors.New("the report holds a malformed point")
	ErrScalar      = errors.New("the report holds a malformed scalar")
	ErrChallenge   = errors.New("one of the proof's challenges would divide by zero")
	ErrCommitments = errors.New("the proof does not commit to bits, or was made for another statement or other ciphertexts")
	ErrRandomness  = errors.New("the proof does not show that its maker knows the ciphertexts' randomness")
	ErrCounts      = errors.New("the encrypted counts are out of bounds or break a constraint")
)

// ErrAlso is the verdict on a good report for which [Item.Also] is false.
var ErrAlso = errors.New("the report's ciphertexts do not hold what another proof claims of them")
