package proving

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/pairfile"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// submittedAsIntegers is the version of integer models in which a team submits one.
const submittedAsIntegers = 2

// An Admission is the verdict on a model that a challenge takes.
type Admission struct {
	// Proved is nil for an ONNX file, whose reports carry no proof of inference. It is in the leaderboard's bins.
	Proved *Model
	// Padding is the error of [model.Model.CheckPadding], for which version 3 of the rules saves no new submission.
	Padding error
}

// Due returns the proof that the model's reports must carry, or nil.
func (a *Admission) Due() *wire.ProofDue {
	if a.Proved == nil {
		return nil
	}
	return a.Proved.Due
}

// Admit checks a submitted file, which is an integer model or ONNX, with the bins that it brings. Its errors are for the team.
func Admit(spec *wire.ChallengeSpec, file []byte, bins *wire.Bins) (*Admission, error) {
	return admit(anySize, spec, file, bins)
}

// ErrLarge is how [AdmitSmall] leaves a model to [Admit]. It is no verdict.
var ErrLarge = errors.New("the model's circuit is large")

// AdmitSmall is [Admit] within a sixteenth of its limits. A file of 80 kB can cost Admit seconds and
// hundreds of megabytes, so a node that admits several models at once calls this first, and
// takes the large ones in turn.
func AdmitSmall(spec *wire.ChallengeSpec, file []byte, bins *wire.Bins) (*Admission, error) {
	return admit(small, spec, file, bins)
}

// AdmissionBytes estimates the most memory that a file of either kind takes to admit, beside itself and its circuit.
func AdmissionBytes(file []byte) (bytes int) {
	for _, own := range pairfile.Split(file) {
		bytes += admissionBytes(own)
	}
	return bytes
}

// IsInteger reports whether a submitted file claims to hold an integer model, or a pair of them.
func IsInteger(file []byte) bool { return stepmodel.IsFile(pairfile.Split(file)[0]) }

func admissionBytes(file []byte) int {
	if !stepmodel.IsFile(file) {
		return model.AdmissionBytes(file)
	}
	return 2*len(file) + 40*min(stepmodel.StatedSize(file), small.of(intmodel.MaxSize))
}

// maxProvedBytes bounds the file of a proved model, which members and verifiers hold in memory beside its circuit.
const maxProvedBytes = 32 << 20

// limits are the greatest size of a model and of its circuit, divided by so much.
type limits int

const anySize, medium, small limits = 1, 4, 16

func (l limits) of(most int) int { return most / int(l) }

// usualBits is what the narrower limits on a circuit are parts of, and all that version 1 allowed.
const usualBits = 1 << 21

func (l limits) compile(m *intmodel.Model) (*circuit.Program, error) {
	if l == anySize {
		return compile.Model(m)
	}
	return compile.ModelWithin(l.of(usualBits), m)
}

// verdict turns a refusal that wider limits might not give into [ErrLarge].
func (l limits) verdict(err error) error {
	if l != anySize && (errors.Is(err, intmodel.ErrTooLarge) || errors.Is(err, compile.ErrTooLarge)) {
		return ErrLarge
	}
	return err
}

// Unprovable is the refusal of a model that has no integer form, by a challenge that requires one.
func Unprovable(spec *wire.ChallengeSpec, why error) error {
	return fmt.Errorf("%s requires a proof of inference, and this model cannot be proved: %w. docs/reference/models.md says which can", spec.Name, why)
}

func admit(within limits, spec *wire.ChallengeSpec, file []byte, bins *wire.Bins) (*Admission, error) {
	switch isInteger := IsInteger(file); {
	case bins.GetPair() != (len(pairfile.Split(file)) == 2):
		return nil, errors.New("a file holds two models exactly if it is submitted to compare them")
	case len(bins.GetTied())+len(bins.GetSecond().GetTied())+len(bins.GetFinal().GetTied()) > 0:
		return nil, errors.New("no bin may be marked as tied")
	case isInteger && spec.Inference == wire.Inference_INFERENCE_OFF:
		return nil, fmt.Errorf("%s does not prove inference, so it takes an ONNX file and no integer model", spec.Name)
	case isInteger:
		m, err := admitInteger(within, spec, file, bins)
		if err != nil {
			return nil, within.verdict(err)
		}
		return &Admission{Proved: m}, nil
	case len(bins.GetCuts())+len(bins.GetSecond().GetCuts()) > 0: // they would make its bins seem to hide no order
		return nil, errors.New("only the bins of an integer model have cuts")
	}
	check := model.Check
	if bins.GetPair() {
		check = model.CheckPair
	}
	padding, err := check(file, model.TaskOf(spec))
	if err != nil {
		return nil, err
	}
	if spec.Inference == wire.Inference_INFERENCE_REQUIRED {
		return nil, Unprovable(spec, errors.New("it was sent as ONNX, and not as an integer model"))
	}
	return &Admission{Padding: padding}, nil
}

