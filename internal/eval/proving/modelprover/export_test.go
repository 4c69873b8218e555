package modelprover

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Unchecked returns the same results, with a prover that sends a proof even if it is false.
func (r Results) Unchecked() *Results {
	r.prove = inferenceprover.ProveUnchecked
	return &r
}

// Kinds returns each record's.
func (t *TestSet) Kinds() []int { return t.kinds }

// CommitmentTo returns that of a hospital which gives its records these bins.
func (t *TestSet) CommitmentTo(tb testing.TB, f *form.Form, bins []uint16) []byte {
	schema := form.Schema(f.Spec)
	c := circuit.New(lists.Map(schema.Features, inference.Span))
	c.Outcomes = []circuit.Outcome{{Wire: circuit.One, Values: int(f.Spec.Targets[0].Bins)}}
	m := &proving.Model{Circuit: must(inference.NewModel(schema, &circuit.Program{Circuit: c, Encoding: []byte{1}}, nil))}
	return must(t.enrolled.CommitTo(tb.Context(), proving.SubjectOf(f, m, t.enrolled.Enrolment()), bins, 1)).Bytes()
}

// OnOneFeature returns what is due for a small model, and its work without an accelerator.
func OnOneFeature(t *testing.T, spec *wire.ChallengeSpec) (*wire.ProofDue, func(records int, sampling *wire.Sampling) Work) {
	m := modelOfSize(t, spec, 100)
	m.Counted = &intmodel.Model{Features: make([]intmodel.Range, 1)}
	most := m.MostRecords()
	due := &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: uint32(m.CostPerRecord(most)), MostRecords: uint32(most)}
	return due, func(records int, sampling *wire.Sampling) Work { return must(workOf(m, records, sampling, false)) }
}
