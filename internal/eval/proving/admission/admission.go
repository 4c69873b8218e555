// Package admission judges a submitted file of either kind, ONNX or an integer model, so that all members agree on whether
// a challenge takes it and on which proof is then due.
package admission

import (
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/pairfile"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Verdict is that on a model that a challenge takes.
type Verdict struct {
	// Proved is nil for an ONNX file, whose reports carry no proof of inference. It is in the leaderboard's bins.
	Proved *proving.Model
	// Padding is the error of [model.Model.CheckPadding], for which version 3 of the rules saves no new submission.
	Padding error
}

// Due returns the proof that the model's reports must carry, or nil.
func (a *Verdict) Due() *wire.ProofDue {
	if a.Proved == nil {
		return nil
	}
	return a.Proved.Due
}

// Admit checks a submitted file, which is an integer model or ONNX, with the bins that it brings. Its errors are for the team.
func Admit(spec *wire.ChallengeSpec, file []byte, bins *wire.Bins) (*Verdict, error) {
	return admit(proving.AnySize, spec, file, bins)
}

// AdmitSmall is [Admit] within a sixteenth of its limits. A file of 80 kB can cost Admit seconds and
// hundreds of megabytes, so a node that admits several models at once calls this first, and
// takes the large ones in turn.
func AdmitSmall(spec *wire.ChallengeSpec, file []byte, bins *wire.Bins) (*Verdict, error) {
	return admit(proving.Small, spec, file, bins)
}

// Bytes estimates the most memory that a file of either kind takes to admit, beside itself and its circuit.
func Bytes(file []byte) int {
	return lists.SumOf(pairfile.Split(file), bytesOfOne)
}

func bytesOfOne(file []byte) int {
	if !stepmodel.IsFile(file) {
		return model.AdmissionBytes(file)
	}
	return 2*len(file) + 40*min(stepmodel.StatedSize(file), proving.Small.Of(intmodel.MaxSize))
}

// Unprovable is the refusal of a model that has no integer form, by a challenge that requires one.
func Unprovable(spec *wire.ChallengeSpec, why error) error {
	return fmt.Errorf("%s requires a proof of inference, and this model cannot be proved: %w. docs/reference/models.md says which can", spec.Name, why)
}

func admit(within proving.Limits, spec *wire.ChallengeSpec, file []byte, bins *wire.Bins) (*Verdict, error) {
	switch isInteger := proving.IsInteger(file); {
	case bins.GetPair() != (len(pairfile.Split(file)) == 2):
		return nil, errors.New("a file holds two models exactly if it is submitted to compare them")
	case len(bins.GetTied())+len(bins.GetSecond().GetTied())+len(bins.GetFinal().GetTied()) > 0:
		return nil, errors.New("no bin may be marked as tied")
	case isInteger && spec.Inference == wire.Inference_INFERENCE_OFF:
		return nil, fmt.Errorf("%s does not prove inference, so it takes an ONNX file and no integer model", spec.Name)
	case isInteger:
		m, err := proving.AdmitInteger(within, spec, file, bins)
		if err != nil {
			return nil, within.Verdict(err)
		}
		return &Verdict{Proved: m}, nil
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
	return &Verdict{Padding: padding}, nil
}