func admitInteger(within limits, spec *wire.ChallengeSpec, file []byte, bins *wire.Bins) (*Model, error) {
	if limit := min(int(cmp.Or(spec.MaxModelBytes, model.DefaultMaxBytes)), maxProvedBytes); len(file) > limit {
		return nil, fmt.Errorf("its integer model is too large: it has %d bytes and the limit is %d", len(file), limit)
	}
	// A finalist inherits the proof that is due, so that must allow for the costlier phase. A pair never goes to a final.
	var inFinal *wire.ProofDue
	if ledger.HasFinalBins(spec) && !bins.GetPair() {
		finalist, err := ofSubmission(within, spec, file, bins, true)
		if err != nil {
			return nil, err
		}
		inFinal = finalist.Due
	}
	m, err := ofSubmission(within, spec, file, bins, false)
	if err != nil {
		return nil, err
	}
	if inFinal != nil {
		m.Due.Cost, m.Due.MostRecords = max(m.Due.Cost, inFinal.Cost), min(m.Due.MostRecords, inFinal.MostRecords)
		m.Due.RunCost = max(m.Due.RunCost, inFinal.RunCost)
	}
	return m, m.checkCost(spec, 1)
}

// ofSubmission compiles an integer model's file in the bins of one phase.
func ofSubmission(within limits, spec *wire.ChallengeSpec, file []byte, bins *wire.Bins, final bool) (*Model, error) {
	layout, err := ledger.LayoutIn(spec, bins, final)
	if err != nil {
		return nil, err
	}
	var stepped []*stepmodel.Model
	files, each, room := pairfile.Split(file), layout.Each(), within.of(intmodel.MaxSize)
	if len(files) != len(each) {
		return nil, errors.New("its file does not hold a model for each of its sets of bins")
	}
	for i, own := range each {
		m, err := inBins(spec, files[i], own, room)
		if err != nil {
			return nil, pairfile.Blame(i, len(each), err)
		}
		stepped, room = append(stepped, m), room-m.Integer.Size()
	}
	m, err := compiled(within.compile, inference.NewModel, spec, layout, stepped...)
	if err != nil {
		return nil, err
	}
	m.Due.Version, m.Due.IntegerModel = submittedAsIntegers, wire.Digest("step model", file, wire.Encode(bins))
	m.Due.RunCost = uint32(m.counted.Cost())
	return m, nil
}

// inBins returns the step model of a file, in the bins of a layout.
func inBins(spec *wire.ChallengeSpec, file []byte, layout counts.Layout, maxSize int) (*stepmodel.Model, error) {
	parsed, err := stepmodel.Parse(file, max(maxSize, 0))
	if err != nil {
		return nil, err
	}
	if err := parsed.Fits(ledger.Scales(spec), layout.Predicted()); err != nil {
		return nil, err
	}
	return parsed.In(layout.Predicted(), layout.Binning)
}

// slowerInIntegers is how many times a challenge's limit on a model's cost an integer model may take to run.
// It has each convolution multiplied out, and works in float64.
const slowerInIntegers = 4

// checkCost holds a model to so many times the challenge's limits. A hospital runs it on every record, however few it proves.
func (m *Model) checkCost(spec *wire.ChallengeSpec, times uint64) error {
	if limit := times * uint64(spec.MaxProofCost); uint64(m.Due.Cost) > limit {
		return fmt.Errorf("its proof would cost %d for each record, and the limit is %d", m.Due.Cost, limit)
	}
	if cost, limit := uint64(m.counted.Cost())/slowerInIntegers, cmp.Or(spec.MaxModelCost, model.DefaultMaxCost); cost/times > limit {
		return fmt.Errorf("its integer model would cost %d to run on each record, and the limit is %d", cost, limit)
	}
	return nil
}
