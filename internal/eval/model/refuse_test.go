package model

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/ensemble"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// A flaw is a model for the table task with one thing wrong.
type flaw struct {
	name  string
	want  string // in the error
	steps func(sketch)
}

// edited is the linear model after a change.
func edited(edit func(m *onnx.Model)) func(sketch) {
	return func(s sketch) { linear(s); edit(s.Model()) }
}

func weights(edit func(t *onnx.Tensor)) func(sketch) {
	return edited(func(m *onnx.Model) { edit(m.Graph.Initializer[0]) })
}

func input(elem onnx.DataType, record ...int) func(sketch) {
	return edited(func(m *onnx.Model) { m.Graph.Input[0] = onnx.Batched("x", elem, record...) })
}

// beside is the linear model with more nodes, which count even though unused.
func beside(more func(s sketch)) func(sketch) {
	return func(s sketch) { linear(s); more(s) }
}

// applied is beside for one node that takes the input.
func applied(op string, attributes ...*onnx.Attribute) func(sketch) {
	return beside(func(s sketch) { s.Op(op, in(s.x), attributes...) })
}

func (s sketch) asIntegers(x string) string { return s.Op("Cast", in(x), onnx.Int("to", int64(i64))) }
func (s sketch) asFloats(x string) string   { return s.Op("Cast", in(x), onnx.Int("to", int64(f32))) }
func (s sketch) asImage() string            { return s.op("Reshape", s.x, s.list(0, 1, 2, 2)) }

var flaws = slices.Concat(fileFlaws, interfaceFlaws, nodeFlaws, failingFlaws, treeFlaws, costFlaws)

var fileFlaws = []flaw{
	{"no graph", "not an ONNX model", edited(func(m *onnx.Model) { m.Graph = nil })},
	{"new IR", "IR version 14", edited(func(m *onnx.Model) { m.IrVersion = 14 })},
	{"old opset", "opset 8", beside(func(s sketch) { s.opset(8) })},
	{"new opset", "opset 27", beside(func(s sketch) { s.opset(27) })},
	{"no opset", "imports no opset", edited(func(m *onnx.Model) { m.OpsetImport = nil })},
	{"two opsets", "keep one", edited(func(m *onnx.Model) { m.OpsetImport[1] = &onnx.Opset{Domain: "ai.onnx", Version: 12} })},
	{"function", "functions", edited(func(m *onnx.Model) { m.Functions = [][]byte{nil} })},
	{"sparse", "sparse", edited(func(m *onnx.Model) { m.Graph.SparseInitializer = [][]byte{nil} })},
	{"external location", "external data", weights(func(t *onnx.Tensor) { t.DataLocation = 1 })},
	{"external entry", "external data", weights(func(t *onnx.Tensor) { t.ExternalData = [][]byte{nil} })},
	{"external constant", "external data", beside(func(s sketch) {
		s.Op("Constant", nil, onnx.TensorValue("value", &onnx.Tensor{DataType: f32, DataLocation: 1}))
	})},
	{"short data", "does not fit", weights(func(t *onnx.Tensor) { t.FloatData = t.FloatData[1:] })},
	{"short raw data", "does not fit", weights(func(t *onnx.Tensor) { t.FloatData, t.RawData = nil, make([]byte, 31) })},
	{"data twice", "does not fit", weights(func(t *onnx.Tensor) { t.RawData = make([]byte, 32) })},
	{"data of another type", "does not fit", weights(func(t *onnx.Tensor) { t.DataType = i64 })},
	{"negative size", "is empty", weights(func(t *onnx.Tensor) { t.Dims = []int64{-1, 8} })},
	{"sizes that overflow", "too large", weights(func(t *onnx.Tensor) { t.Dims = []int64{1<<61 + 1, 8} })},
	{"empty tensor", "is empty", weights(func(t *onnx.Tensor) { t.Dims, t.FloatData = []int64{0, 2}, nil })},
	{"half precision", "FLOAT16", weights(func(t *onnx.Tensor) { t.DataType = onnx.DataType_FLOAT16 })},
	{"third truth value", "truth value", beside(func(s sketch) { s.Constant(&onnx.Tensor{DataType: boolean, RawData: []byte{2}}) })},
	{"name twice", "already taken", beside(func(s sketch) { s.Constant(named("a")); s.Constant(named("a")) })},
	{"zero byte in a name", "malformed", beside(func(s sketch) { s.Constant(named("x\x00")) })},
	{"cycle", "earlier node", edited(func(m *onnx.Model) { m.Graph.Node[0].Input[0] = m.Graph.Node[0].Output[0] })},
}

