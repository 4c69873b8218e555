// Package prepare makes a submission of a team's model, on the team's machine.
//
// [Convert] finds the file to submit: the integer model, or the ONNX file if that cannot be proved. [Model.Fit] then
// gives it bins, or [Model.Complete] adds cuts to bins that the team already has. Nobody else relies on any of this.
package prepare

import (
	"cmp"
	"errors"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/pairfile"
	"github.com/tallyboard/tallyboard/internal/eval/proving/admission"
	"github.com/tallyboard/tallyboard/internal/eval/quantize"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Model is a team's model, as one challenge would take it.
type Model struct {
	Spec *wire.ChallengeSpec
	// File is what to submit.
	File []byte
	// Original is nil if the team gave an integer model.
	Original *model.Model
	// Integer is nil if inference will not be proved, and Why then gives the reason.
	Integer *stepmodel.Model
	Why     error
	// ProofCost is the most that one record's proof can cost, in any bins.
	ProofCost uint32
	// Doubt is [stepmodel.ErrUnknownTerms] for a kept file that may be another challenge's. Whoever sends it must settle that first.
	Doubt error

	// inPair gives it bins as for noise, since it has few and needs none for average precision.
	inPair bool
}

// Convert takes an ONNX file, or an integer model that was kept from an earlier submission.
// It refuses what the members would, in words for the team.
func Convert(spec *wire.ChallengeSpec, file []byte) (_ *Model, err error) {
	m := &Model{Spec: spec, File: file}
	if err := stepmodel.CheckExternal(spec, file, nil); err != nil {
		return nil, err
	}
	if len(pairfile.Split(file)) > 1 {
		return nil, errors.New("this file holds two models that were compared, and serves only to check that receipt; give each model's own file")
	}
	if stepmodel.IsFile(file) {
		integer, err := stepmodel.Parse(file, intmodel.MaxSize)
		if err != nil {
			return nil, err
		}
		m.Doubt = integer.CheckTerms(spec)
		if errors.Is(m.Doubt, stepmodel.ErrOtherTerms) {
			return nil, m.Doubt
		}
		return m, m.adopt(integer)
	}
	m.Original, err = model.Admit(file, model.TaskOf(spec))
	if err != nil {
		return nil, err
	}
	if err := m.Original.CheckPadding(); err != nil {
		return nil, err
	}
	integer, err := quantize.For(spec, m.Original, file)
	if err == nil {
		err = m.adopt(integer)
	}
	if err != nil && spec.Inference == wire.Inference_INFERENCE_REQUIRED {
		return nil, admission.Unprovable(spec, err)
	}
	m.Why = err
	return m, nil
}

// adopt makes an integer model the one to submit, if the members would admit it in any bins.
func (m *Model) adopt(integer *stepmodel.Model) error {
	if err := integer.Fits(form.Scales(m.Spec), target.Tables(m.Spec.Targets)); err != nil {
		return err
	}
	// A proof pays for each bin that a score can reach, and for the bits of the widest.
	costliest := inEachPhase(m.Spec, func(_ bool, head int, t target.Table) *wire.Bins {
		bins := binning.Waived()
		for bin := range t.Columns - 1 {
			bins.Cuts = append(bins.Cuts, min(integer.Reach(head).Min+int64(bin), intmodel.MaxValue))
		}
		return bins
	})
	file := integer.Bytes()
	admission, err := admission.Admit(m.Spec, file, costliest)
	if err != nil {
		return err
	}
	m.File, m.Integer, m.ProofCost = file, integer, admission.Due().Cost
	return nil
}

// An Entry is a submission's file and bins, with the members' verdict on them.
type Entry struct {
	File []byte
	Bins *wire.Bins
	*admission.Verdict
}

// InBins is [Convert], [Model.Complete] and then [proving.Admit]. Nil bins are taken to be waived.
func InBins(spec *wire.ChallengeSpec, file []byte, bins *wire.Bins) (*Entry, error) {
	m, err := Convert(spec, file)
	if err != nil {
		return nil, err
	}
	bins, err = m.Complete(cmp.Or(bins, binning.Waived()))
	if err != nil {
		return nil, err
	}
	admission, err := admission.Admit(spec, m.File, bins)
	if err != nil {
		return nil, err
	}
	return &Entry{m.File, bins, admission}, nil
}
