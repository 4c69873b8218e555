// Package export writes a trained model as an ONNX file that "tallyboard submit" accepts.
//
// The file takes the challenge's features as they are recorded, codes and scales them as the job did, and
// gives a probability for each class. The same job and weights give the same bytes, which is
// how a job's receipt vouches for the file.
package export

import (
	"math"
	"math/rand/v2"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/training"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// ONNX returns the model with these weights. They are exact in the file, but it rounds otherwise
// than training does, so a record on the very edge between two classes may fall on the other side.
func ONNX(plan *training.Plan, challenge *wire.ChallengeSpec, weights []int64) []byte {
	return Divided(plan, challenge, weights, 1)
}

// Ordinary returns the file that a job would give if it ended with ordinary weights.
func Ordinary(plan *training.Plan, challenge *wire.ChallengeSpec) []byte {
	weights, random := make([]int64, plan.Parameters), rand.NewPCG(1, 2)
	for _, layer := range plan.Layers {
		most := uint64(training.One / math.Sqrt(float64(layer.Inputs)))
		for i := range layer.Outputs * (layer.Inputs + 1) {
			weights[layer.First+i] = int64(random.Uint64()%(2*most+1)) - int64(most)
		}
	}
	return ONNX(plan, challenge, weights)
}

// Divided is [ONNX] with the last layer's scores divided by so much, around the threshold.
func Divided(plan *training.Plan, challenge *wire.ChallengeSpec, weights []int64, divisor float64) []byte {
	b := onnx.NewBuilder()
	x := coded(b, input(b, challenge), plan)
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
	shape := lists.Convert[int](challenge.Shape)
	return b.Op("Flatten", []string{b.Input("x", onnx.DataType_FLOAT, shape...)})
}

// dense adds up in float64. Noise makes weights large, and float32 would round such sums far from what was learnt.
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
