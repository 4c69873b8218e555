package v1

import (
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// OfSubmission is [ConvertWithin] for an ONNX file that was submitted under version 1, with these bins.
func OfSubmission(maxWork int, spec *wire.ChallengeSpec, file []byte, given *wire.Bins) (*Model, error) {
	bins, err := binning.All(target.Tables(spec.Targets), given)
	if err != nil {
		return nil, err
	}
	admitted, err := model.Admit(file, model.TaskOfVersion1(spec))
	if err != nil {
		return nil, err
	}
	return ConvertWithin(maxWork, admitted, spec.Scales, bins...)
}
