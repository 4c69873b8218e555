package modelprover

import (
	"context"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// A Rehearsal is a small proof on made-up records. Timing it tells a hospital how far its machine
// differs from the estimates in a [Work], and depends on none of its patients.
type Rehearsal struct {
	// These are what a [Work] would allow for Run, and for Evaluate.
	Estimate, Evaluation time.Duration

	set       *inferenceprover.TestSet
	statement inference.Statement
	// evaluate runs a dense layer, which gains more from vector instructions than any other.
	evaluate func()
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
	zeros := make([]int32, records*features)
	set, err := inferenceprover.Enrol(ctx, nil, schema, nil, zeros, make([]int, records), [32]byte{}, 1)
	if err != nil {
		return nil, err
	}
	// The count is encrypted under the key G with the randomness 0.
	count := group.Ciphertext{B: *new(group.Point).ScalarBaseMult(group.ScalarFromUint64(records))}
	subject := inference.Subject{Enrolment: set.Enrolment(), Model: model, Strides: inference.Strides{Front: stride, Rest: stride}}
	work, err := inferenceprover.WorkOf(model, records, subject.Strides, 0, group.Accelerated())
	dense := denseModel(schema.Features)
	evaluator, outcomes := dense.Evaluator(), make([]uint16, records)
	return &Rehearsal{
		Estimate:   Work{Work: work}.Total() * 84 / 100, // so small a proof stays in the caches, and checks itself cheaply
		Evaluation: records * dense.Time(),
		evaluate:   func() { evaluator.Outcomes(zeros, outcomes) },
		set:        set,
		statement:  inference.Statement{Subject: subject, Key: [group.PointSize]byte(group.Generator().Bytes()), Ciphertexts: count.AppendTo(nil)},
	}, err
}

func denseModel(features []intmodel.Range) *intmodel.Model {
	unit := intmodel.Unit{Weights: slices.Repeat([]int64{1}, len(features))}
	for f := range features {
		unit.Inputs = append(unit.Inputs, int32(f))
	}
	layers := []intmodel.Layer{{Units: slices.Repeat([]intmodel.Unit{unit}, 96)}, {Units: []intmodel.Unit{unit, unit, unit}}}
	return &intmodel.Model{Features: features, Layers: layers, Heads: []intmodel.Head{{Scores: 3}}}
}

// Evaluate runs a model on made-up records, on the calling goroutine alone.
func (r *Rehearsal) Evaluate() { r.evaluate() }

// Run commits and proves, on the calling goroutine alone.
func (r *Rehearsal) Run(ctx context.Context) error {
	commitment, err := r.set.Commit(ctx, r.statement.Subject, 1)
	if err != nil {
		return err
	}
	_, err = inferenceprover.Prove(ctx, &r.statement, commitment, make([]group.Scalar, 1), 1)
	return err
}
