package stepmodel

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// External returns the file that is submitted for any external model. It gives each record the risk that was enrolled.
// Stored receipts name it by its hash, so it must never change.
func External() []byte {
	risk := form.RiskScale()
	unchanged := &intmodel.Model{
		Features: scale.Ranges([]*wire.Scale{risk}),
		Layers:   []intmodel.Layer{{Units: []intmodel.Unit{{Inputs: []int32{0}, Weights: []int64{1}}}}},
		Heads:    []intmodel.Head{{Scores: 1, Cuts: []int64{int64(risk.High / 2)}, Negative: 1}},
	}
	return (&Model{Integer: unchanged, Links: []Link{{Step: 1, Per: float64(risk.High), Slope: 1}}}).Bytes()
}

// CheckExternal refuses any other file or bins in a challenge that names an external model, since the score would pass for that model's.
func CheckExternal(spec *wire.ChallengeSpec, file []byte, bins *wire.Bins) error {
	if m := spec.ExternalModel; m != nil && !(bytes.Equal(file, External()) && proto.Equal(bins, form.ExternalBins(m))) {
		return fmt.Errorf("%s scores only %q, which its hospitals run themselves, so it takes no model's file and no bins; leave those out", spec.Name, m.Name)
	}
	return nil
}
