package model

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

var (
	table  = Task{Shape: []int{4}, Heads: Classifier(2)}
	images = Task{Shape: []int{1, 28, 28}, Heads: Classifier(10)}
)

// A sketch is a builder with its input, and shorthand for the tests' graphs.
type sketch struct {
	*onnx.Builder
	x string
}

func draw(task Task, steps func(s sketch)) *onnx.Model {
	b := onnx.NewBuilder()
	steps(sketch{b, b.Input("x", f32, task.Shape...)})
	return b.Model()
}

func in(names ...string) []string { return names }

func (s sketch) op(op string, inputs ...string) string { return s.Op(op, inputs) }

// out declares outputs. Admission does not go by their declared types.
func (s sketch) out(names ...string) {
	for _, name := range names {
		s.Output(name, f32)
	}
}

func (s sketch) zeros(dims ...int) string {
	count := 1
	for _, size := range dims {
		count *= size
	}
	return s.Constant(onnx.NewTensor(make([]float32, count), dims...))
}

func (s sketch) list(values ...int64) string {
	return s.Constant(onnx.NewTensor(values, len(values)))
}

func (s sketch) dense(x string, from, to int) string {
	return s.op("Gemm", x, s.zeros(from, to), s.zeros(to))
}

// head ends a graph on the table task, given a value of the input's shape.
func (s sketch) head(x string) { s.out(s.dense(x, 4, 2)) }

// size is x.size(axis), as PyTorch exports it, in a list of one.
func (s sketch) size(x string, axis int64) string {
	index := s.Op("Constant", nil, onnx.TensorValue("value", onnx.NewTensor([]int64{axis})))
	return s.op("Unsqueeze", s.op("Gather", s.op("Shape", x), index), s.list(0))
}

func (s sketch) join(axis int64, inputs ...string) string {
	return s.Op("Concat", inputs, onnx.Int("axis", axis))
}

func (s sketch) zipMap(scores string, labels ...int64) string {
	return s.Op("ai.onnx.ml.ZipMap", in(scores), onnx.Ints("classlabels_int64s", labels...))
}

// set replaces or adds an attribute of the graph's first node.
func (s sketch) set(a *onnx.Attribute) {
	n := s.Model().Graph.Node[0]
	n.Attribute = append(slices.DeleteFunc(n.Attribute, func(old *onnx.Attribute) bool { return old.Name == a.Name }), a)
}

func (s sketch) opset(version int64) { s.Model().OpsetImport[0].Version = version }

func linear(s sketch) { s.head(s.x) }

// logisticRegression has the form that skl2onnx gives a scaled one by default.
func logisticRegression(s sketch) {
	scaled := s.Op("ai.onnx.ml.Scaler", in(s.x), onnx.Floats("offset", 0, 0, 0, 0), onnx.Floats("scale", 1, 1, 1, 1))
	out := s.Ops("ai.onnx.ml.LinearClassifier", in(scaled), 2,
		onnx.Ints("classlabels_ints", 0, 1), onnx.Floats("coefficients", make([]float32, 8)...),
		onnx.Floats("intercepts", 0, 0), onnx.Int("multi_class", 0), onnx.String("post_transform", "LOGISTIC"))
	s.out(s.Op("Cast", in(out[0]), onnx.Int("to", int64(i64))), s.zipMap(out[1], 0, 1))
}

// perceptron has skl2onnx's form, in which the batch axis moves for a while.
func perceptron(s sketch) {
	hidden := s.op("Relu", s.dense(s.op("Relu", s.dense(s.x, 4, 256)), 256, 256))
	risk := s.op("Sigmoid", s.op("MatMul", hidden, s.zeros(256, 1)))
	scores := s.join(1, s.op("Sub", s.zeros(), risk), risk)
	best := s.Op("ArgMax", in(scores), onnx.Int("axis", 1))
	label := s.op("ai.onnx.ml.ArrayFeatureExtractor", s.Constant(onnx.NewTensor([]int32{0, 1}, 2)), best)
	s.out(s.op("Reshape", label, s.list(-1)), s.zipMap(scores, 0, 1))
}

// convolutional has PyTorch's form, with x.view(x.size(0), c*h*w).
func convolutional(s sketch) {
	block := func(x string, from, to int, pool string) string {
		x = s.Op("Conv", in(x, s.zeros(to, from, 3, 3), s.zeros(to)), onnx.Ints("pads", 1, 1, 1, 1))
		x = s.op("Relu", s.op("BatchNormalization", x, s.zeros(to), s.zeros(to), s.zeros(to), s.zeros(to)))
		return s.Op(pool, in(x), onnx.Ints("kernel_shape", 2, 2), onnx.Ints("strides", 2, 2))
	}
	x := block(block(s.x, 1, 8, "MaxPool"), 8, 16, "AveragePool")
	width := s.op("Mul", s.op("Mul", s.size(x, 1), s.size(x, 2)), s.size(x, 3))
	x = s.op("Reshape", x, s.join(0, s.size(x, 0), width))
	s.out(s.op("LogSoftmax", s.dense(x, 16*7*7, 10)))
}

func fullTree(depth int, weights ...float32) onnx.Tree {
	tree := make(onnx.Tree, 2<<depth-1)
	for i := range tree {
		tree[i] = onnx.TreeNode{Left: 2*i + 1, Right: 2*i + 2}
		if 2*i+1 >= len(tree) {
			tree[i] = onnx.TreeNode{Weights: weights}
		}
	}
	return tree
}

// vine is a tree in which every left child is a leaf.
func vine(depth int) onnx.Tree {
	leaf := onnx.TreeNode{Weights: []float32{1}}
	var tree onnx.Tree
	for i := range depth {
		tree = append(tree, onnx.TreeNode{Left: 2*i + 1, Right: 2*i + 2}, leaf)
	}
	return append(tree, leaf)
}

func forest(count int, tree onnx.Tree) func(sketch) {
	return func(s sketch) { s.out(s.Forest(s.x, slices.Repeat([]onnx.Tree{tree}, count), 2, "NONE")) }
}

// stump is one branch and two leaves, with some attributes replaced.
func stump(changes ...*onnx.Attribute) func(sketch) {
	return func(s sketch) {
		forest(1, vine(1))(s)
		for _, a := range changes {
			s.set(a)
		}
	}
}

// twoTests is two branches in a row that share their true child.
func twoTests(mode string) func(sketch) {
	return func(s sketch) {
		leaf := onnx.TreeNode{Weights: []float32{1}}
		forest(1, onnx.Tree{{Left: 2, Right: 1}, {Left: 2, Right: 3}, leaf, leaf})(s)
		s.set(onnx.Strings("nodes_modes", mode, mode, "LEAF", "LEAF"))
	}
}
