package proving

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/centred"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Model is a step model with its circuit. Of a pair, it has the first model and the circuit of both. It is immutable.
type Model struct {
	*stepmodel.Model
	// Due is what members vouch for.
	Due *wire.ProofDue

	Counted    *intmodel.Model // what hospitals run
	operations int             // of that, for each record
	// These are what one record takes a prover, in operations, and what it takes an evaluator.
	Assigning func() int
	Running   func() time.Duration
	// vouchedIn is the format of the proof for which Due was worked out.
	vouchedIn    inference.Format
	bytes        int
	Layout       counts.Layout
	Program      *circuit.Program
	Circuit      *inference.Model
	ProvedCounts int // how many of a report's ciphertexts, from the first, the proof covers

	// Losses are those of a step of a centred round. Its model has neither a step model of a team's, nor Counted, nor a layout.
	Losses centred.Losses
}

// IsPair reports whether it is two models that are compared.
func (m *Model) IsPair() bool { return m.Layout.IsPair() }

// Bytes estimates the memory that the model takes.
func (m *Model) Bytes() int { return m.bytes }

// VerifierBytes is that once it has checked a batch of proofs.
func (m *Model) VerifierBytes() int { return m.Bytes() + m.Circuit.VerifierBytes() }

// ProverBytes estimates the memory that a hospital takes to prove it, with the model's own.
func (m *Model) ProverBytes() int { return m.Bytes() + 256*m.Program.Bits }

// mostProverBytes is just above what the largest circuit of version 1 takes.
const mostProverBytes = 1280 << 20

// ErrOtherModel is [CheckFile]'s refusal.
var ErrOtherModel = errors.New("this is not the submitted model")

// ErrOtherPair is that refusal where two models were compared.
var ErrOtherPair = fmt.Errorf("%w of a comparison", ErrOtherModel)

// ErrOtherUnprovedPair is that refusal where they were compared without a proof. No file of the two was saved.
var ErrOtherUnprovedPair = fmt.Errorf("%w of a comparison", ErrOtherModel)

// CheckFile refuses a file that is not the one submitted for a tally.
func CheckFile(t *wire.Tally, file []byte) error {
	submission, err := form.SubmissionOf(t)
	if err == nil && !bytes.Equal(wire.Hash(file), submission.Model) {
		switch {
		case !submission.Bins.GetPair():
			err = ErrOtherModel
		case t.Proof != nil:
			err = ErrOtherPair
		default:
			err = ErrOtherUnprovedPair
		}
		err = fmt.Errorf("%w, whose SHA-256 is %x", err, submission.Model)
	}
	return err
}

// ModelOf returns the model of a tally on which a proof is due, given the submitted file.
func ModelOf(spec *wire.ChallengeSpec, t *wire.Tally, file []byte) (*Model, error) {
	return modelOf(AnySize, spec, t, file)
}

// SmallModelOf is [ModelOf] within the [Small] limits.
func SmallModelOf(spec *wire.ChallengeSpec, t *wire.Tally, file []byte) (*Model, error) {
	return modelOf(Small, spec, t, file)
}

// costLeeway is how many times the challenge's limit a saved model may cost. A program with a lower estimate may have saved it,
// and its reports and receipts would otherwise be refused for good.
const costLeeway = 2

func modelOf(within Limits, spec *wire.ChallengeSpec, t *wire.Tally, file []byte) (*Model, error) {
	if err := version.IntegerModels.Check(t.Proof.GetVersion()); err != nil {
		return nil, err
	}
	if err := CheckFile(t, file); err != nil {
		return nil, err
	}
	submission, err := form.SubmissionOf(t)
	if err != nil {
		return nil, err
	}
	var m *Model
	if t.Proof.GetVersion() < submittedAsIntegers {
		m, err = ofVersion1(within, spec, file, submission.Bins)
	} else {
		m, err = ofSubmission(within, spec, file, submission.Bins, t.Entered != 0)
	}
	if err == nil {
		err = m.checkCost(spec, costLeeway)
	}
	// The digest alone is compared. The cost is an estimate, which a later program may make otherwise.
	if err != nil || !bytes.Equal(m.Due.IntegerModel, t.Proof.GetIntegerModel()) {
		return nil, errors.Join(errors.New("the file does not give the integer model that the members vouched for; check that all run the same version"), within.Verdict(err))
	}
	return m, nil
}

// compiled returns a step model with its circuit. Its Due lacks the version and the digest.
func compiled(program func(*intmodel.Model) (*circuit.Program, error), vouchedIn inference.Format, spec *wire.ChallengeSpec, layout counts.Layout, stepped ...*stepmodel.Model) (_ *Model, err error) {
	m, counts := &Model{Model: stepped[0], Counted: stepmodel.Counted(layout.Tables, stepped...), Layout: layout, vouchedIn: vouchedIn}, CountsOf(layout)
	m.ProvedCounts = len(counts)
	m.Program, err = program(m.Counted)
	if err != nil {
		return nil, err
	}
	m.Circuit, err = inference.NewModel(form.Schema(spec), m.Program, counts)
	if err != nil {
		return nil, err
	}
	inFilters := m.Program.FilterTerms()
	m.bytes = 52*(m.Program.Terms()-inFilters) + 20*inFilters + 100*len(m.Program.Wires)
	if m.Program.Filters != nil {
		m.bytes += m.Counted.InputBytes() // which its circuit's terms do not account for
	}
	if m.ProverBytes() > mostProverBytes {
		return nil, fmt.Errorf("its proof would take a hospital %d MiB of memory, and the limit is %d: %w", m.ProverBytes()>>20, mostProverBytes>>20, compile.ErrTooLarge)
	}
	m.operations, m.Running = m.Counted.Operations(), sync.OnceValue(m.Counted.Time)
	m.Assigning = sync.OnceValue(func() int { return m.operations - m.Counted.SummedTogether()/8*7 })
	most := m.MostRecords()
	if most == 0 {
		return nil, errors.New("its proof would not fit in a report")
	}
	m.Due = &wire.ProofDue{Cost: uint32(min(m.CostPerRecord(most), math.MaxUint32)), MostRecords: uint32(most)}
	return m, nil
}