var interfaceFlaws = []flaw{
	{"no input", "0 inputs", edited(func(m *onnx.Model) { m.Graph.Input = nil })},
	{"two inputs", "2 inputs", beside(func(s sketch) { s.Input("y", f32, 4) })},
	{"integer input", "FLOAT or DOUBLE", input(i64, 4)},
	{"wrong features", "has size 5", input(f32, 5)},
	{"wrong rank", "has 3 axes", input(f32, 4, 1)},
	{"fixed batch", "dynamic first axis", edited(func(m *onnx.Model) {
		m.Graph.Input[0].Type.TensorType.Shape.Dim[0].Value = &onnx.Dimension_DimValue{DimValue: 2}
	})},
	{"no output", "no outputs", func(sketch) {}},
	{"unmade output", "no node makes", func(s sketch) { s.out("y") }},
	{"wrong classes", "shape [1, 3]", func(s sketch) { s.Output(s.dense(s.x, 4, 3), f32, 2) }},
	{"two labels for a record", "INT64 and shape [1, 2]", func(s sketch) { s.out(s.asIntegers(s.dense(s.x, 4, 2))) }},
	{"two sets of scores", "second of its kind", beside(linear)},
	{"classes from one", "integers 0, 1", func(s sketch) { s.out(s.zipMap(s.dense(s.x, 4, 2), 1, 2)) }},
	{"classes swapped", "integers 0, 1", stump(onnx.Ints("classlabels_int64s", 1, 0))},
	{"use of a ZipMap", "put ZipMap last", func(s sketch) { s.out(s.op("Identity", s.zipMap(s.dense(s.x, 4, 2), 0, 1))) }},
}

var nodeFlaws = []flaw{
	{"unknown operator", "not allowed", applied("Det")},
	{"other domain", "com.microsoft", applied("com.microsoft.Relu")},
	{"loop", "control flow", applied("Loop")},
	{"choice", "control flow", applied("If")},
	{"noise", "random", applied("RandomNormalLike")},
	{"batch norm in training", "training mode", beside(func(s sketch) {
		p := s.zeros(4)
		s.Op("BatchNormalization", in(s.x, p, p, p, p), onnx.Int("training_mode", 1))
	})},
	{"dropout", "random", beside(func(s sketch) {
		s.op("Dropout", s.x, "", s.Constant(&onnx.Tensor{DataType: boolean, RawData: []byte{1}}))
	})},
	{"mask", "depend on data", applied("NonZero")},
	{"shape from data", "depend on data", beside(func(s sketch) {
		s.op("ConstantOfShape", s.Op("ArgMax", in(s.x), onnx.Int("axis", 1), onnx.Int("keepdims", 0)))
	})},
	{"subgraph", "not supported", applied("Relu", &onnx.Attribute{Name: "body", Type: onnx.Attribute_GRAPH})},
	{"attribute twice", "repeated", applied("Softmax", onnx.Int("axis", 1), onnx.Int("axis", 0))},
	{"attribute of another type", "must have type INT", applied("Softmax", onnx.Float("axis", 1))},
	{"attribute of another opset", "not supported at opset 17", applied("ReduceSum", onnx.Ints("axes", 1))},
	{"missing attribute", `"axis" is missing`, applied("Concat")},
	{"operator of a later opset", "opset 20", applied("Gelu")},
	{"no such axis", "no axis 2", applied("Softmax", onnx.Int("axis", 2))},
	{"too few inputs", "1 inputs", applied("Add")},
	{"too many outputs", "2 outputs", beside(func(s sketch) { s.Ops("Relu", in(s.x), 2) })},
	{"cast to text", "casts to STRING", applied("Cast", onnx.Int("to", int64(onnx.DataType_STRING)))},
	{"mixed types", "one type", beside(func(s sketch) { s.op("Add", s.x, s.list(1)) })},
	{"no kernel for the type", "type is INT64", beside(func(s sketch) { s.op("Sigmoid", s.asIntegers(s.x)) })},
	{"no broadcast", "do not broadcast", beside(func(s sketch) { s.op("Add", s.x, s.zeros(3)) })},
	{"wrong inner size", "cannot be multiplied", func(s sketch) { s.out(s.dense(s.x, 5, 2)) }},
	{"wrong bias", "bias", func(s sketch) { s.out(s.op("Gemm", s.x, s.zeros(4, 2), s.zeros(3))) }},
	{"wrong scaler", "3 numbers for 4 features", applied("ai.onnx.ml.Scaler", onnx.Floats("offset", 0, 0, 0), onnx.Floats("scale", 1, 1, 1))},
	{"wrong coefficients", "1 coefficients", applied("ai.onnx.ml.LinearRegressor", onnx.Int("targets", 1), onnx.Floats("coefficients", 1))},
	{"wrong channels", "do not fit", beside(func(s sketch) { s.op("Conv", s.asImage(), s.zeros(1, 2, 1, 1)) })},
	{"large kernel", "larger than", beside(func(s sketch) { s.op("Conv", s.asImage(), s.zeros(1, 1, 3, 3)) })},
	{"zero stride", "out of range", beside(func(s sketch) {
		s.Op("MaxPool", in(s.asImage()), onnx.Ints("kernel_shape", 1, 1), onnx.Ints("strides", 0, 1))
	})},
	{"slice that stands still", "step", beside(func(s sketch) { s.op("Slice", s.x, s.list(3), s.list(0), s.list(1), s.list(0)) })},
	{"padded with a record", "one number", beside(func(s sketch) { s.op("Pad", s.x, s.list(0, 1, 0, 0), s.x) })},
	{"reflected too far", "reflects more", beside(func(s sketch) { s.Op("Pad", in(s.x, s.list(0, 4, 0, 0)), onnx.String("mode", "reflect")) })},
	{"cropped by Pad", "Slice to crop", beside(func(s sketch) { s.op("Pad", s.x, s.list(0, -1, 0, 0)) })},
	{"repeated axis", "perm", applied("Transpose", onnx.Ints("perm", 0, 0))},
}

