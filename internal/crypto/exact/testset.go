package inference

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/exact/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/exact/fold"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/parallel"
	"github.com/tallyboard/tallyboard/internal/crypto/transcript"
)

// TestSet is a hospital's records and their commitment. It is secret, and immutable.
type TestSet struct {
	schema     Schema
	features   []int32
	rows       []int
	blinders   []group.Scalar
	commitment []byte
}

// Commit commits to records, on as many cores as there are workers. features holds
// one record after another. It and rows are kept, and must not change.
//
// The same arguments give the same commitment, so a hospital need keep nothing but
// its records and the seed, which must be secret and uniform. A seed that is used
// again shows only whether the schema, the context and all records were the same.
func Commit(ctx context.Context, schema Schema, context []byte, features []int32, rows []int, seed [32]byte, workers int) (*TestSet, error) {
	if _, err := schema.CommitmentSize(len(rows)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrStatement, err)
	}
	t := &TestSet{schema: schema, features: features, rows: rows}
	if !t.fitsSchema() {
		return nil, ErrWitness
	}
	if err := t.commit(parallel.New(ctx, workers), context, seed); err != nil {
		return nil, err
	}
	return t, nil
}

// Commitment returns what the hospital publishes.
func (t *TestSet) Commitment() []byte { return slices.Clone(t.commitment) }

func (t *TestSet) record(i int) []int32 {
	n := len(t.schema.Features)
	return t.features[i*n:][:n]
}

func (t *TestSet) fitsSchema() bool {
	if len(t.features) != len(t.rows)*len(t.schema.Features) {
		return false
	}
	for i, row := range t.rows {
		for f, v := range t.record(i) {
			if r := t.schema.Features[f]; v < r.Min || v > r.Max {
				return false
			}
		}
		if row < 0 || row >= len(t.schema.RowClasses) {
			return false
		}
	}
	return true
}

func (t *TestSet) commit(workers parallel.Pool, context []byte, seed [32]byte) error {
	t.blinders = t.deriveBlinders(context, seed)
	widest := 1
	for _, r := range t.schema.Features {
		widest = max(widest, bits.Len32(uint32(r.Max-r.Min)))
	}
	p := compile.Enrolled(t.schema.Features, len(t.schema.RowClasses))
	points, err := fold.Enrol(workers, p.Circuit, len(t.rows), widest, t.assigner(p), t.blinders)
	t.commitment = group.AppendPoints(nil, points)
	return err
}

func (t *TestSet) deriveBlinders(context []byte, seed [32]byte) []group.Scalar {
	h := transcript.New("inference/blinders")
	h.Append("seed", seed[:])
	h.Append("context", context)
	t.schema.appendTo(h)
	var b []byte
	for i, row := range t.rows {
		b = binary.LittleEndian.AppendUint32(b[:0], uint32(row))
		for _, v := range t.record(i) {
			b = binary.LittleEndian.AppendUint32(b, uint32(v))
		}
		h.Append("record", b)
	}
	return h.Challenges("beta", fold.Chunks(len(t.rows), t.schema.enrolled()))
}

func (t *TestSet) assigner(p *compile.Program) fold.Assigner {
	return func() func(int, []int64) {
		assign := p.Assign()
		return func(i int, wires []int64) { assign(t.record(i), t.rows[i], wires) }
	}
}
