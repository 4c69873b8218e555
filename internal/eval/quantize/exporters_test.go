package quantize

import (
	"math"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

func (g graph) sizes(list ...int64) string { return g.Constant(onnx.NewTensor(list, len(list))) }

func (g graph) castTo(x string, to onnx.DataType) string {
	return g.Op("Cast", []string{x}, onnx.Int("to", int64(to)))
}

// weighed gives each of a record's so many values a weight of its own.
func (g graph) weighed(x string, count int) string {
	weights := make([]float32, count)
	for i := range weights {
		weights[i] = float32(math.Sin(float64(i+1))) / float32(count)
	}
	return g.op("MatMul", g.op("Flatten", x), g.Constant(onnx.NewTensor(weights, count, 1)))
}

func TestGapsAreFilledAsPyTorchAndKerasExportIt(t *testing.T) {
	infinite := func(g graph, x, side string) string { return g.op("And", g.op("IsInf", x), g.op(side, x, g.list(0))) }
	for name, fill := range map[string]func(g graph, gap string) string{
		"nan_to_num": func(g graph, gap string) string {
			x := g.op("Where", infinite(g, g.x, "Less"), g.list(-math.MaxFloat32), g.op("Where", gap, g.list(0.5), g.x))
			return g.op("Where", infinite(g, g.x, "Greater"), g.list(math.MaxFloat32), x)
		},
		"nan_to_num, older exporter": func(g graph, gap string) string {
			x := g.op("Where", gap, g.list(0.5), g.x)
			huge := g.castTo(g.op("IsInf", g.castTo(x, onnx.DataType_DOUBLE)), onnx.DataType_BOOL)
			return g.op("Where", g.op("And", huge, g.castTo(g.op("Greater", x, g.list(0)), onnx.DataType_BOOL)), g.list(math.MaxFloat32), x)
		},
		"nan_to_num, TensorFlow": func(g graph, gap string) string {
			x := g.op("Where", gap, g.list(0.5), g.x)
			huge := infinite(g, x, "Greater")
			return g.op("Add", g.op("Mul", g.castTo(huge, float), g.list(math.MaxFloat32)), g.op("Mul", x, g.castTo(g.op("Not", huge), float)))
		},
		"expand_as": func(g graph, gap string) string {
			return g.op("Where", gap, g.op("Expand", g.list(0.4, 3), g.op("Shape", g.x)), g.x)
		},
		"full_like, older exporter": func(g graph, gap string) string {
			full := g.Op("ConstantOfShape", []string{g.op("Shape", g.x)}, onnx.TensorValue("value", onnx.NewTensor([]float32{-1}, 1)))
			return g.op("Where", gap, full, g.x)
		},
		"isfinite": func(g graph, gap string) string {
			return g.op("Where", g.op("And", g.op("Not", g.op("IsInf", g.x)), g.op("Not", gap)), g.x, g.list(0.4, 3))
		},
		"isnan or isinf": func(g graph, gap string) string {
			return g.op("Where", g.op("Or", gap, g.op("IsInf", g.x)), g.list(0.4, 3), g.x)
		},
		"x != x": func(g graph, _ string) string {
			return g.op("Where", g.op("Not", g.op("Equal", g.x, g.x)), g.list(2), g.x)
		},
		"tested before scaling": func(g graph, gap string) string {
			return g.op("Where", gap, g.list(0), g.op("Div", g.op("Sub", g.x, g.list(1, 2)), g.list(-2, 3)))
		},
		"marked where present": func(g graph, gap string) string { return g.castTo(g.op("Not", gap), float) },
		"outside a range, or missing": func(g graph, _ string) string {
			return g.castTo(g.op("Not", g.op("Greater", g.x, g.list(1))), float)
		},
		"in a range": func(g graph, _ string) string {
			return g.castTo(g.op("And", g.op("Greater", g.x, g.list(1)), g.op("Less", g.x, g.list(3))), float)
		},
		"low or missing": func(g graph, gap string) string {
			return g.castTo(g.op("Or", gap, g.op("Less", g.x, g.list(1))), float)
		},
	} {
		checkEveryRecord(t, name, func(g graph) string { return g.weighed(fill(g, g.op("IsNaN", g.x)), 2) })
	}
}

func TestLayersAsPyTorchAndKerasExportThem(t *testing.T) {
	padded := func(mode string) func(graph, string) string {
		return func(g graph, x string) string {
			image := g.op("Reshape", g.Op("Concat", []string{x, g.op("Relu", x), g.op("Neg", x)}, onnx.Int("axis", 1)), g.sizes(-1, 2, 3))
			return g.Op("Pad", []string{image, g.sizes(0, 1, 2, 0, 0, 1), g.list(0.7)}, onnx.String("mode", mode))
		}
	}
	for name, c := range map[string]struct {
		values int
		layer  func(g graph, x string) string
	}{
		"constant padding": {18, padded("constant")},
		"edge padding":     {18, padded("edge")},
		"reflection":       {18, padded("reflect")},
		"padding, older exporter": {5, func(g graph, x string) string {
			zeros := g.Op("ConstantOfShape", []string{g.sizes(2)}, onnx.TensorValue("value", onnx.NewTensor([]int64{0}, 1)))
			pairs := g.op("Reshape", g.Op("Concat", []string{g.sizes(2, 1), zeros}, onnx.Int("axis", 0)), g.sizes(-1, 2))
			pairs = g.op("Slice", pairs, g.sizes(-1), g.sizes(-math.MaxInt64), g.sizes(0), g.sizes(-1))
			return g.op("Pad", x, g.op("Reshape", g.Op("Transpose", []string{pairs}, onnx.Ints("perm", 1, 0)), g.sizes(-1)))
		}},
		"Keras's Flatten": {2, func(g graph, x string) string {
			records := g.op("Slice", g.castTo(g.op("Shape", x), onnx.DataType_INT32), g.sizes(0), g.sizes(1))
			shape := g.Op("Concat", []string{records, g.Constant(onnx.NewTensor([]int32{2}, 1))}, onnx.Int("axis", 0))
			return g.op("Reshape", x, g.castTo(shape, onnx.DataType_INT64))
		}},
		"Keras's Cropping": {1, func(g graph, x string) string {
			return g.op("Slice", x, g.sizes(0, 1), g.sizes(math.MaxInt32, math.MaxInt32))
		}},
		"expand, older exporter": {2, func(g graph, x string) string {
			shape := g.Op("Concat", []string{g.op("Slice", g.op("Shape", x), g.sizes(0), g.sizes(1)), g.sizes(-1)}, onnx.Int("axis", 0))
			return g.op("Mul", x, g.op("Expand", g.list(2, -1), g.op("Where", g.op("Equal", shape, g.sizes(-1, -1)), g.sizes(1, 1), shape)))
		}},
		"flip": {2, func(g graph, x string) string {
			return g.op("Slice", x, g.sizes(9), g.sizes(-9), g.sizes(1), g.sizes(-1))
		}},
		"repeat": {6, func(g graph, x string) string { return g.op("Tile", x, g.sizes(1, 3)) }},
		"expand": {6, func(g graph, x string) string {
			return g.op("Expand", g.op("Reshape", x, g.sizes(-1, 2, 1)), g.sizes(3))
		}},
		"abs":   {2, func(g graph, x string) string { return g.op("Abs", x) }},
		"PReLU": {2, func(g graph, x string) string { return g.op("PRelu", g.op("Sub", x, g.list(1)), g.list(0.25, 0.5)) }},
	} {
		checkEveryRecord(t, name, func(g graph) string { return g.weighed(c.layer(g, g.imputed(g.x, 1, 2)), c.values) })
	}
}
