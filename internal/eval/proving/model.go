package proving

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/quantize"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Model is the integer model that is scored in place of a submitted one. It is immutable.
type Model struct {
	*quantize.Model
	// Due is what members vouch for.
	Due *wire.ProofDue

	layout  counts.Layout
	program *circuit.Program
	circuit *inference.Model
	counts  int // how many of a report's ciphertexts, from the first, the proof covers
}

// Bytes estimates the memory that the model takes.
func (m *Model) Bytes() int { return 52*m.program.Terms() + 100*len(m.program.Wires) }

// ProverBytes estimates the memory that a hospital takes to prove it, with the model's own.
func (m *Model) ProverBytes() int { return m.Bytes() + 256*m.program.Bits }

// An Admission is the verdict on a model that a challenge takes.
type Admission struct {
	Admitted *model.Model
	// Proved is nil if the model's reports carry no proof of inference.
	// Unless the challenge proves none, Why then gives the reason.
	Proved *Model
	Why    error
}

// Due returns the proof that the model's reports must carry, or nil.
func (a *Admission) Due() *wire.ProofDue {
	if a.Proved == nil {
		return nil
	}
	return a.Proved.Due
}

// Admit is [model.Admit] on a challenge's terms, inference included, for a submission that brings
// these bins, or nil if they are yet to be chosen. Its errors are for the team.
func Admit(spec *wire.ChallengeSpec, file []byte, bins *wire.Bins) (*Admission, error) {
	return admit(anySize, spec, spec.MaxProofCost, file, bins)
}

// Judge is [Admit] for a caller that will not run the model. Of a file that is too large to prove, it returns only the verdict.
func Judge(spec *wire.ChallengeSpec, file []byte, bins *wire.Bins) (*Admission, error) {
	if len(file) <= maxProvedBytes {
		return Admit(spec, file, bins)
	}
	if _, err := ledger.LayoutWith(spec, cmp.Or(bins, binning.Waived())); err != nil {
		return nil, err
	}
	if spec.Inference == wire.Inference_INFERENCE_REQUIRED {
		return nil, unprovable(spec, errLargeFile)
	}
	return new(Admission), model.Check(file, model.TaskOf(spec))
}

var errLargeFile = fmt.Errorf("its file has over %d MiB", maxProvedBytes>>20)

func unprovable(spec *wire.ChallengeSpec, why error) error {
	return fmt.Errorf("%s requires a proof of inference, and this model cannot be proved: %w. docs/reference/models.md says which can", spec.Name, why)
}

// ErrLarge is how [AdmitSmall] leaves a model to [Admit]. It is no verdict.
var ErrLarge = errors.New("the model's circuit is large")

// AdmitSmall is [Admit] within a sixteenth of its limits. A file of 80 kB can cost Admit seconds and
// hundreds of megabytes, so a node that admits several models at once calls this first, and
// takes the large ones in turn.
func AdmitSmall(spec *wire.ChallengeSpec, file []byte, bins *wire.Bins) (*Admission, error) {
	return admit(small, spec, spec.MaxProofCost, file, bins)
}

// maxProvedBytes bounds the file of a proved model, which members and verifiers hold in memory beside its circuit.
const maxProvedBytes = 32 << 20

// limits bound the work of tracing a model, and the bits of its circuit.
type limits struct{ work, bits int }

var (
	anySize = limits{quantize.MaxWork, circuit.MaxBits}
	small   = limits{quantize.MaxWork / 16, circuit.MaxBits / 16}
	medium  = limits{quantize.MaxWork / 4, circuit.MaxBits / 4}
)

func admit(within limits, spec *wire.ChallengeSpec, maxCost uint32, file []byte, bins *wire.Bins) (*Admission, error) {
	layout, err := ledger.LayoutWith(spec, cmp.Or(bins, binning.Waived()))
	if err != nil {
		return nil, err
	}
	provable := file
	if len(file) > maxProvedBytes {
		provable = nil // so that its memory can be freed once it is parsed
	}
	admitted, err := model.Admit(file, model.TaskOf(spec))
	if err != nil {
		return nil, err
	}
	a := &Admission{Admitted: admitted}
	if spec.Inference != wire.Inference_INFERENCE_OFF {
		a.Proved, a.Why = convert(within, spec, maxCost, layout, provable, admitted)
	}
	if within != anySize && (errors.Is(a.Why, quantize.ErrTooLarge) || errors.Is(a.Why, compile.ErrTooLarge)) {
		return nil, ErrLarge
	}
	if a.Why != nil && spec.Inference == wire.Inference_INFERENCE_REQUIRED {
		return nil, unprovable(spec, a.Why)
	}
	return a, nil
}

