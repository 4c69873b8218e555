package inference

import (
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/exact/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/exact/fold"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// The limits of a statement.
const (
	MaxCiphertexts = 1 << 15
	maxCells       = 1 << 20 // the counts, times the outcomes
)

// Count is the number of records that have one of the Rows and one of the
// Outcomes. Each list is in strictly ascending order.
type Count = fold.Count

// Statement is what a proof shows.
type Statement struct {
	// Context ties the proof to one use by one prover.
	Context []byte

	Schema     Schema
	Records    int
	Commitment []byte

	// Model is nil in an enrolment, which shows that every feature is in range and
	// that every record has one row. It has no lanes, and its counts no outcomes.
	Model *intmodel.Model

	// There is a ciphertext for each count, and then one for each lane. Lane l counts
	// the right predictions among records l, l + Lanes, l + 2·Lanes and so on.
	Counts      []Count
	Lanes       int
	Ciphertexts []byte
	// Key is the collective key. It may be left out if there are no ciphertexts.
	Key [group.PointSize]byte
}

// ProofSize returns the exact length of a proof, in bytes. It does not read the
// commitment, the ciphertexts or the key.
func (s *Statement) ProofSize() (int, error) {
	_, shape, err := s.shape()
	if err != nil {
		return 0, err
	}
	return shape.ProofSize(), nil
}

// shape validates all but the points.
func (s *Statement) shape() (*compile.Program, *fold.Statement, error) {
	fail := func(err error) (*compile.Program, *fold.Statement, error) {
		return nil, nil, fmt.Errorf("%w: %w", ErrStatement, err)
	}
	if _, err := s.Schema.CommitmentSize(s.Records); err != nil {
		return fail(err)
	}
	p, err := s.Schema.compile(s.Model)
	if err != nil {
		return fail(err)
	}
	shape := &fold.Statement{Circuit: p.Circuit, Records: s.Records, Lanes: s.Lanes}
	if shape.Counts, err = s.counts(len(p.Outcomes)); err != nil {
		return fail(err)
	}
	return p, shape, nil
}

// counts checks the counts, and gives those of an enrolment its one outcome.
func (s *Statement) counts(outcomes int) ([]Count, error) {
	if s.Lanes < 0 || s.Lanes > MaxCiphertexts-len(s.Counts) || len(s.Counts)*outcomes > maxCells {
		return nil, errors.New("too many counts or lanes")
	}
	if s.Model == nil && s.Lanes > 0 {
		return nil, errors.New("an enrolment has no lanes")
	}
	counts := make([]Count, len(s.Counts))
	for j, count := range s.Counts {
		if s.Model == nil {
			count.Outcomes = append([]int{0}, count.Outcomes...)
		}
		if !ascend(count.Rows, len(s.Schema.RowClasses)) || !ascend(count.Outcomes, outcomes) {
			return nil, fmt.Errorf("count %d names a row or an outcome that does not exist, or is out of order", j)
		}
		counts[j] = count
	}
	return counts, nil
}

// ascend reports whether the values rise strictly, from 0 or more to below limit.
func ascend(values []int, limit int) bool {
	last := -1
	for _, v := range values {
		if v <= last {
			return false
		}
		last = v
	}
	return last < limit
}

// decode validates the whole statement.
func (s *Statement) decode() (*compile.Program, *fold.Statement, error) {
	p, decoded, err := s.shape()
	if err != nil {
		return nil, nil, err
	}
	if decoded.Key.Decode(s.Key[:]) != nil || decoded.Key.IsIdentity() && len(s.Counts)+s.Lanes > 0 {
		return nil, nil, fmt.Errorf("%w: it has no valid key", ErrStatement)
	}
	decoded.Enrolled = make([]group.Point, fold.Chunks(s.Records, p.Enrolled))
	if group.DecodePoints(decoded.Enrolled, s.Commitment) != nil {
		return nil, nil, ErrCommitment
	}
	if len(s.Ciphertexts) != (len(s.Counts)+s.Lanes)*group.CiphertextSize {
		return nil, nil, ErrCiphertexts
	}
	if decoded.Ciphertexts, err = group.DecodeCiphertexts(s.Ciphertexts); err != nil {
		return nil, nil, ErrCiphertexts
	}
	return p, decoded, nil
}

// transcript starts a transcript with every field of the statement.
func (s *Statement) transcript() *transcript.Transcript {
	t := transcript.New("inference")
	t.Append("context", s.Context)
	s.Schema.appendTo(t)
	appendInts(t, "sizes", s.Records, len(s.Counts), s.Lanes)
	t.Append("commitment", s.Commitment)
	var model []byte
	if s.Model != nil {
		model = s.Model.Encode()
	}
	t.Append("model", model)
	for _, count := range s.Counts {
		appendInts(t, "count/rows", count.Rows...)
		appendInts(t, "count/outcomes", count.Outcomes...)
	}
	t.Append("key", s.Key[:])
	t.Append("ciphertexts", s.Ciphertexts)
	return t
}
