package prepare

import (
	"cmp"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/pairfile"
	"github.com/tallyboard/tallyboard/internal/eval/proving/admission"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// ConvertPair is [Convert] for two models that are to be compared. Each then gets its bins as it would alone, and [Pair] joins them.
// If only one can be proved, neither is.
func ConvertPair(spec *wire.ChallengeSpec, first, second []byte) (models [2]*Model, err error) {
	if err := form.CanPair(spec); err != nil {
		return models, err
	}
	files := [2][]byte{first, second}
	for i, file := range files {
		models[i], err = Convert(form.InPair(spec), file)
		if err != nil {
			return models, pairfile.Blame(i, len(files), err)
		}
	}
	for i, m := range models {
		m.inPair = true
		switch other := models[1-i]; {
		case m.Integer == nil || other.Integer != nil:
		case m.Original == nil:
			return models, pairfile.Blame(i, len(files), errors.New("it is an integer model, and the other cannot be proved; give its ONNX file"))
		default:
			m.File, m.Integer, m.ProofCost, m.Why = files[i], nil, 0, fmt.Errorf("the model that it is compared with cannot be proved: %w", other.Why)
		}
	}
	return models, nil
}

// Pair returns the one submission that compares two models, each in its bins. Its errors are for the team.
func Pair(spec *wire.ChallengeSpec, models [2]*Model, bins [2]*wire.Bins) (_ *Entry, err error) {
	entry := &Entry{File: pairfile.Join(models[0].File, models[1].File), Bins: cmp.Or(proto.CloneOf(bins[0]), new(wire.Bins))}
	entry.Bins.Pair, entry.Bins.Second = true, bins[1]
	entry.Verdict, err = admission.Admit(spec, entry.File, entry.Bins)
	if err != nil {
		return nil, fmt.Errorf("the two models run as one, which must keep to the challenge's limits: %w", err)
	}
	return entry, nil
}
