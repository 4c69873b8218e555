package quantize

import (
	"bytes"
	"errors"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/stepmodel"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	ledgerform "github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// For is [Convert] on a challenge's terms, for a model that was admitted from this file.
func For(spec *wire.ChallengeSpec, admitted *model.Model, file []byte) (*stepmodel.Model, error) {
	if spec.Inference == wire.Inference_INFERENCE_OFF {
		return nil, errors.New("the challenge has that turned off")
	}
	errorScales := lists.Map(spec.Targets, (*wire.Target).GetErrorScale)
	integer, err := Convert(admitted, ledgerform.Scales(spec), errorScales...)
	if err != nil {
		return nil, err
	}
	integer.Salt = saltOf(file)
	integer.Bind(spec)
	return integer, nil
}

// saltOf makes the integer model no easier to guess than the file, and the same file always the same submission.
func saltOf(file []byte) [wire.HashSize]byte {
	return [wire.HashSize]byte(wire.Digest("salt of an integer model", file))
}

// Submitted returns the integer model of an ONNX file, if that has this hash. Otherwise it returns the file as it is.
// So wherever a submitted file is asked for, the one from which it was made will do.
func Submitted(spec *wire.ChallengeSpec, hash, file []byte) []byte {
	if file == nil || bytes.Equal(wire.Hash(file), hash) {
		return file
	}
	for _, integer := range IntegerFiles(spec, file) {
		if bytes.Equal(wire.Hash(integer), hash) {
			return integer
		}
	}
	return file
}

// Finder returns [Submitted] for one file, which may be nil, in the form that a receipt's verifier takes.
// That holds the result to the submission's hash, so it need not trust this package.
func Finder(file []byte) func(spec *wire.ChallengeSpec, hash []byte) []byte {
	return func(spec *wire.ChallengeSpec, hash []byte) []byte { return Submitted(spec, hash, file) }
}

// IntegerFiles returns the file of an ONNX file's integer model, and the same as version 2 wrote it, with no terms in its salt.
// It is nil if there is no integer model.
func IntegerFiles(spec *wire.ChallengeSpec, file []byte) [][]byte {
	admitted, err := model.Admit(file, model.TaskOf(spec))
	if err != nil {
		return nil
	}
	integer, err := For(spec, admitted, file)
	if err != nil {
		return nil
	}
	return [][]byte{integer.Bytes(), InVersion2(integer.Bytes(), file)}
}

// InVersion2 returns what version 2 would have submitted, given today's file and the team's own, from which that was made.
func InVersion2(submitted, source []byte) []byte {
	if !stepmodel.IsFile(submitted) || stepmodel.IsFile(source) {
		return submitted
	}
	return stepmodel.WithSalt(submitted, saltOf(source))
}
