package proving

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/pairfile"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// submittedAsIntegers is the version of integer models in which a team submits one.
const submittedAsIntegers = 2

// ErrLarge is how narrow [Limits] leave a model to wider ones. It is no verdict.
var ErrLarge = errors.New("the model's circuit is large")

// IsInteger reports whether a submitted file claims to hold an integer model, or a pair of them.
func IsInteger(file []byte) bool { return stepmodel.IsFile(pairfile.Split(file)[0]) }

// maxProvedBytes bounds the file of a proved model, which members and verifiers hold in memory beside its circuit.
const maxProvedBytes = 32 << 20

// Limits are the greatest size of a model and of its circuit, divided by so much.
type Limits int

// AnySize are the limits themselves.
const AnySize, Small Limits = 1, 16

// Of returns that part of a limit.
func (l Limits) Of(most int) int { return most / int(l) }

// usualBits is what the narrower limits on a circuit are parts of, and all that version 1 allowed.
const usualBits = 1 << 21

func (l Limits) compile(m *intmodel.Model) (*circuit.Program, error) {
	if l == AnySize {
		return compile.Model(m)
	}
	return compile.ModelWithin(l.Of(usualBits), m)
}

// Verdict turns a refusal that wider limits might not give into [ErrLarge].
func (l Limits) Verdict(err error) error {
	if l != AnySize && (errors.Is(err, intmodel.ErrTooLarge) || errors.Is(err, compile.ErrTooLarge)) {
		return ErrLarge
	}
	return err
}

// AdmitInteger checks the file of an integer model that a team submits, or of a pair of them. Its errors are for the team.
func AdmitInteger(within Limits, spec *wire.ChallengeSpec, file []byte, bins *wire.Bins) (*Model, error) {
	if limit := min(int(cmp.Or(spec.MaxModelBytes, wire.DefaultMaxModelBytes)), maxProvedBytes); len(file) > limit {
		return nil, fmt.Errorf("its integer model is too large: it has %d bytes and the limit is %d", len(file), limit)
	}
	// A finalist inherits the proof that is due, so that must allow for the costlier phase. A pair never goes to a final.
	var inFinal *wire.ProofDue
	if form.HasFinalBins(spec) && !bins.GetPair() {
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
func ofSubmission(within Limits, spec *wire.ChallengeSpec, file []byte, bins *wire.Bins, final bool) (*Model, error) {
	layout, err := form.LayoutIn(spec, bins, final)
	if err := cmp.Or(stepmodel.CheckExternal(spec, file, bins), err); err != nil {
		return nil, err
	}
	var stepped []*stepmodel.Model
	files, each, room := pairfile.Split(file), layout.Each(), within.Of(intmodel.MaxSize)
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
	// Its cost and room are as they were in version 2. A whole answer adds at most 16 kB, for which the room has slack.
	m, err := compiled(within.compile, inference.Halving, spec, layout, stepped...)
	if err != nil {
		return nil, err
	}
	m.Due.Version, m.Due.IntegerModel = submittedAsIntegers, wire.Digest("step model", file, wire.Encode(bins))
	m.Due.RunCost = uint32(m.Counted.Cost())
	return m, nil
}

// inBins returns the step model of a file, in the bins of a layout.
func inBins(spec *wire.ChallengeSpec, file []byte, layout counts.Layout, maxSize int) (*stepmodel.Model, error) {
	parsed, err := stepmodel.Parse(file, max(maxSize, 0))
	if err != nil {
		return nil, err
	}
	if err := parsed.Fits(form.Scales(spec), layout.Predicted()); err != nil {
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
	if cost, limit := uint64(m.Counted.Cost())/slowerInIntegers, cmp.Or(spec.MaxModelCost, wire.DefaultMaxModelCost); cost/times > limit {
		return fmt.Errorf("its integer model would cost %d to run on each record, and the limit is %d", cost, limit)
	}
	return nil
}