var failingFlaws = []flaw{
	// With these, one record could make the runtime fail, and so end early.
	{"index too large", "outside an axis of size 4", beside(func(s sketch) { s.Op("Gather", in(s.x, s.list(4)), onnx.Int("axis", 1)) })},
	{"length from data", "sequence_lens", beside(func(s sketch) {
		length := s.Op("Cast", in(s.Op("ReduceMax", in(s.x), onnx.Ints("axes", 1), onnx.Int("keepdims", 0))), onnx.Int("to", int64(i32)))
		s.Op("RNN", in(s.op("Reshape", s.x, s.list(4, 1, 1)), s.zeros(1, 1, 1), s.zeros(1, 1, 1), "", length), onnx.Int("hidden_size", 1))
	})},
	{"range from data", "depend on data", beside(func(s sketch) {
		s.op("Range", s.zeros(), s.Op("ReduceMax", in(s.x), onnx.Int("keepdims", 0)), s.zeros())
	})},
	{"scales from data", "depend on data", beside(func(s sketch) { s.op("Resize", s.asImage(), "", s.op("Reshape", s.x, s.list(4))) })},
	{"integer division by data", "divides", beside(func(s sketch) { s.op("Div", s.list(1), s.asIntegers(s.x)) })},
	{"integer division by zero", "divides", beside(func(s sketch) { s.op("Div", s.list(1), s.list(0)) })},
	{"bounds out of order", "would not load", beside(func(s sketch) { s.opset(10); s.Op("Clip", in(s.x), onnx.Float("min", 1), onnx.Float("max", -1)) })},
	{"many categories", "group the rare ones", beside(func(s sketch) {
		categories := onnx.Ints("cats_int64s")
		for i := range int64(maxKeys + 1) {
			categories.Ints = append(categories.Ints, i)
		}
		s.Op("ai.onnx.ml.OneHotEncoder", in(s.x), categories)
	})},
	{"unknown category", "ignore unknown", applied("ai.onnx.ml.OneHotEncoder", onnx.Ints("cats_int64s", 0, 1), onnx.Int("zeros", 0))},
	// With these, the runtime leaves a score as an earlier batch wrote it.
	{"leaves of different classes", "lacks a weight", stump(onnx.Ints("class_ids", 0, 1), onnx.Floats("base_values", 0))},
	{"probit", "post_transform", stump(onnx.String("post_transform", "PROBIT"))},
}

