package quantize

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func (g graph) as(to onnx.DataType, x string) string {
	return g.Op("Cast", []string{x}, onnx.Int("to", int64(to)))
}

func (g graph) feature(i int64) string {
	return g.Op("Gather", []string{g.x, g.Constant(onnx.NewTensor([]int64{i}, 1))}, onnx.Int("axis", 1))
}

// Curves on the default scale are steep beside its width, and a sum of many features has a large error at its ends.
func TestAnHonestLayerOfCurvesOnWideScalesIsProved(t *testing.T) {
	const features, width = 500, 50
	random := rand.New(rand.NewPCG(1, 2))
	normal := func(count int, deviation float64) (numbers []float32) {
		for range count {
			numbers = append(numbers, float32(deviation*random.NormFloat64()))
		}
		return numbers
	}
	for _, curve := range []string{"Tanh", "Sigmoid"} {
		g := graph{Builder: onnx.NewBuilder()}
		scaled := g.op("Div", g.Input("x", float, features), g.list(slices.Repeat([]float32{0.002, 0.5, 1, 3, 200}, features/5)...))
		hidden := g.op(curve, g.op("MatMul", scaled, g.matrix(features, normal(features*width, 0.1)...)))
		g.Output(g.op("Sigmoid", g.op("MatMul", hidden, g.matrix(width, normal(width, 0.3)...))), float, 1)
		admitted := must(model.Admit(g.Model().Bytes(), model.Task{Shape: []int{features}, Heads: model.Classifier(2)}))
		if _, err := inBins(admitted, slices.Repeat([]*wire.Scale{{Decimals: 3, Low: -8e6, High: 8e6}}, features), nil); err != nil {
			t.Errorf("%s: %v", curve, err)
		}
	}
}
