package v1

import (
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/v1/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The rules about proofs of inference. As with any blob, the rules check no such proof themselves.
// They keep each hospital's feature commitments, and fix which proofs are due by what a quorum has said.

const (
	// MaxProofCost is the most that an organiser can allow the proof of one record, in nanoseconds.
	MaxProofCost = 100_000_000
	// MaxProvedCiphertexts leaves most of a report's bytes to its proof of inference.
	MaxProvedCiphertexts = 1 << 15
	// MaxPanelBytes bounds those and the hospitals' anchors together. A verifier reads 32 MiB more, for the rest of a state proof.
	MaxPanelBytes = 128 << 20

	maxProvedFeatures = 1 << 12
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
	case len(spec.Scales) != len(spec.Features):
		return errors.New("give a scale for each feature")
	case spec.MaxProofCost < 1 || spec.MaxProofCost > MaxProofCost:
		return fmt.Errorf("max_proof_cost must be from 1 to %d", MaxProofCost)
	}
	for i, s := range spec.Scales {
		if err := scale.Check(s); err != nil {
			return fmt.Errorf("the scale of %q: %w", spec.Features[i], err)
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
	case HasLargeRecords(spec):
		return fmt.Errorf("inference can be proved on records of at most %d values", MaxFeatures)
	case layout.Decrypted()+layout.Lanes > MaxProvedCiphertexts:
		return fmt.Errorf("a report with a proof of inference has at most %d ciphertexts", MaxProvedCiphertexts)
	case len(spec.Features) > maxProvedFeatures:
		return fmt.Errorf("a proof covers 1 to %d features, not %d", maxProvedFeatures, len(spec.Features))
	}
	return inference.Schema{Features: make([]intmodel.Range, len(spec.Features)), Rows: layout.AllKinds()}.Validate()
}
