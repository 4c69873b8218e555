package form

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// MaxProofCost is the most that an organiser can allow the proof of one record, in nanoseconds.
	MaxProofCost = 100_000_000
	// MaxProvedCiphertexts leaves most of a report's bytes to its proof of inference.
	MaxProvedCiphertexts = 1 << 15
	// MaxPanelBytes bounds those and the hospitals' anchors together. A verifier reads 32 MiB more, for the rest of a state proof.
	MaxPanelBytes = 128 << 20
)

func checkInference(spec *wire.ChallengeSpec) error {
	switch {
	case spec.Inference == wire.Inference_INFERENCE_OFF:
		if len(spec.Scales) > 0 || spec.MaxProofCost > 0 || spec.ProofSample > 0 || len(spec.RareClasses) > 0 || spec.RarePerMille > 0 {
			return errors.New("scales, max_proof_cost, proof_sample and rare classes are for a challenge that proves inference")
		}
		return nil
	case spec.Inference != wire.Inference_INFERENCE_PROVABLE && spec.Inference != wire.Inference_INFERENCE_REQUIRED:
		return errors.New("this version does not know its setting for inference")
	case CanProve(spec) != nil:
		return fmt.Errorf(`%w; set inference = "off"`, CanProve(spec))
	case HasLargeRecords(spec) && (len(spec.Scales) != 1 || spec.Scales[0].GetMissing()):
		return errors.New("give one scale for all of a record's values, of which none may be missing")
	case !HasLargeRecords(spec) && len(spec.Scales) != len(spec.Features):
		return errors.New("give a scale for each feature")
	case spec.MaxProofCost < 1 || spec.MaxProofCost > MaxProofCost:
		return fmt.Errorf("max_proof_cost must be from 1 to %d", MaxProofCost)
	}
	for i, s := range spec.Scales {
		if err := scale.Check(s); err != nil {
			return fmt.Errorf("the scale of %q: %w", FeatureName(spec, i), err)
		}
	}
	return checkSampling(spec)
}

// CanProve says why inference cannot be proved on a challenge's records and reports, if it cannot.
func CanProve(spec *wire.ChallengeSpec) error {
	layout := Layout(spec)
	switch err := layout.Validate(); {
	case err != nil:
		return err
	case HasBundles(spec):
		return fmt.Errorf("inference cannot be proved on named inputs")
	case RecordWidth(spec) > inference.MaxFeatures:
		return fmt.Errorf("inference can be proved on records of at most %d values", inference.MaxFeatures)
	case layout.BeforeLanes()+layout.Lanes+layout.Adjustments() > MaxProvedCiphertexts:
		return fmt.Errorf("a report with a proof of inference has at most %d ciphertexts", MaxProvedCiphertexts)
	}
	return inference.Schema{Features: make([]intmodel.Range, RecordWidth(spec)+len(target.TruthScales(spec.Targets))), Rows: layout.AllKinds()}.Validate()
}

// Scales returns that of each value in a record, or nil if inference is off. Those of a large record all have the spec's only one.
func Scales(spec *wire.ChallengeSpec) []*wire.Scale {
	if HasLargeRecords(spec) && len(spec.Scales) == 1 {
		return slices.Repeat(spec.Scales, RecordWidth(spec))
	}
	return spec.Scales
}

// FeatureName returns a feature's name. The values of a large record have none of their own.
func FeatureName(spec *wire.ChallengeSpec, feature int) string {
	if HasLargeRecords(spec) {
		return "values"
	}
	return spec.Features[feature]
}

// Schema returns what the records of a challenge that proves inference hold. In each table, each kind
// of record has a row of its own, so that subgroups' counts are proved too.
// After the challenge's features comes the truth of each number whose error is counted, and of each label with a loss over its classes. No submitted model can read those.
func Schema(spec *wire.ChallengeSpec) inference.Schema {
	scales := slices.Concat(Scales(spec), target.TruthScales(spec.Targets))
	schema := inference.Schema{Features: scale.Ranges(scales), Rows: Layout(spec).AllKinds(), FrontPPM: 1000 * int(spec.RarePerMille), LongPages: spec.LongPages}
	for kind := range schema.Rows[0] {
		if len(spec.RareClasses) > 0 && slices.Contains(spec.RareClasses, uint32(kind%len(spec.Targets[0].Classes))) {
			schema.Rare = append(schema.Rare, kind)
		}
	}
	return schema
}

// FeaturesContext names the feature commitments of a hospital's test set.
// It leaves out the collective key, so they outlast a change of members.
func FeaturesContext(consortium []byte, challenge string, e *wire.Enrolment) []byte {
	return wire.Digest("features", consortium, []byte(challenge), e.Key, e.Commitment, binary.BigEndian.AppendUint64(nil, e.Records))
}
