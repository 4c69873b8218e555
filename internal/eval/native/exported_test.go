package native

import (
	_ "embed"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/sklearntest"
)

func admit(file []byte, features, classes int) *model.Model {
	return must(model.Admit(file, model.Task{Shape: []int{features}, Heads: model.Classifier(classes)}))
}

// check requires a model to be declined for a reason, or if that is empty to give the runtime's results.
func check(t *testing.T, m *model.Model, values []float32, reason string) {
	t.Helper()
	p, err := Compile(m)
	if err == nil {
		err = compare(t, m, p, values)
	}
	if (err == nil) != (reason == "") || (err != nil && !strings.Contains(err.Error(), reason)) {
		t.Errorf("got %v, want %q", err, reason)
	}
}

//go:embed testdata/exports.py
var exportsScript []byte

func TestExportedModels(t *testing.T) {
	var exported []struct {
		Name, Path, Declined string
		Features, Classes    int
	}
	sklearntest.Python(t, exportsScript, &exported, t.TempDir())
	if len(exported) == 0 {
		t.Fatal("nothing was exported")
	}
	for _, e := range exported {
		t.Run(e.Name, func(t *testing.T) {
			check(t, admit(must(os.ReadFile(e.Path)), e.Features, e.Classes), untidy((2*model.MaxBatch+3)*e.Features), e.Declined)
		})
	}
}

// untidy returns features of which some are small whole numbers and some are missing.
func untidy(count int) []float32 {
	values := newGraph(0, 1).normals(count, 1)
	for i := range values {
		switch {
		case i%101 == 0:
			values[i] = float32(math.NaN())
		case i%7 < 2:
			values[i] = float32(int(values[i]*values[i]*4) % 12)
		}
	}
	return values
}

// fullTrees returns random trees whose leaves are all at the given depth.
func fullTrees(seed uint64, count, depth, features, classes int) []onnx.Tree {
	random := rand.New(rand.NewPCG(seed, 0))
	if classes == 2 {
		classes = 1
	}
	trees := make([]onnx.Tree, count)
	for t := range trees {
		trees[t] = make(onnx.Tree, 2<<depth-1)
		for i := range trees[t] {
			node := &trees[t][i]
			if i < 1<<depth-1 {
				*node = onnx.TreeNode{Feature: random.IntN(features), Threshold: float32(random.NormFloat64() / 8), Left: 2*i + 1, Right: 2*i + 2}
				continue
			}
			for range classes {
				node.Weights = append(node.Weights, random.Float32()/float32(count))
			}
		}
	}
	return trees
}

func forestOf(trees []onnx.Tree, features, classes int) []byte {
	b := onnx.NewBuilder()
	label, scores := b.Forest(b.Input("x", onnx.DataType_FLOAT, features), trees, classes, "NONE")
	b.Output(label, onnx.DataType_INT64)
	b.Output(scores, onnx.DataType_FLOAT, classes)
	return b.Model().Bytes()
}

func TestWhatSurroundsAForest(t *testing.T) {
	type build = func(b *onnx.Builder, x string, forest func(string) string) string
	op := func(b *onnx.Builder, name string, inputs ...string) string { return b.Op(name, inputs) }
	for name, c := range map[string]struct {
		input  onnx.DataType
		graph  build
		reason string // for declining
	}{
		"nodes before and after": {onnx.DataType_FLOAT, func(b *onnx.Builder, x string, forest func(string) string) string {
			w := b.Constant(onnx.NewTensor(untidy(5)[1:], 2, 2))
			return op(b, "MatMul", forest(op(b, "Tanh", op(b, "MatMul", x, w))), w)
		}, ""},
		"doubles that are cast": {onnx.DataType_DOUBLE, func(b *onnx.Builder, x string, forest func(string) string) string {
			return forest(b.Op("Cast", []string{x}, onnx.Int("to", int64(onnx.DataType_FLOAT))))
		}, ""},
		"doubles": {onnx.DataType_DOUBLE, func(_ *onnx.Builder, x string, forest func(string) string) string { return forest(x) }, "other than FLOAT"},
		"doubles from a node": {onnx.DataType_DOUBLE, func(b *onnx.Builder, x string, forest func(string) string) string {
			return forest(op(b, "Neg", x))
		}, "not an ordinary one"},
		"a way around": {onnx.DataType_FLOAT, func(b *onnx.Builder, x string, forest func(string) string) string {
			return op(b, "Add", forest(x), x)
		}, ""},
		"two forests": {onnx.DataType_FLOAT, func(_ *onnx.Builder, x string, forest func(string) string) string { return forest(forest(x)) }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			b := onnx.NewBuilder()
			b.Output(c.graph(b, b.Input("x", c.input, 2), func(x string) string {
				_, scores := b.Forest(x, fullTrees(0, 5, 4, 2, 2), 2, "NONE")
				return scores
			}), onnx.DataType_FLOAT, 2)
			check(t, admit(b.Model().Bytes(), 2, 2), untidy((model.MaxBatch+1)*2), c.reason)
		})
	}
}

