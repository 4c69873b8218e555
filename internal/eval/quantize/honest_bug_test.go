package quantize

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func checkIsProved(t *testing.T, g graph, scales []*wire.Scale) {
	admitted := must(model.Admit(g.Model().Bytes(), model.Task{Shape: []int{len(scales)}, Heads: model.Classifier(2)}))
	if _, err := inBins(admitted, scales, nil); err != nil {
		t.Error(err)
	}
}

// It has the shape of scikit-learn's default network on a table of genes.
func TestALayerOfTanhsOnThousandsOfFeaturesIsProved(t *testing.T) {
	const features, width = 3000, 100
	g, random := graph{Builder: onnx.NewBuilder()}, rand.New(rand.NewPCG(1, 2))
	weights := func(inputs, outputs int) string {
		numbers := make([]float32, inputs*outputs)
		for i := range numbers {
			numbers[i] = float32(0.05 * random.NormFloat64())
		}
		return g.matrix(inputs, numbers...)
	}
	hidden := g.op("Tanh", g.op("MatMul", g.Input("x", float, features), weights(features, width)))
	g.Output(g.op("Sigmoid", g.op("MatMul", hidden, weights(width, 1))), float, 1)
	checkIsProved(t, g, slices.Repeat([]*wire.Scale{{Decimals: 3, Low: -8e6, High: 8e6}}, features))
}

// The Python package has such a layer add up in float64. What is left is mostly the rounding of the integer model's weights.
func TestALayerOnThousandsOfFeaturesThatAddsUpInFloat64IsProved(t *testing.T) {
	const features, width = 4000, 100
	g, random := graph{Builder: onnx.NewBuilder()}, rand.New(rand.NewPCG(1, 2))
	weights := func(inputs, outputs int) string {
		numbers := make([]float32, inputs*outputs)
		for i := range numbers {
			numbers[i] = float32(0.05 * random.NormFloat64())
		}
		return g.matrix(inputs, numbers...)
	}
	sums := g.op("Gemm", g.as(double, g.Input("x", float, features)), g.as(double, weights(features, width)))
	g.Output(g.op("Sigmoid", g.op("MatMul", g.op("Tanh", g.as(float, sums)), weights(width, 1))), float, 1)
	checkIsProved(t, g, slices.Repeat([]*wire.Scale{{Decimals: 3, Low: -8e6, High: 8e6}}, features))
}

// One tree tests a sum of standardised features, as behind a PCA. One of them is a year, which is large beside its spread.
func TestATreeOnASumWithAYearInItIsProved(t *testing.T) {
	const splits = 32
	var ids, yes, no, leaves []int64
	var modes []string
	var thresholds, risks []float32
	for id := range int64(2*splits + 1) {
		ids, thresholds = append(ids, id), append(thresholds, float32(id-splits)/21.7)
		if id%2 == 0 && id < 2*splits {
			modes, yes, no = append(modes, "BRANCH_LEQ"), append(yes, id+1), append(no, id+2)
		} else {
			modes, yes, no = append(modes, "LEAF"), append(yes, 0), append(no, 0)
			leaves, risks = append(leaves, id), append(risks, float32(id/2%2))
		}
	}
	g, zeros := graph{Builder: onnx.NewBuilder()}, make([]int64, len(ids))
	standard := g.op("Div", g.op("Sub", g.Input("x", float, 3), g.list(1997.3, 64.2, 1.43)), g.list(1.8, 10.4, 0.9))
	g.Output(g.Op("ai.onnx.ml.TreeEnsembleRegressor", []string{g.op("MatMul", standard, g.matrix(3, 0.51, 0.62, -0.59))}, onnx.Int("n_targets", 1),
		onnx.Ints("nodes_treeids", zeros...), onnx.Ints("nodes_nodeids", ids...), onnx.Ints("nodes_featureids", zeros...),
		onnx.Strings("nodes_modes", modes...), onnx.Floats("nodes_values", thresholds...), onnx.Ints("nodes_truenodeids", yes...), onnx.Ints("nodes_falsenodeids", no...),
		onnx.Ints("target_treeids", zeros[:len(leaves)]...), onnx.Ints("target_nodeids", leaves...), onnx.Ints("target_ids", zeros[:len(leaves)]...),
		onnx.Floats("target_weights", risks...)), float, 1)
	checkIsProved(t, g, []*wire.Scale{{Low: 1995, High: 2003}, {Low: 50, High: 101}, {Decimals: 2, High: 500}})
}

// A soft vote of a logistic regression and one full-grown tree. Where both are sure, and they disagree, the risk is a hair from one half.
func TestASoftVoteOfALogisticRegressionAndATreeIsProved(t *testing.T) {
	g := graph{Builder: onnx.NewBuilder()}
	x := g.Input("x", float, 2)
	regression := g.op("Sigmoid", g.op("MatMul", x, g.matrix(2, 0.03, 0.05)))
	g.Output(g.scaled(g.op("Add", regression, g.op("Div", g.op("Add", g.stump(x, "BRANCH_GT", 0, 60, 0), g.list(0.5)), g.list(1.5))), 0.5), float, 1)
	checkIsProved(t, g, slices.Repeat([]*wire.Scale{{Decimals: 3, Low: -8e6, High: 8e6}}, 2))
}

// Bagging makes each tree a forest of its own, which tests few of the features.
func TestAHundredBaggedTreesOnThousandsOfFeaturesAreProved(t *testing.T) {
	const features, trees = 3000, 100
	g := graph{Builder: onnx.NewBuilder()}
	x := g.Input("x", float, features)
	var votes []string
	for i := range int64(trees) {
		votes = append(votes, g.stump(x, "BRANCH_LEQ", i, 0, 0))
	}
	g.Output(g.op("Sigmoid", g.scaled(g.op("Sum", votes...), 1.0/trees)), float, 1)
	checkIsProved(t, g, slices.Repeat([]*wire.Scale{{Low: -5, High: 5}}, features))
}
