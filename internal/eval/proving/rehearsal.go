package proving

import (
	"context"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// A Rehearsal is a small proof on made-up records. Timing it tells a hospital how far its machine
// differs from the estimates in a [Work], and depends on none of its patients.
type Rehearsal struct {
	// Estimate is what a [Work] would allow for it.
	Estimate time.Duration

	set       *inference.TestSet
	statement inference.Statement
}

// NewRehearsal prepares one, whose model gives every record the outcome 0.
func NewRehearsal(ctx context.Context) (*Rehearsal, error) {
	const records, features, span, stride = 4096, 32, 1<<16 - 1, 32
	schema := inference.Schema{Features: slices.Repeat([]intmodel.Range{{Max: span}}, features), Rows: []int{1}}
	program := &circuit.Program{
		Circuit:  circuit.New(slices.Repeat([]int64{span}, features)),
		Encoding: []byte("rehearsal"),
		Evaluate: func([]int32, []uint16) {},
		Assigner: func() func([]int32, []int64) { return func([]int32, []int64) {} },
	}
	program.Outcomes = []circuit.Outcome{{Wire: program.UpTo(1), Values: 2}}
	model, err := inference.NewModel(schema, program, []inference.Count{{Rows: []int{0}, Outcomes: []int{0}}})
	if err != nil {
		return nil, err
	}
	set, err := inference.Enrol(ctx, schema, nil, make([]int32, records*features), make([]int, records), [32]byte{}, 1)
	if err != nil {
		return nil, err
	}
	// The count is encrypted under the key G with the randomness 0.
	count := group.Ciphertext{B: *new(group.Point).ScalarBaseMult(group.ScalarFromUint64(records))}
	subject := inference.Subject{Enrolment: set.Enrolment(), Model: model, Strides: inference.Strides{Front: stride, Rest: stride}}
	size, err := model.Size(records, subject.Strides)
	return &Rehearsal{
		Estimate:  size.Commit + size.Prove,
		set:       set,
		statement: inference.Statement{Subject: subject, Key: [group.PointSize]byte(group.Generator().Bytes()), Ciphertexts: count.AppendTo(nil)},
	}, err
}

// Run commits and proves, on the calling goroutine alone.
func (r *Rehearsal) Run(ctx context.Context) error {
	commitment, err := r.set.Commit(ctx, r.statement.Subject, 1)
	if err != nil {
		return err
	}
	_, err = inference.Prove(ctx, &r.statement, commitment, make([]group.Scalar, 1), 1)
	return err
}