// A small file must not make the hospital's own process hold much.
func TestWhatWouldTakeMuchMemoryIsDeclined(t *testing.T) {
	for reason, grow := range map[string]func(g *graph){
		"too many numbers": func(g *graph) {
			g.then("Gemm", g.weights(2, 2*maxColumns))
			g.width = 2 * maxColumns
		},
		"too much memory": func(g *graph) {
			const width = 256
			g.then("Gemm", g.weights(2, width))
			g.width = width
			for shared, i := g.weights(width, width), 0; i <= (8<<20)/width/width; i++ {
				g.then("Gemm", shared)
			}
		},
	} {
		g := newGraph(0, 2)
		grow(g)
		g.then("Gemm", g.weights(g.width, 2))
		g.Output(g.x, onnx.DataType_FLOAT, 2)
		check(t, must(model.Admit(g.Model().Bytes(), model.Task{Shape: []int{2}, Heads: model.Classifier(2), MaxCost: math.MaxInt32})), nil, reason)
	}
}

func TestOnlyTreesBeyondTheCacheAreUneven(t *testing.T) {
	for depth, want := range map[int]bool{6: false, 11: true} {
		if p := must(Compile(admit(forestOf(fullTrees(0, 2, depth, 32, 2), 32, 2), 32, 2))); p.Uneven != want {
			t.Errorf("trees of depth %d are uneven: %t", depth, p.Uneven)
		}
	}
}

func networkOf(features int, units ...int) []byte {
	g := newGraph(0, features)
	for i, width := range units {
		if i > 0 {
			g.then("Relu")
		}
		g.then("Gemm", g.weights(g.width, width), g.weights(width))
		g.width = width
	}
	g.then("Softmax")
	g.Output(g.x, onnx.DataType_FLOAT, g.width)
	return g.Model().Bytes()
}

func BenchmarkModels(b *testing.B) {
	const features, records = 32, 32 * model.MaxBatch
	values := newGraph(0, 1).normals(records*features, 0.25)
	for _, c := range []struct {
		name    string
		file    []byte
		classes int
	}{
		{"linear-10", networkOf(features, 10), 10},
		{"64-10", networkOf(features, 64, 10), 10},
		{"256-256-2", networkOf(features, 256, 256, 2), 2},
		{"100x6-10", forestOf(fullTrees(0, 100, 6, features, 10), features, 10), 10},
		{"100x6-2", forestOf(fullTrees(0, 100, 6, features, 2), features, 2), 2},
		{"600x5-27", forestOf(fullTrees(0, 600, 5, features, 27), features, 27), 27},
		{"20x12-2", forestOf(fullTrees(0, 20, 12, features, 2), features, 2), 2},
	} {
		m := admit(c.file, features, c.classes)
		b.Run(c.name+"/load", func(b *testing.B) {
			for b.Loop() {
				must(Compile(admit(c.file, features, c.classes))).Evaluator()
			}
		})
		b.Run(c.name+"/run", func(b *testing.B) {
			e, labels, scores := must(Compile(m)).Evaluator(), make([]int64, records), make([]float64, records*c.classes)
			for b.Loop() {
				e.Run(values, labels, scores)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*records), "ns/record")
			b.ReportMetric(float64(e.Cost), "cost")
			b.ReportMetric(float64(m.Cost), "runtime-cost")
		})
	}
}
