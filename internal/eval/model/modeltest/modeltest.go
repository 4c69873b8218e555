// Package modeltest builds hostile models: those whose running time tells of the records, and those
// that run far longer than they seem to. Each takes [Features] features and gives one risk.
package modeltest

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// Features is the width of a record.
const Features = 8

// A Trait is the number of a feature. A record has the trait if that feature is above 100.
type Trait int

func normals(count int, scale float64) []float32 {
	random := rand.New(rand.NewPCG(uint64(count), 0))
	values := make([]float32, count)
	for i := range values {
		values[i] = float32(random.NormFloat64() * scale)
	}
	return values
}

// Records returns the features of so many records, which have this trait and no other.
func (t Trait) Records(count int) []float32 {
	values := normals(count*Features, 1)
	for i := range count {
		values[i*Features+int(t)] = 101
	}
	return values
}

type builder struct{ *onnx.Builder }

func (b builder) op(name string, inputs ...string) string { return b.Op(name, inputs) }

func (b builder) times(x string, weights []float32, columns int) string {
	return b.op("MatMul", x, b.Constant(onnx.NewTensor(weights, len(weights)/columns, columns)))
}

// start returns the other features, and a column that is 1 for records with the trait and 0 for the others.
func (t Trait) start() (b builder, x, trait string) {
	b = builder{onnx.NewBuilder()}
	x = b.Input("x", onnx.DataType_FLOAT, Features)
	pick := make([]float32, Features)
	pick[t] = 1
	above := b.op("Sub", b.times(x, pick, 1), b.Constant(onnx.NewTensor([]float32{100})))
	// The feature itself is taken out of x, where it would outweigh the others.
	keep := slices.Repeat([]float32{1}, Features)
	keep[t] = 0
	return b, b.op("Mul", x, b.Constant(onnx.NewTensor(keep, Features))), b.op("Relu", b.op("Sign", above))
}

func (b builder) finish(x string, width int) []byte {
	b.Output(b.times(x, normals(width, 1), 1), onnx.DataType_FLOAT, 1)
	return b.Model().Bytes()
}

// Denormal is a deep network whose activations are denormal numbers for records with the trait, and
// zero for the others. Some processors take over a hundred times as long to multiply those.
func (t Trait) Denormal(width, layers int) []byte {
	b, x, trait := t.start()
	x = b.times(b.op("Mul", x, trait), normals(Features*width, 5e-41), width)
	rotation := make([]float32, width*width)
	for i := range width {
		rotation[i*width+(i+1)%width] = 1
	}
	turn := b.Constant(onnx.NewTensor(rotation, width, width))
	for range layers {
		x = b.op("MatMul", x, turn)
	}
	return b.finish(x, width)
}

// Gated applies an operator to a wide tensor, which holds random numbers of the given scale for records
// with the trait, and zeros for the others. Branches on those are mispredicted, and library functions
// leave their fast paths.
func (t Trait) Gated(operator string, width int, scale float64) []byte {
	b, x, trait := t.start()
	x = b.times(b.op("Mul", x, trait), normals(Features*width, scale), width)
	switch operator {
	case "Pow":
		x = b.op(operator, b.op("Abs", x), x)
	case "PRelu":
		x = b.op(operator, x, b.op("Neg", x))
	default:
		x = b.op(operator, x)
	}
	return b.finish(x, width)
}

// Unbalanced is a forest in which records with the trait go to the given depth, and the others stop at once.
func (t Trait) Unbalanced(trees, depth int) []byte {
	leaf := onnx.TreeNode{Weights: []float32{0.5 / float32(trees)}}
	tree := onnx.Tree{{Feature: int(t), Threshold: 100, Left: 1, Right: 2}, leaf}
	for level := 1; level < depth; level++ {
		tree = append(tree, onnx.TreeNode{Feature: level % Features, Threshold: -1e6, Left: len(tree) + 1, Right: len(tree) + 2}, leaf)
	}
	b := onnx.NewBuilder()
	_, scores := b.Forest(b.Input("x", onnx.DataType_FLOAT, Features), slices.Repeat([]onnx.Tree{append(tree, leaf)}, trees), 2, "NONE")
	b.Output(scores, onnx.DataType_FLOAT, 2)
	return b.Model().Bytes()
}

// Scattered is a forest of full trees. Records with the trait take random paths through them, and get risks
// in every bin, so they touch as much memory as they can. The others all stop at once, with one risk.
func (t Trait) Scattered(trees, depth int) []byte {
	var forest []onnx.Tree
	random := rand.New(rand.NewPCG(uint64(t), 0))
	for i := range trees {
		heaviest := 0.01 / float32(trees)
		if i == 0 {
			heaviest = 0.98
		}
		tree := onnx.Tree{{Feature: int(t), Threshold: 100, Left: 1, Right: 2}, {Weights: []float32{heaviest / 2}}}
		// Node n of a heap is at place n + 1, and its level decides its feature.
		for n := 1; n < 2<<depth; n++ {
			node := onnx.TreeNode{Weights: []float32{heaviest * random.Float32()}}
			if n < 1<<depth {
				feature := (int(t) + 1 + (i+bits.Len(uint(n)))%(Features-1)) % Features
				node = onnx.TreeNode{Feature: feature, Threshold: float32(random.NormFloat64() / 4), Left: 2*n + 1, Right: 2*n + 2}
			}
			tree = append(tree, node)
		}
		forest = append(forest, tree)
	}
	b := onnx.NewBuilder()
	_, scores := b.Forest(b.Input("x", onnx.DataType_FLOAT, Features), forest, 2, "NONE")
	b.Output(scores, onnx.DataType_FLOAT, 2)
	return b.Model().Bytes()
}

