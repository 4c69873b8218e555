// Package v1 gives the integer model of an ONNX file that was submitted under version 1. The receipts, pending submissions
// and finalists of that version name it by its digest, so it may never change. This package's tests pin it.
package v1

import (
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/quantize"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// MaxWork is the most that a conversion may take.
const MaxWork = quantize.MaxWork

// OfSubmission returns a file's model in these bins. Its figures were not those of its bins' values, so it is exported without those.
// It is only for running and for export. With a lower limit than [MaxWork] it gives the same result, or [quantize.ErrTooLarge].
func OfSubmission(maxWork int, spec *wire.ChallengeSpec, file []byte, given *wire.Bins) (*stepmodel.Model, error) {
	bins, err := binning.All(target.Tables(spec.Targets), given)
	if err != nil {
		return nil, err
	}
	admitted, err := model.Admit(file, model.TaskOfVersion1(spec))
	if err != nil {
		return nil, err
	}
	return quantize.OfVersion1(maxWork, admitted, spec.Scales, bins...)
}
