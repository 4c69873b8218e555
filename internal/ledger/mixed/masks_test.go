package mixed

import (
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestEveryFeatureWithMasks(t *testing.T) {
	playAll(t, kind{masks: true}, 4, nil)
}

// addMask makes drawn terms those of bundles, which are never proved, and ranks by Dice.
func addMask(spec *wire.ChallengeSpec) {
	spec.Inference, spec.Scales, spec.MaxProofCost, spec.ProofSample = wire.Inference_INFERENCE_OFF, nil, 0, 0
	spec.Inputs, spec.RankBy = []*wire.Input{{Name: "scan", Shape: []uint32{8, 8}}}, "dice"
	regions := []*wire.Region{{Name: "whole", Labels: []uint32{1, 2}}, {Name: "core", Labels: []uint32{2}}}
	spec.Targets = append(spec.Targets, &wire.Target{
		Label: "lesion", Loss: &wire.Loss{Rule: wire.Loss_RULE_MASK, Steps: 1000, Parts: 1},
		Mask: &wire.Mask{Input: "scan", Axes: 2, Labels: []uint32{0, 1, 2}, Regions: regions, Hd95Cap: 10},
	})
}
