package inferenceprover

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// Parts are all of a [TestSet] but its schema, as arrays without pointers. Another process can map them, and prove without enrolling again.
// They are as secret as the records.
type Parts struct {
	Seed, Enrolment    []byte
	Blinders           []group.Scalar
	Features, RecordAt []int32
	Checksums          []uint32
	Rows               []uint16
	Packed             [][]scalars.Limbs
}

// Parts returns the set's own arrays, which must not be changed.
func (t *TestSet) Parts() Parts {
	return Parts{t.seed[:], t.enrolment.Encoded, t.blinders, t.features, t.recordAt, t.checksums, t.rows, slices.Clone(t.packed)}
}

// Reopen undoes [TestSet.Parts], and keeps the arrays.
func Reopen(schema inference.Schema, p Parts) (*TestSet, error) {
	e, err := inference.ParseEnrolment(schema, len(p.RecordAt), p.Enrolment)
	if err != nil {
		return nil, err
	}
	if len(p.Seed) != 32 || len(p.Blinders) != len(e.Points) || len(p.Packed) != e.Packs() || len(p.Features) != e.Records*len(schema.Features) ||
		len(p.Checksums) != inference.Ceil(e.Records, checkedTogether) {
		return nil, ErrWitness
	}
	return &TestSet{Pagination: e.Pagination, enrolment: e, seed: [32]byte(p.Seed), features: p.Features, checksums: p.Checksums, recordAt: p.RecordAt, rows: p.Rows, packed: p.Packed, blinders: p.Blinders}, nil
}
