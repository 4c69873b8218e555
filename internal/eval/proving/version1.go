package proving

import (
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/compile"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	v1 "github.com/tallyboard/tallyboard/internal/eval/v1"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// ofVersion1 converts and compiles an ONNX file that was submitted under version 1.
func ofVersion1(within Limits, spec *wire.ChallengeSpec, file []byte, given *wire.Bins) (*Model, error) {
	layout, err := form.LayoutWith(spec, given)
	if err != nil {
		return nil, err
	}
	converted, err := v1.OfSubmission(within.Of(v1.MaxWork), spec, file, given)
	if err != nil {
		return nil, err
	}
	converted.Tables = layout.Tables
	program := func(m *intmodel.Model) (*circuit.Program, error) { return compile.Version1(within.Of(usualBits), m) }
	m, err := compiled(program, inference.Masked, spec, layout, converted)
	if err != nil {
		return nil, err
	}
	m.Due.Version, m.Due.IntegerModel = 1, wire.Digest("integer model", file, m.Program.Encoding)
	return m, nil
}