var treeFlaws = []flaw{
	{"branch to the root", "cycles", stump(onnx.Ints("nodes_falsenodeids", 0, 0, 0))},
	{"shared branch", "reached twice", twoTests("BRANCH_LEQ")},
	{"branch to nowhere", "does not exist", stump(onnx.Ints("nodes_truenodeids", 3, 0, 0))},
	{"stray node", "cannot be reached", forest(1, append(vine(1), onnx.TreeNode{Left: 3, Right: 3}))},
	{"node twice", "each once", stump(onnx.Ints("nodes_nodeids", 0, 1, 1))},
	{"trees interleaved", "one after another", stump(onnx.Ints("nodes_treeids", 0, 1, 0))},
	{"feature past the end", "feature 4", stump(onnx.Ints("nodes_featureids", 4, 0, 0))},
	{"negative feature", "feature -1", stump(onnx.Ints("nodes_featureids", -1, 0, 0))},
	{"unknown mode", "unknown mode", stump(onnx.Strings("nodes_modes", "BRANCH_MEMBER", "LEAF", "LEAF"))},
	{"short list of nodes", "different lengths", stump(onnx.Floats("nodes_values", 0))},
	{"short list of weights", "different lengths", stump(onnx.Floats("class_weights", 0))},
	{"weight for no class", "weight 1", stump(onnx.Ints("class_ids", 0, 2))},
	{"weight for no tree", "weight 1", stump(onnx.Ints("class_treeids", 0, 7))},
	{"weight on a branch", "weight 0", stump(onnx.Ints("class_nodeids", 0, 2))},
	{"leaf with no weight", "lacks a weight", stump(onnx.Ints("class_nodeids", 1, 1))},
	{"wrong base values", "3 base values", stump(onnx.Floats("base_values", 0, 0, 0))},
	{"too deep", "deep", forest(1, vine(ensemble.MaxDepth+1))},
	{"retired opset", "opset 5", func(s sketch) { stump()(s); s.Model().OpsetImport[1].Version = 5 }},
}

// These files are small, and what they ask for is not.
var costFlaws = []flaw{
	{"many deep trees", "too costly", forest(150, vine(200))},
	{"one weight used often", "too costly", beside(func(s sketch) {
		x, w := s.dense(s.x, 4, 96), s.zeros(96, 96)
		for range 800 {
			x = s.op("MatMul", x, w)
		}
	})},
	{"growth by broadcasting", "too costly", beside(func(s sketch) {
		s.op("Add", s.op("Add", s.op("Reshape", s.x, s.list(0, 4, 1, 1)), s.zeros(500, 1)), s.zeros(500))
	})},
	{"work on constants", "too costly", beside(func(s sketch) {
		big := s.op("ConstantOfShape", s.list(2000, 2000))
		s.op("MatMul", big, big)
	})},
	{"large constant", "too much memory", beside(func(s sketch) { s.op("ConstantOfShape", s.list(maxElements)) })},
	{"huge constant", "too large", beside(func(s sketch) { s.op("ConstantOfShape", s.list(1<<32, 1<<32)) })},
	{"many results", "too many small parts", beside(func(s sketch) {
		for range maxResults/maxOperands + 1 {
			s.Ops("Split", in(s.zeros(maxOperands)), maxOperands)
		}
	})},
	{"many nodes", "nodes and the limit", beside(func(s sketch) {
		for range maxNodes {
			s.op("Relu", s.x)
		}
	})},
}

func TestRefuses(t *testing.T) {
	for _, f := range flaws {
		t.Run(f.name, func(t *testing.T) {
			_, err := Admit(draw(table, f.steps).Bytes(), table)
			if err == nil || !strings.Contains(err.Error(), f.want) {
				t.Errorf("got %v, want an error with %q", err, f.want)
			}
		})
	}
}

func TestARefusalListsEveryObstacle(t *testing.T) {
	file := draw(table, func(s sketch) {
		s.head(s.op("NonZero", s.op("Det", s.op("Det", s.x))))
		s.op("Add", s.x, s.zeros(3))
		s.op("ConstantOfShape", s.list(maxElements))
		s.Constant(&onnx.Tensor{DataType: onnx.DataType_FLOAT16})
		s.Model().IrVersion = 14
	}).Bytes()
	_, err := Admit(file, Task{Shape: table.Shape, Heads: table.Heads, MaxBytes: 100})
	for _, want := range []string{"8 obstacles", "IR version 14", "FLOAT16", "too large", `"Det", named ""), and 1 more`, "NonZero", "do not broadcast", "too costly", "too much memory", "Of 1 later"} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}
