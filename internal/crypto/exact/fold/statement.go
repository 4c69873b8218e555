// Package fold proves in zero knowledge that a circuit holds for every committed
// record, and that ciphertexts hold the counts that its wires give.
//
// The records are cut into chunks. The prover commits to each, and folds them one
// by one into a random mask, as Nova does (Kothapalli, Setty and Tzialla, CRYPTO
// 2022). The result is one uniform vector f, the size of a chunk, which could be
// published. To save space the prover instead proves that f has the right value
// under one quadratic form, as Spartan does (Setty, CRYPTO 2020).
//
// docs/protocol.md gives the equations, in the symbols that this code uses. The
// caller must validate a statement, and put all of it in the transcript.
package fold

import (
	"errors"

	"github.com/tallyboard/tallyboard/internal/crypto/exact/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
)

// The reasons for refusing a proof that can be read, in the order of the checks.
var (
	ErrSumcheck    = errors.New("the proof's sums do not add up, or it was made for another statement")
	ErrOpening     = errors.New("the proof is not about the committed records")
	ErrConstraints = errors.New("a record's outcome is not the model's, or a value is out of range")
	ErrCounts      = errors.New("the ciphertexts do not hold the counts of the records' outcomes")
)

// Statement is what a proof shows.
type Statement struct {
	Circuit *circuit.Circuit
	Records int
	// Enrolled has a commitment to the enrolled wires of each chunk.
	Enrolled []group.Point

	// There is a ciphertext for each count, and then one for each lane. Record i is
	// in lane i mod Lanes.
	Counts      []Count
	Lanes       int
	Key         group.Point
	Ciphertexts []group.Ciphertext
}

// Count is the number of records that have one of some rows, and one of some
// outcomes. Each list is in ascending order.
type Count struct{ Rows, Outcomes []int }

// Assigner returns a function that gives a record's wires their values, in
// constant time. Each worker calls it for a function of its own.
type Assigner func() func(record int, wires []int64)

// Witness is what a prover knows.
type Witness struct {
	Assigner   Assigner
	Blinders   []group.Scalar // of the enrolled commitments
	Randomness []group.Scalar // of the ciphertexts
}
