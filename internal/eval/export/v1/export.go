// Package v1 writes the file of a job that began under version 1, so that its receipt still vouches for the same bytes.
package v1

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/export"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/quantize"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// maxFactor bounds the search below, both ways. With sound scaling, the largest weights that training allows need about 2^12.
const maxFactor = 1 << 30

// maxMultipliedLogit keeps multiplied risks away from 0 and 1. There they would be far from what was learnt, and a float32 would tie them.
const maxMultipliedLogit = 2

// ONNX is [ONNX] for a job that began under version 1, whose converter refused a model that could drift far from its integer model.
//
// Rounding grows with the weights, and the limit of drift does not. So where a model could not otherwise be proved, the file divides
// its logits by the least power of two that lets it be. It does so about the challenge's threshold, so that no record's class changes.
// The integer model also has errors of a fixed size, which swamp scores that hardly vary. So if no such divisor helps, it tries those below 1.
func ONNX(plan *training.Plan, challenge *wire.ChallengeSpec, weights []int64) (file []byte, divisor float64) {
	var larger, smaller []float64
	size := logitSize(plan, challenge, weights)
	for factor := 2.0; factor <= maxFactor; factor *= 2 {
		larger = append(larger, factor)
		if factor*size <= maxMultipliedLogit {
			smaller = append(smaller, 1/factor)
		}
	}
	for _, divisor := range slices.Concat([]float64{1}, larger, smaller) {
		if file := export.Divided(plan, challenge, weights, divisor); len(challenge.Scales) == 0 || converts(challenge, file) {
			return file, divisor
		}
	}
	return export.Divided(plan, challenge, weights, 1), 1
}

// logitSize returns how far apart the logits are, about the challenge's threshold, in the middle of the scales.
// Scores that are to be multiplied hardly vary, so one record stands for all.
func logitSize(plan *training.Plan, challenge *wire.ChallengeSpec, weights []int64) float64 {
	record := make([]float32, len(challenge.Features))
	for i, s := range challenge.Scales {
		record[i] = float32(scale.Value(s, s.Low+(s.High-s.Low)/2))
	}
	logits := plan.Logits(weights, record)
	logits[len(logits)-1] -= int64(binning.Logit(binning.Threshold(challenge.Targets[0])) * training.One)
	return float64(slices.Max(logits)-slices.Min(logits)) / training.One
}

// converts reports whether a file has an integer model. It ignores the limits that an amendment can raise, so that none changes a job's file.
func converts(challenge *wire.ChallengeSpec, file []byte) bool {
	task := model.TaskOf(challenge)
	task.MaxBytes, task.MaxCost = 0, 0
	admitted, err := model.Admit(file, task)
	if err == nil {
		_, err = quantize.OfVersion1(quantize.MaxWork, admitted, challenge.Scales)
	}
	return err == nil
}