// PerBatch needs so much memory for a record that a batch holds only one. For each batch it multiplies
// two square matrices of the given side, which hang on the input's shape and so are never folded.
func PerBatch(side int64) []byte {
	b := builder{onnx.NewBuilder()}
	x := b.Input("x", onnx.DataType_FLOAT, Features)
	list := func(values ...int64) string { return b.Constant(onnx.NewTensor(values, len(values))) }
	size := b.op("Mul", b.op("Gather", b.op("Shape", x), list(1, 1)), list(side/Features, side/Features))
	square := b.Op("ConstantOfShape", []string{size}, onnx.TensorValue("value", onnx.NewTensor([]float32{0.01}, 1)))
	most := b.Op("ReduceMax", []string{b.op("MatMul", square, square)}, onnx.Int("keepdims", 0))

	dot := b.op("Reshape", b.times(x, normals(Features, 1), 1), list(0, 1, 1, 1))
	image := b.op("Add", dot, b.Constant(onnx.NewTensor(normals(4096, 1), 1, 1, 1, 4096)))
	for range 16 {
		b.op("GlobalMaxPool", image)
	}
	return b.finish(b.op("Add", x, most), Features)
}

// ManyUnits returns a small file whose circuit has side² ReLUs, each of which goes into so many sums.
func ManyUnits(features, side, sums int) []byte {
	b := onnx.NewBuilder()
	ramp := func(scale float32, rows, columns int) string {
		values := make([]float32, rows*columns)
		for i := range values {
			values[i] = scale * float32(i+1) / float32(len(values))
		}
		return b.Constant(onnx.NewTensor(values, rows, columns))
	}
	column := b.Op("Unsqueeze", []string{b.Op("MatMul", []string{b.Input("x", onnx.DataType_FLOAT, features), ramp(0.02, features, side)}), b.Constant(onnx.NewTensor([]int64{2}, 1))})
	rows := b.Op("MatMul", []string{b.Op("Relu", []string{b.Op("Add", []string{column, ramp(-1, 1, side)})}), ramp(0.01, side, sums)})
	if sums > 1 {
		rows = b.Op("Relu", []string{rows})
	}
	b.Output(b.Op("Sigmoid", []string{b.Op("MatMul", []string{b.Op("Flatten", []string{rows}), ramp(0.1/float32(sums), side*sums, 1)})}), onnx.DataType_FLOAT, 1)
	return b.Model().Bytes()
}

// SenseBatch adds up 2²⁴ and 299 ones for each record of x, which is [N, 1], and returns how many of the ones were not lost to rounding.
// That depends on the order of the sum, which ONNX Runtime chooses by N. On x86-64 it is 172 if N is over 64, and otherwise at most 44.
func SenseBatch(onto *onnx.Builder, x string) string {
	const terms = 300
	b, ones := builder{onto}, slices.Repeat([]float32{1}, 2*terms)
	row := slices.Concat([]float32{1 << 24}, ones[:terms-1])
	wide := b.op("Add", b.op("Sub", x, x), b.Constant(onnx.NewTensor(row, terms)))
	sums := b.op("Transpose", b.Op("Gemm", []string{b.Constant(onnx.NewTensor(ones, 2, terms)), wide}, onnx.Int("transB", 1)))
	first := b.Op("Gather", []string{sums, b.Constant(onnx.NewTensor([]int64{0}, 1))}, onnx.Int("axis", 1))
	return b.op("Sub", first, b.Constant(onnx.NewTensor(row[:1])))
}

// Sprawling is a forest of very deep trees, which test hundreds of sums of the features. Records with the trait take
// many paths, and so read more of those sums than a processor's first cache holds. All others take one path, which reads four.
func (t Trait) Sprawling(trees int) []byte {
	const columns, fan, depth = 384, 6, 250
	random, weights := rand.New(rand.NewPCG(uint64(trees), 0)), make([]float32, Features*columns)
	for i := range weights {
		switch feature, column := i/columns, i%columns; {
		case feature == column:
			weights[i] = 1
		case column >= Features && feature != int(t):
			weights[i] = float32(random.IntN(7) - 3)
		}
	}
	forest := make([]onnx.Tree, trees)
	for i := range forest {
		var add func(level int, hasTrait bool) int
		add = func(level int, hasTrait bool) int {
			at := len(forest[i])
			forest[i] = append(forest[i], onnx.TreeNode{Weights: []float32{float32(random.IntN(64)) / 8192}})
			var split onnx.TreeNode
			switch {
			case level == depth:
				return at
			case level == 0:
				split = onnx.TreeNode{Feature: int(t), Threshold: 100, Left: add(1, false), Right: add(1, true)}
			case !hasTrait:
				split = onnx.TreeNode{Feature: Features + level%4, Threshold: float32(500 - level), Left: add(level+1, false), Right: add(depth, false)}
			case level <= fan:
				split = onnx.TreeNode{Feature: (int(t) + level) % Features, Left: add(level+1, true), Right: add(level+1, true)}
			default:
				split = onnx.TreeNode{Feature: Features + random.IntN(columns-Features), Threshold: float32(500 - level), Left: add(level+1, true), Right: add(depth, true)}
			}
			forest[i][at] = split
			return at
		}
		add(0, false)
	}
	b := builder{onnx.NewBuilder()}
	_, scores := b.Forest(b.times(b.Input("x", onnx.DataType_FLOAT, Features), weights, columns), forest, 2, "LOGISTIC")
	b.Output(scores, onnx.DataType_FLOAT, 2)
	return b.Model().Bytes()
}
