package proving

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	inference "github.com/tallyboard/tallyboard/internal/crypto/exact"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A TestSet is a hospital's records as integers, with what it takes to prove things about them.
// It is safe for concurrent use.
type TestSet struct {
	consortium []byte
	spec       *wire.ChallengeSpec
	enrolment  *wire.Enrolment
	features   []int32 // by record
	kinds      []int
	seed       [32]byte

	turn      chan struct{} // held while committed is read or made
	committed *inference.TestSet
	columns   atomic.Pointer[[]byte]
}

// NewTestSet keeps the features, which must be on the challenge's scales, and each record's kind.
// Of the enrolment it needs the key, the commitment and the number of records. The seed must be secret,
// and the same whenever the hospital starts: it is all that opens the columns.
func NewTestSet(consortium []byte, spec *wire.ChallengeSpec, e *wire.Enrolment, features []int32, kinds []int, seed [32]byte) *TestSet {
	return &TestSet{consortium: consortium, spec: spec, enrolment: e, features: features, kinds: kinds, seed: seed, turn: make(chan struct{}, 1)}
}

// commit takes seconds for a large set, so it is done when first needed, and once.
func (t *TestSet) commit(ctx context.Context, cores int) (_ *inference.TestSet, err error) {
	select {
	case t.turn <- struct{}{}:
		defer func() { <-t.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if t.committed == nil {
		t.committed, err = inference.Commit(ctx, schemaOf(t.spec), ledger.ColumnsID(t.consortium, t.spec.Name, t.enrolment), t.features, t.kinds, t.seed, cores)
	}
	return t.committed, err
}

// Columns returns the blob that a hospital uploads: its commitments to the records, then the proof that they are in range.
// It gives the same bytes again, so that a member checks and keeps them once.
func (t *TestSet) Columns(ctx context.Context, cores int) ([]byte, error) {
	if made := t.columns.Load(); made != nil {
		return *made, nil
	}
	committed, err := t.commit(ctx, cores)
	if err != nil {
		return nil, err
	}
	proof, err := inference.Prove(ctx, columnsStatement(t.consortium, t.spec, t.enrolment, committed.Commitment()), committed, nil, cores)
	if err != nil {
		return nil, fmt.Errorf("proving that the records are on their scales: %w", err)
	}
	t.columns.CompareAndSwap(nil, new(slices.Concat(committed.Commitment(), proof)))
	return *t.columns.Load(), nil
}

// Opens reports whether a blob of columns commits to exactly these records.
func (t *TestSet) Opens(ctx context.Context, columns []byte, cores int) (bool, error) {
	committed, err := t.commit(ctx, cores)
	return err == nil && bytes.HasPrefix(columns, committed.Commitment()), err
}

// Count returns the counts of a report on m.
func (t *TestSet) Count(m *Model) ([]uint64, error) {
	return m.layout.CountFunc(t.kinds, m.Predictor(t.features))
}

// Prove returns the proof of inference for what [tally.Key.SeededReport] made of these counts with this seed.
// They end with the noise, if the tally has any.
func (t *TestSet) Prove(ctx context.Context, form *ledger.Form, m *Model, proved []byte, counts []uint64, seed [32]byte, cores int) ([]byte, error) {
	row, err := form.Statement()
	if err != nil {
		return nil, err
	}
	committed, err := t.commit(ctx, cores)
	if err != nil {
		return nil, err
	}
	var randomness []group.Scalar
	for _, opening := range form.Key.Openings(row, counts, seed)[:len(counts)-m.layout.Noised()] {
		randomness = append(randomness, opening.Randomness)
	}
	statement := reportStatement(form, row, m, committed.Commitment(), proved)
	return inference.Prove(ctx, statement, committed, randomness, cores)
}
