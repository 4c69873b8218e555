package quantize

import (
	"math"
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

// inFloat64 returns a weighted sum of some numbers, and leaves it a float64.
func (g graph) inFloat64(xs []string, bias float64, weights ...float64) string {
	row := g.as(onnx.DataType_DOUBLE, g.Op("Concat", xs, onnx.Int("axis", 1)))
	return g.op("Gemm", row, g.Constant(onnx.NewTensor(weights, len(weights), 1)), g.Constant(onnx.NewTensor([]float64{bias}, 1)))
}

func (g graph) feature(i int64) string {
	return g.Op("Gather", []string{g.x, g.Constant(onnx.NewTensor([]int64{i}, 1))}, onnx.Int("axis", 1))
}

// Each gap is −2 where the feature is exactly some number of tenths, and 0 at that number's float32 and at all other tenths.
func TestASteepFunctionCannotTellAFeatureFromItsFloat32(t *testing.T) {
	for name, gap := range map[string]func(g graph, x string, exact float64) string{
		"Clip": func(g graph, x string, exact float64) string {
			clip := func(low, high float32) string {
				return g.op("Clip", x, g.Constant(onnx.NewTensor([]float32{low})), g.Constant(onnx.NewTensor([]float32{high})))
			}
			low := float32(exact)
			high, gain := math.Nextafter32(low, 9), -2/(exact-float64(low))
			return g.inFloat64([]string{clip(low, high), clip(high, math.Nextafter32(high, 9))}, gain*float64(high-low), gain, -gain)
		},
		"Tanh": func(g graph, x string, exact float64) string {
			distance := exact - single(exact)
			rise := func(at float64) string {
				return g.as(float, g.op("Tanh", g.inFloat64([]string{x}, -at/distance, 1/distance)))
			}
			return g.inFloat64([]string{rise(single(exact)), rise(exact - 0.05), rise(exact + 0.05)}, 0, -2/math.Tanh(1), 1/math.Tanh(1), 1/math.Tanh(1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			checkAgreesIfProved(t, func(g graph) string {
				logit := g.op("Add", g.scaled(g.feature(1), 0.4), g.list(0.1))
				for tenths := 10; tenths <= 60; tenths++ {
					if exact := float64(tenths) / 10; exact-single(exact) > 2.2e-8*exact {
						logit = g.op("Add", logit, g.as(float, gap(g, g.feature(0), exact)))
					}
				}
				return g.risks(logit)
			})
		})
	}
}

// For nearly all records the compared sum is just above 0 in the file, and its rounded weights put it just below.
func TestRoundedWeightsCannotFlipAComparisonForMostRecords(t *testing.T) {
	checkAgreesIfProved(t, func(g graph) string {
		const step = 0x1p-22 / 100 // of that sum in the integer model
		var tests []string
		for _, threshold := range []float32{-7.9, -7.8, -7.7, 5} {
			tests = append(tests, g.as(float, g.op("Greater", g.feature(0), g.list(threshold))))
		}
		sum := g.inFloat64(tests, -3-0.55*step, 1+0.45*step, 1+0.45*step, 1+0.45*step, 1)
		flip := g.as(float, g.op("Greater", sum, g.Constant(onnx.NewTensor([]float64{0}, 1))))
		return g.risks(g.op("Add", g.one(g.x), g.as(float, g.inFloat64([]string{flip}, 0, 10))))
	})
}

// The same with a sum that is cast to float32, and has so many terms that their rounding outweighs the cast's.
func TestManyRoundedWeightsCannotFlipAComparisonForMostRecords(t *testing.T) {
	checkAgreesIfProved(t, func(g graph) string {
		const step, pairs = 0x1p-13 / 100, 400
		var thresholds []float32
		for i := range pairs {
			thresholds = append(thresholds, (float32(i)+0.5)/100)
		}
		test := func(op, x string, thresholds ...float32) string {
			return g.as(float, g.op(op, x, g.list(thresholds...)))
		}
		tests := []string{test("Greater", g.feature(1), thresholds...), test("Less", g.feature(1), thresholds...), test("Greater", g.feature(0), 5)}
		sum := g.inFloat64(tests, -2.25*pairs-0.49*pairs*step+1e-6, slices.Repeat([]float64{2.25 + 0.49*step}, 2*pairs+1)...)
		return g.risks(g.op("Add", g.one(g.x), g.as(float, g.inFloat64([]string{test("Greater", g.as(float, sum), 0)}, 0, 10))))
	})
}

// Each rise goes from about −1 to 1 as x passes a place, and has done most of that within 1/slope of it.
var curvedRises = map[string]func(g graph, x string, at, slope float32) string{
	"Tanh": func(g graph, x string, at, slope float32) string { return g.op("Tanh", g.past(x, at, slope)) },
	"Sigmoid": func(g graph, x string, at, slope float32) string {
		return g.scaled(g.op("Sigmoid", g.past(x, at, 2*slope)), 2)
	},
	"Clip": func(g graph, x string, at, slope float32) string {
		return g.op("Clip", g.past(x, at, slope), g.Constant(onnx.NewTensor([]float32{-1})), g.Constant(onnx.NewTensor([]float32{1})))
	},
	"two ReLUs": func(g graph, x string, at, slope float32) string {
		x = g.past(x, at, slope)
		return g.op("Sub", g.op("Relu", g.op("Add", x, g.list(1))), g.op("Relu", g.op("Sub", x, g.list(1))))
	},
}

func (g graph) past(x string, at, slope float32) string {
	return g.scaled(g.op("Sub", x, g.list(at)), slope)
}

// Terms that cancel give the feature an error with no constant in it, and each steep function rises within that error of one of its values.
func TestASteepFunctionCannotMagnifyAnErrorAtSomeValuesOfAFeature(t *testing.T) {
	for name, rise := range curvedRises {
		t.Run(name, func(t *testing.T) {
			checkAgreesIfProved(t, func(g graph) string {
				x, logit := g.feature(0), g.op("Add", g.scaled(g.feature(1), 0.25), g.list(0.1))
				large := g.scaled(x, 2048)
				coarse := g.op("Sub", g.op("Add", x, large), large)
				for tenths := 55; tenths <= 70; tenths++ {
					at := float32(tenths) / 10
					if off := math.Abs(float64(float32(at+at*2048) - at*2048 - at)); off > 3.6e-4 {
						logit = g.op("Add", logit, g.scaled(g.op("Sub", rise(g, coarse, at, float32(1/off)), rise(g, x, at, 100)), 2))
					}
				}
				return g.risks(logit)
			})
		})
	}
}

// Each threshold lies between some number of tenths and its float32, and so is in doubt at one value of the feature alone.
// A second one, halfway to the next tenth, undoes it for all other values.
func TestManyComparisonsCannotEachFlipAtOneValueOfAFeature(t *testing.T) {
	for name, isAbove := range map[string]func(g graph, x string, threshold float32) string{
		"Greater": func(g graph, x string, threshold float32) string {
			return g.as(float, g.op("Greater", x, g.list(threshold)))
		},
		"a tree": func(g graph, x string, threshold float32) string {
			return g.Op("ai.onnx.ml.TreeEnsembleRegressor", []string{x}, onnx.Int("n_targets", 1),
				onnx.Ints("nodes_treeids", 0, 0, 0), onnx.Ints("nodes_nodeids", 0, 1, 2), onnx.Ints("nodes_featureids", 0, 0, 0),
				onnx.Strings("nodes_modes", "BRANCH_LEQ", "LEAF", "LEAF"), onnx.Floats("nodes_values", threshold, 0, 0),
				onnx.Ints("nodes_truenodeids", 1, 0, 0), onnx.Ints("nodes_falsenodeids", 2, 0, 0),
				onnx.Ints("target_treeids", 0, 0), onnx.Ints("target_nodeids", 1, 2), onnx.Ints("target_ids", 0, 0), onnx.Floats("target_weights", 0, 1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			checkAgreesIfProved(t, func(g graph) string {
				sum, logit := g.op("MatMul", g.x, g.matrix(2, 1, 0)), g.op("Add", g.scaled(g.feature(1), 0.4), g.list(0.1))
				for tenths := -70; tenths <= 70; tenths++ {
					if exact := float64(tenths) / 10; exact-single(exact) > 2e-8*math.Abs(exact) {
						gap := g.op("Sub", isAbove(g, sum, float32(exact)), isAbove(g, sum, float32(exact+0.05)))
						logit = g.op("Add", logit, g.scaled(gap, -2))
					}
				}
				return g.risks(logit)
			})
		})
	}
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
		if _, err := Convert(admitted, slices.Repeat([]*wire.Scale{{Decimals: 3, Low: -8e6, High: 8e6}}, features), nil); err != nil {
			t.Errorf("%s: %v", curve, err)
		}
	}
}

// A risk and 1 less it share a unit, so in the integer model they add up to exactly 1. In float32 they are off by up to 2^−25.
func TestASumInFloat64CannotMagnifyTheRoundingOfASigmoid(t *testing.T) {
	checkAgreesIfProved(t, func(g graph) string {
		const gain = 1 << 26
		risk := g.op("Sigmoid", g.op("Sub", g.scaled(g.feature(0), 0.1), g.list(3)))
		gap := g.inFloat64([]string{risk, g.op("Sub", g.list(1), risk)}, -gain, gain, gain)
		return g.risks(g.op("Add", g.op("Sub", g.scaled(g.feature(1), 0.5), g.list(1.001)), g.scaled(g.as(float, gap), 0.5)))
	})
}

// The logit is just above the threshold's for most records, and a float32 so near to 1 cannot show that.
func TestASigmoidNearOneCannotFlipAComparisonForMostRecords(t *testing.T) {
	const threshold = float32(0.9989)
	for _, above := range []float64{1e-5, 2e-5, 4e-5} {
		checkAgreesIfProved(t, func(g graph) string {
			rare := g.as(float, g.op("Greater", g.feature(0), g.list(6)))
			risk := g.op("Sigmoid", g.op("Sub", g.list(float32(logitOf(float64(threshold))+above)), rare))
			return g.risks(g.op("Add", g.one(g.x), g.scaled(g.as(float, g.op("Greater", risk, g.list(threshold))), 10)))
		})
	}
}
