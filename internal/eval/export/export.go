// Package export writes a trained model as an ONNX file that "tallyboard submit" accepts.
//
// The file takes the challenge's features as they are recorded, scales them as the job did, and
// gives a probability for each class. The same job and weights give the same bytes, which is
// how a job's receipt vouches for the file.
package export

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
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

// ONNX returns the model with these weights. They are exact in the file, but it rounds otherwise
// than training does, so a record on the very edge between two classes may fall on the other side.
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
		if file := write(plan, challenge, weights, divisor); len(challenge.Scales) == 0 || converts(challenge, file) {
			return file, divisor
		}
	}
	return write(plan, challenge, weights, 1), 1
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
		_, err = quantize.Convert(admitted, challenge.Scales, make([]*binning.Bins, 1+task.Heads[0].Classes)...)
	}
	return err == nil
}

// Check refuses a job whose model the challenge would not take with ordinary weights, before the job spends the hospitals' budgets.
// It draws several sets, since one can by chance leave a small network's units all but shut. Only the last is worth the search for a divisor.
func Check(plan *training.Plan, challenge *wire.ChallengeSpec) (err error) {
	weights, random := make([]int64, plan.Parameters), rand.NewPCG(1, 2)
	for draw := 1; draw <= 8; draw++ {
		for _, layer := range plan.Layers {
			most := uint64(float64(draw) * training.One / math.Sqrt(float64(layer.Inputs)))
			for i := range layer.Outputs * (layer.Inputs + 1) {
				weights[layer.First+i] = int64(random.Uint64()%(2*most+1)) - int64(most)
			}
		}
		_, err = proving.Admit(challenge, write(plan, challenge, weights, 1), nil)
		if err == nil {
			return nil
		}
	}
	file, _ := ONNX(plan, challenge, weights)
	_, err = proving.Admit(challenge, file, nil)
	if err == nil {
		return nil
	}
	return fmt.Errorf("this job's model could not be submitted; take a smaller one, or centres and scales that fit the features: %w", err)
}

func write(plan *training.Plan, challenge *wire.ChallengeSpec, weights []int64, divisor float64) []byte {
	b, features := onnx.NewBuilder(), len(challenge.Features)
	x := input(b, challenge)
	x = b.Op("Sub", []string{x, b.Constant(onnx.NewTensor(plan.Spec.Centres, features))})
	x = b.Op("Div", []string{x, b.Constant(onnx.NewTensor(plan.Spec.Scales, features))})
	floor := float32(-training.MaxActivation)
	for i, layer := range plan.Layers {
		one, shift := float64(training.One), 0.0
		if i == len(plan.Layers)-1 {
			one *= divisor
			shift = float64(binning.Logit(binning.Threshold(challenge.Targets[0])) * (1 - 1/divisor))
		}
		x = b.Op("Clip", []string{x, scalar(b, floor), scalar(b, training.MaxActivation)})
		x, floor = dense(b, x, layer, weights, one, shift), 0
	}
	outputs, activation := plan.Layers[len(plan.Layers)-1].Outputs, "Softmax"
	if outputs == 1 {
		activation = "Sigmoid"
	}
	b.Output(b.Op(activation, []string{x}), onnx.DataType_FLOAT, outputs)
	return b.Model().Bytes()
}

func input(b *onnx.Builder, challenge *wire.ChallengeSpec) string {
	if len(challenge.Shape) == 0 {
		return b.Input("x", onnx.DataType_FLOAT, len(challenge.Features))
	}
	var shape []int
	for _, side := range challenge.Shape {
		shape = append(shape, int(side))
	}
	return b.Op("Flatten", []string{b.Input("x", onnx.DataType_FLOAT, shape...)})
}

// dense adds up in float64. Noise makes weights large, and what float32 could do to such sums would have the model refused a proof.
// The shift is added to the last output.
func dense(b *onnx.Builder, x string, layer training.Layer, weights []int64, one, shift float64) string {
	var matrix, biases []float64
	for j := range layer.Outputs {
		row := layer.Row(weights, j)
		for _, w := range row[:layer.Inputs] {
			matrix = append(matrix, float64(w)/one)
		}
		biases = append(biases, float64(row[layer.Inputs])/one)
	}
	biases[len(biases)-1] += shift
	x = b.Op("Gemm", []string{
		cast(b, x, onnx.DataType_DOUBLE), b.Constant(onnx.NewTensor(matrix, layer.Outputs, layer.Inputs)), b.Constant(onnx.NewTensor(biases, layer.Outputs)),
	}, onnx.Int("transB", 1))
	return cast(b, x, onnx.DataType_FLOAT)
}

func cast(b *onnx.Builder, x string, to onnx.DataType) string {
	return b.Op("Cast", []string{x}, onnx.Int("to", int64(to)))
}

func scalar(b *onnx.Builder, value float32) string {
	return b.Constant(onnx.NewTensor([]float32{value}))
}
