package modelprover

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Unchecked returns the same results, with a prover that sends a proof even if it is false.
func (r Results) Unchecked() *Results {
	r.prove = inferenceprover.ProveUnchecked
	return &r
}

// OnOneFeature returns what is due for a small model, and its work without an accelerator.
func OnOneFeature(t *testing.T, spec *wire.ChallengeSpec) (*wire.ProofDue, func(records int, sampling *wire.Sampling) Work) {
	m := modelOfSize(t, spec, 100)
	m.Counted = &intmodel.Model{Features: make([]intmodel.Range, 1)}
	most := m.MostRecords()
	due := &wire.ProofDue{IntegerModel: wire.Hash(nil), Cost: uint32(m.CostPerRecord(most)), MostRecords: uint32(most)}
	return due, func(records int, sampling *wire.Sampling) Work { return must(workOf(m, records, sampling, false)) }
}
