package synth

import (
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/draw"
)

// A network is dense layers with ReLU between them and softmax at the end. With one layer it is a linear model.
type network []layer

type layer struct {
	inputs  int
	weights []float32 // a row of inputs for each unit
	biases  []float32
}

func (l layer) row(unit int) []float32 { return l.weights[unit*l.inputs:][:l.inputs] }

// pretrain returns a network trained once for all the arrivals of its shape, as teams start from a published model.
func pretrain(rng *rand.Rand, public *records.Set, hidden []int) network {
	var net network
	inputs := len(public.Schema.Features)
	for _, units := range append(slices.Clone(hidden), len(public.Schema.Targets[0].Classes)) {
		l := layer{inputs: inputs, weights: make([]float32, units*inputs), biases: make([]float32, units)}
		for i := range l.weights {
			l.weights[i] = draw.Bell(rng) / sqrt(float32(inputs))
		}
		net, inputs = append(net, l), units
	}
	net.train(rng, public, net.pretrainingSteps(), 0.5)
	return net
}

// pretrainingSteps is lower for a large network, so that none takes more than seconds.
func (net network) pretrainingSteps() int {
	weights := 0
	for _, l := range net {
		weights += len(l.weights)
	}
	return min(max(2_000_000_000/weights, 1_000), 40_000)
}

// fineTuned returns a copy trained a little further, at a rate of its own, so that some teams do better than others.
func (net network) fineTuned(rng *rand.Rand, public *records.Set) network {
	tuned := slices.Clone(net)
	for i, l := range tuned {
		tuned[i].weights, tuned[i].biases = slices.Clone(l.weights), slices.Clone(l.biases)
	}
	tuned.train(rng, public, net.pretrainingSteps()/100, between(rng, 0.1, 0.8))
	return tuned
}

// train runs stochastic gradient descent on the cross-entropy, one record at a time, at a rate that falls to 0.
func (net network) train(rng *rand.Rand, set *records.Set, steps int, rate float32) {
	// values[i] is the input of layer i, and gradients[i] is the loss's gradient there.
	values, gradients := make([][]float32, len(net)+1), make([][]float32, len(net)+1)
	for i, l := range net {
		values[i+1], gradients[i+1] = make([]float32, len(l.biases)), make([]float32, len(l.biases))
	}
	for step := range steps {
		record := rng.IntN(set.Len())
		values[0] = set.Row(record)
		for i, l := range net {
			l.forward(values[i], values[i+1], i < len(net)-1)
		}
		softmax(gradients[len(net)], values[len(net)])
		gradients[len(net)][set.Labels[record]]--
		for i, l := range slices.Backward(net) {
			l.backward(values[i], gradients[i], gradients[i+1], rate*float32(steps-step)/float32(steps))
		}
	}
}

func (l layer) forward(in, out []float32, relu bool) {
	for unit := range out {
		out[unit] = dot(l.row(unit), in) + l.biases[unit]
		if relu {
			out[unit] = max(out[unit], 0)
		}
	}
}

// backward takes one step, and fills inGradient unless it is nil. Dividing the step by the input's squared length
// makes one rate suit every width.
func (l layer) backward(in, inGradient, outGradient []float32, rate float32) {
	step := -rate / (4 + dot(in, in))
	clear(inGradient)
	for unit, gradient := range outGradient {
		if gradient == 0 {
			continue
		}
		if inGradient != nil {
			addScaled(inGradient, gradient, l.row(unit))
		}
		addScaled(l.row(unit), step*gradient, in)
		l.biases[unit] += float32(step * gradient)
	}
	for i := range inGradient {
		if in[i] == 0 { // the ReLU was off
			inGradient[i] = 0
		}
	}
}

func softmax(out, logits []float32) {
	top, sum := slices.Max(logits), float32(0)
	for i, logit := range logits {
		out[i] = roughExp(logit - top)
		sum += out[i]
	}
	for i := range out {
		out[i] /= sum
	}
}

// nudge picks a bias of the last layer, since a weight further in may belong to a unit that is never on.
func (net network) nudge(rng *rand.Rand) {
	biases := net[len(net)-1].biases
	biases[rng.IntN(len(biases))] += float32(sign(rng) * between(rng, 0.02, 0.2))
}

// export writes the operators that PyTorch's exporter does.
func (net network) export() *onnx.Model {
	b := onnx.NewBuilder()
	net.build(b, b.Input(inputName, onnx.DataType_FLOAT, net[0].inputs))
	return b.Model()
}

func (net network) build(b *onnx.Builder, x string) {
	for i, l := range net {
		if i > 0 {
			x = b.Op("Relu", []string{x})
		}
		weights := b.Constant(onnx.NewTensor(l.weights, len(l.biases), l.inputs))
		biases := b.Constant(onnx.NewTensor(l.biases, len(l.biases)))
		x = b.Op("Gemm", []string{x, weights, biases}, onnx.Int("transB", 1))
	}
	b.Output(b.Op("Softmax", []string{x}), onnx.DataType_FLOAT, len(net[len(net)-1].biases))
}
