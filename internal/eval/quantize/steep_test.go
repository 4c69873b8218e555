package quantize

import (
	"math"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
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

// Terms that cancel give the feature an error with no constant in it, and each steep tanh rises within that error of one of its values.
func TestASteepFunctionCannotMagnifyAnErrorAtSomeValuesOfAFeature(t *testing.T) {
	if bugtest.StillOpen(t, "W191") {
		return
	}
	checkAgreesIfProved(t, func(g graph) string {
		x, logit := g.feature(0), g.op("Add", g.scaled(g.feature(1), 0.25), g.list(0.1))
		large := g.scaled(x, 2048)
		coarse := g.op("Sub", g.op("Add", x, large), large)
		for tenths := 55; tenths <= 70; tenths++ {
			at := float32(tenths) / 10
			if off := math.Abs(float64(float32(at+at*2048) - at*2048 - at)); off > 3.6e-4 {
				rise := func(x string, slope float32) string { return g.op("Tanh", g.scaled(g.op("Sub", x, g.list(at)), slope)) }
				logit = g.op("Add", logit, g.scaled(g.op("Sub", rise(coarse, float32(1/off)), rise(x, 100)), 2))
			}
		}
		return g.risks(logit)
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
