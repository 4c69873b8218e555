package inference

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/exact/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/exact/fold"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// The limits of a test set and of a circuit.
const (
	MaxRecords = fold.MaxRecords
	// MaxSize bounds a model's bits and gates for each record, and so a prover's memory.
	MaxSize = 12000
	// maxTerms bounds its coefficients, and so a verifier's time.
	maxTerms = 1 << 18
)

// Schema says what a challenge's records hold: integer features, and a row. A row
// stands for a true class, and for whatever else the counts tell apart.
type Schema struct {
	Features   []intmodel.Range
	RowClasses []int // the true class of each row
}

// Validate says what is wrong with the schema, if anything.
func (s Schema) Validate() error {
	if err := intmodel.ValidateRanges(s.Features); err != nil {
		return err
	}
	if most := fold.MaxEnrolled - len(s.Features); len(s.RowClasses) < 1 || len(s.RowClasses) > most {
		return fmt.Errorf("with %d features, a proof can tell 1 to %d kinds of record apart, not %d", len(s.Features), most, len(s.RowClasses))
	}
	if slices.Min(s.RowClasses) < 0 {
		return errors.New("a row's class is negative")
	}
	return nil
}

func (s Schema) enrolled() int { return len(s.Features) + len(s.RowClasses) }

// CommitmentSize returns the exact length of a commitment, in bytes.
func (s Schema) CommitmentSize(records int) (int, error) {
	if err := s.Validate(); err != nil {
		return 0, err
	}
	if records < 1 || records > MaxRecords {
		return 0, fmt.Errorf("a proof covers 1 to %d records, not %d", MaxRecords, records)
	}
	return fold.Chunks(records, s.enrolled()) * group.PointSize, nil
}

func (s Schema) appendTo(t *transcript.Transcript) {
	var ranges []uint64
	for _, r := range s.Features {
		ranges = append(ranges, uint64(r.Min), uint64(r.Max))
	}
	t.AppendUint64("features", ranges...)
	appendInts(t, "rows", s.RowClasses...)
}

func appendInts(t *transcript.Transcript, label string, values ...int) {
	words := make([]uint64, len(values))
	for i, v := range values {
		words[i] = uint64(v)
	}
	t.AppendUint64(label, words...)
}

// Provable says why inference with m cannot be proved, if it cannot.
func Provable(s Schema, m *intmodel.Model) error {
	_, err := s.compile(m)
	return err
}

// Cost estimates the nanoseconds that one core takes to prove one of 50,000
// records. It is the same on every machine, and 0 if the model is not provable.
func Cost(s Schema, m *intmodel.Model) int {
	p, err := s.compile(m)
	if err != nil {
		return 0
	}
	return 4000 + 40*(p.Enrolled+p.Bits+len(p.Gates)) + 6*p.Terms()
}

// compile returns the model's program, or that of enrolment if m is nil.
func (s Schema) compile(m *intmodel.Model) (*compile.Program, error) {
	switch err := s.Validate(); {
	case err != nil:
		return nil, err
	case m == nil:
		return compile.Enrolment(s.Features, len(s.RowClasses)), nil
	case !slices.Equal(m.Features, s.Features):
		return nil, errors.New("the model's features are not the challenge's")
	case slices.Max(s.RowClasses) >= m.Classes():
		return nil, fmt.Errorf("the model has %d classes, and the challenge has more", m.Classes())
	}
	p, err := compile.Model(m, s.RowClasses)
	if err != nil {
		return nil, err
	}
	if size := p.Bits + len(p.Gates); size > MaxSize || p.Terms() > maxTerms {
		return nil, fmt.Errorf("the model needs %d bits and products and %d coefficients for each record, and a proof has room for %d and %d: use fewer units or leaves", size, p.Terms(), MaxSize, maxTerms)
	}
	return p, nil
}