func convert(within limits, spec *wire.ChallengeSpec, maxCost uint32, layout counts.Layout, file []byte, admitted *model.Model) (*Model, error) {
	if file == nil {
		return nil, errLargeFile
	}
	quantized, err := quantize.ConvertWithin(within.work, admitted, spec.Scales, layout.Binning...)
	if err != nil {
		return nil, err
	}
	m, counts := &Model{Model: quantized, layout: layout}, countsOf(layout)
	m.counts = len(counts)
	m.program, err = compile.ModelWithin(within.bits, m.Integer)
	if err != nil {
		return nil, err
	}
	m.circuit, err = inference.NewModel(ledger.Schema(spec), m.program, counts)
	if err != nil {
		return nil, err
	}
	most := m.mostRecords()
	if most == 0 {
		return nil, errors.New("its proof would not fit in a report")
	}
	cost := m.costPerRecord(most)
	if cost > uint64(maxCost) {
		return nil, fmt.Errorf("its proof would cost %d for each record, and the limit is %d", cost, maxCost)
	}
	// With the file in it, the digest is no easier to guess from than the file's own hash.
	m.Due = &wire.ProofDue{
		Version: version.IntegerModels.Newest(), IntegerModel: wire.Digest("integer model", file, m.program.Encoding),
		Cost: uint32(cost), MostRecords: uint32(most),
	}
	return m, nil
}

// ErrOtherModel is [CheckFile]'s refusal.
var ErrOtherModel = errors.New("this is not the submitted model")

// CheckFile refuses a file that is not the one submitted for a tally.
func CheckFile(t *wire.Tally, file []byte) error {
	submission, err := ledger.SubmissionOf(t)
	if err == nil && !bytes.Equal(wire.Hash(file), submission.Model) {
		err = fmt.Errorf("%w, whose SHA-256 is %x", ErrOtherModel, submission.Model)
	}
	return err
}

// ModelOf returns the model of a tally on which a proof is due, given the submitted file.
func ModelOf(spec *wire.ChallengeSpec, t *wire.Tally, file []byte) (*Model, error) {
	return modelOf(anySize, spec, t, file)
}

// SmallModelOf is to [ModelOf] what [AdmitSmall] is to [Admit].
func SmallModelOf(spec *wire.ChallengeSpec, t *wire.Tally, file []byte) (*Model, error) {
	return modelOf(small, spec, t, file)
}

// MediumModelOf is [SmallModelOf] within a quarter of the limits.
func MediumModelOf(spec *wire.ChallengeSpec, t *wire.Tally, file []byte) (*Model, error) {
	return modelOf(medium, spec, t, file)
}

// costLeeway is how many times the challenge's limit a saved model may cost. A program with a lower estimate may have saved it,
// and its reports and receipts would otherwise be refused for good.
const costLeeway = 2

func modelOf(within limits, spec *wire.ChallengeSpec, t *wire.Tally, file []byte) (*Model, error) {
	if err := version.IntegerModels.Check(t.Proof.GetVersion()); err != nil {
		return nil, err
	}
	if err := CheckFile(t, file); err != nil {
		return nil, err
	}
	submission, err := ledger.SubmissionOf(t)
	if err != nil {
		return nil, err
	}
	a, err := admit(within, spec, costLeeway*spec.MaxProofCost, file, submission.Bins)
	// The digest alone is compared. The cost is an estimate, which a later program may make otherwise.
	if err != nil || a.Proved == nil || !bytes.Equal(a.Due().IntegerModel, t.Proof.GetIntegerModel()) {
		return nil, errors.Join(errors.New("the file does not give the integer model that the members vouched for; check that all run the same version"), err)
	}
	return a.Proved, nil
}

// Predictor returns what m makes of some records in each table, one record after another: a class, and the risk or
// number that stands for its bin. The features must be on their scales.
func (m *Model) Predictor(features []int32) func(i int) (class int, risk float32) {
	tables := len(m.layout.Tables)
	outcomes := make([]uint16, len(features)/len(m.Integer.Features)*tables)
	m.program.Evaluate(features, outcomes)
	return func(i int) (int, float32) { return m.layout.Prediction(i%tables, int(outcomes[i])) }
}

// Risks returns what [binning.ChooseAll] takes: m's risk or number for each record, in each table that has bins.
func (m *Model) Risks(features []int32) []float32 { return m.inBinnedTables(m.Model.Risks(features)) }

// Outputs is [Model.Risks] without holding a risk between 0 and 1.
func (m *Model) Outputs(features []int32) []float32 {
	return m.inBinnedTables(m.Model.Outputs(features))
}

func (m *Model) inBinnedTables(all []float32) (risks []float32) {
	// A table of two classes with no bins has a risk too.
	tables := slices.DeleteFunc(slices.Clone(m.layout.Tables), func(t target.Table) bool { return !t.HasBins() && t.Rows > 2 })
	for i, risk := range all {
		if tables[i%len(tables)].HasBins() {
			risks = append(risks, risk)
		}
	}
	return risks
}
