package inference

import (
	"bytes"
	"context"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/exact/fold"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/pedersen"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
)

// Prove proves a statement about a test set, on as many cores as there are workers.
// randomness is that of each ciphertext. The proof's own is fresh in every call.
//
// It returns [ErrWitness] if the statement is false, and the context's error soon
// after the context ends.
func Prove(ctx context.Context, s *Statement, t *TestSet, randomness []group.Scalar, workers int) ([]byte, error) {
	p, decoded, err := s.decode()
	if err != nil {
		return nil, err
	}
	if !t.isSubjectOf(s) || len(randomness) != len(decoded.Ciphertexts) {
		return nil, ErrWitness
	}
	witness := fold.Witness{Assigner: t.assigner(p), Blinders: t.blinders, Randomness: randomness}
	proof, err := fold.Prove(parallel.New(ctx, workers), s.transcript(), decoded, witness)
	if err != nil {
		return nil, err
	}
	// A proof that fails can show by how much, so none may leave.
	if Verify(s, proof) != nil {
		return nil, ErrWitness
	}
	return proof, nil
}

func (t *TestSet) isSubjectOf(s *Statement) bool {
	return s.Records == len(t.rows) && bytes.Equal(s.Commitment, t.commitment) &&
		slices.Equal(s.Schema.Features, t.schema.Features) && slices.Equal(s.Schema.RowClasses, t.schema.RowClasses)
}

// Item is one proof, with the statement that it must be checked against.
type Item struct {
	Statement *Statement
	Proof     []byte
}

// Verify checks one proof.
func Verify(s *Statement, proof []byte) error { return VerifyBatch([]Item{{s, proof}})[0] }

// VerifyBatch checks proofs of any mix of statements, on the caller's goroutine.
// Most of the cost of one proof is shared by the whole batch. Each gets the verdict
// that it would get alone: a good proof is never refused, and a bad one passes with
// a chance of about 2^−128.
func VerifyBatch(items []Item) []error {
	verdicts, equations := make([]error, len(items)), make([][]*pedersen.Equation, len(items))
	for i, item := range items {
		_, decoded, err := item.Statement.decode()
		if err == nil {
			equations[i], err = fold.Equations(item.Statement.transcript(), decoded, item.Proof)
		}
		verdicts[i] = err
	}
	for i, err := range pedersen.Check(equations) {
		if err != nil {
			verdicts[i] = err
		}
	}
	return verdicts
}
