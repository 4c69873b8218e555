package native

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	onnxruntime "github.com/yalue/onnxruntime_go"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
)

func TestMain(m *testing.M) {
	if !supported {
		fmt.Println("skipped:", errProcessor)
		return
	}
	os.Exit(m.Run())
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// stock runs a model in the runtime, in one batch and with denormal numbers flushed, as a sandbox would.
func stock(t testing.TB, m *model.Model, values []float32) (labels []int64, scores []float64) {
	if err := ort.Load(); err != nil {
		t.Fatal(err)
	}
	options := must(onnxruntime.NewSessionOptions())
	defer options.Destroy()
	options.SetIntraOpNumThreads(1)
	names := slices.DeleteFunc([]string{m.Outputs.Scores, m.Outputs.Label}, func(name string) bool { return name == "" })
	session := must(onnxruntime.NewDynamicAdvancedSessionWithONNXData(m.Runnable(), []string{m.InputName}, names, options))
	defer session.Destroy()
	shape := onnxruntime.Shape{int64(len(values) / m.Shape[0]), int64(m.Shape[0])}
	var input onnxruntime.Value = must(onnxruntime.NewTensor(shape, values))
	defer input.Destroy()
	if m.InputType == onnx.DataType_DOUBLE {
		input = must(onnxruntime.NewTensor(shape, onnx.NewTensor(values).Numbers()))
		defer input.Destroy()
	}

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer restoreDenormals(flushDenormals())
	outputs := make([]onnxruntime.Value, len(names))
	if err := session.Run([]onnxruntime.Value{input}, outputs); err != nil {
		t.Fatal(err)
	}
	for _, output := range outputs {
		defer output.Destroy()
		switch tensor := output.(type) {
		case *onnxruntime.Tensor[int64]:
			labels = append(labels, tensor.GetData()...)
		case *onnxruntime.Tensor[float64]:
			scores = append(scores, tensor.GetData()...)
		}
	}
	return labels, scores
}

// compare returns an error if a program's outputs differ in any bit from the runtime's, except that all NaNs are alike.
func compare(t testing.TB, m *model.Model, p *Program, values []float32) error {
	wantLabels, wantScores := stock(t, m, values)
	labels, scores := make([]int64, len(wantLabels)), make([]float64, len(wantScores))
	e, width := p.Evaluator(), m.Shape[0]
	e.Run(values[len(values)/width/2*width:], labels, scores) // which must leave no trace
	e.Run(values, labels, scores)
	for i, want := range wantScores {
		if got := scores[i]; math.Float64bits(got) != math.Float64bits(want) && !(math.IsNaN(got) && math.IsNaN(want)) {
			return fmt.Errorf("record %d, score %d: got %v, and the runtime %v", i/m.Outputs.Width, i%m.Outputs.Width, got, want)
		}
	}
	for i, want := range wantLabels {
		if labels[i] != want {
			return fmt.Errorf("record %d: got label %d, and the runtime %d", i, labels[i], want)
		}
	}
	return nil
}

// A graph is a random model in the making. Its latest tensor is x, which has so many elements for each record.
type graph struct {
	*rand.Rand
	*onnx.Builder
	x     string
	width int
}

func newGraph(seed uint64, features int) *graph {
	b := onnx.NewBuilder()
	return &graph{rand.New(rand.NewPCG(seed, 0)), b, b.Input("x", onnx.DataType_FLOAT, features), features}
}

func (g *graph) normals(count int, scale float64) []float32 {
	values := make([]float32, count)
	for i := range values {
		values[i] = float32(g.NormFloat64() * scale)
	}
	return values
}

func (g *graph) weights(rows int, more ...int) string {
	shape := append([]int{rows}, more...)
	count := rows * append(more, 1)[0]
	return g.Constant(onnx.NewTensor(g.normals(count, 2/math.Sqrt(float64(slices.Max(shape)))), shape...))
}

func (g *graph) then(op string, more ...string) { g.x = g.Op(op, append([]string{g.x}, more...)) }

func (g *graph) with(op string, attributes ...*onnx.Attribute) {
	g.x = g.Op(op, []string{g.x}, attributes...)
}

// layer adds a dense layer in one of the forms that exporters write.
func (g *graph) layer(units int) {
	switch g.IntN(4) {
	case 0:
		g.x = g.Op("Gemm", []string{g.x, g.weights(units, g.width), g.weights(units)}, onnx.Int("transB", 1))
	case 1:
		g.then("Gemm", g.weights(g.width, units), g.weights(oneOf(g.Rand, 1, units)))
	case 2:
		g.then("MatMul", g.weights(g.width, units))
		g.then("Add", g.weights(1, units))
	default:
		g.then("MatMul", g.weights(g.width, units))
	}
	g.width = units
}

// grow adds any one thing that the compiler knows.
func (g *graph) grow() {
	perFeature := func() int { return oneOf(g.Rand, 1, g.width) }
	switch before := g.x; g.IntN(12) {
	case 0, 1, 2:
		g.layer(oneOf(g.Rand, 1, 2, 3, 15, 16, 17, 64, 100, 129, 256, 300, 600))
	case 3, 4:
		g.then(oneOf(g.Rand, "Relu", "Sigmoid", "Tanh", "Softmax", "Identity", "Flatten"))
	case 5:
		g.then(oneOf(g.Rand, "Add", "Sub", "Mul", "Div"), g.weights(perFeature()))
	case 6:
		g.grow()
		if width := g.width; g.IntN(2) == 0 {
			g.x = g.Op("Concat", []string{g.x, g.Op("Tanh", []string{g.x})}, onnx.Int("axis", 1))
			g.width = 2 * width
		} else { // admission refuses this unless the widths happen to fit
			g.then(oneOf(g.Rand, "Add", "Sub", "Mul", "Div"), before)
		}
	case 7:
		count := perFeature()
		g.with("ai.onnx.ml.Scaler", onnx.Floats("offset", g.normals(count, 1)...), onnx.Floats("scale", g.normals(count, 1)...))
	case 8:
		g.with("ai.onnx.ml.Imputer", onnx.Floats("imputed_value_floats", g.normals(perFeature(), 1)...), onnx.Float("replaced_value_float", oneOf(g.Rand, nan, 0, 1)))
	case 9:
		g.with("ai.onnx.ml.Normalizer", onnx.String("norm", "L1"))
	case 10:
		g.x = g.Op("Where", []string{g.Op(oneOf(g.Rand, "Equal", "Greater"), []string{g.x, g.Constant(onnx.NewTensor([]float32{1}))}), g.weights(perFeature()), g.x})
	default: // a column as categories, beside the others
		g.x = g.Op("Gather", []string{g.x, g.Constant(onnx.NewTensor([]int64{int64(g.IntN(2*g.width) - g.width)}, 1))}, onnx.Int("axis", 1))
		if g.IntN(2) == 0 {
			g.with("Cast", onnx.Int("to", int64(onnx.DataType_INT64)))
		}
		g.with("ai.onnx.ml.OneHotEncoder", onnx.Ints("cats_int64s", 0, -1, 2))
		g.then("Flatten")
		g.x, g.width = g.Op("Concat", []string{g.x, before}, onnx.Int("axis", -1)), g.width+3
	}
}

// end adds the outputs.
func (g *graph) end(classes int) {
	numbers := make([]int64, classes)
	for i := range numbers {
		numbers[i] = int64(i)
	}
	if g.IntN(3) == 0 {
		both := g.Ops("ai.onnx.ml.LinearClassifier", []string{g.x}, 2, onnx.Ints("classlabels_ints", numbers...), onnx.Floats("intercepts", g.normals(classes, 1)...),
			onnx.Floats("coefficients", g.normals(classes*g.width, 1)...), onnx.String("post_transform", oneOf(g.Rand, "NONE", "LOGISTIC", "SOFTMAX")))
		g.Output(both[0], onnx.DataType_INT64)
		g.Output(both[1], onnx.DataType_FLOAT, classes)
		return
	}
	g.layer(classes)
	g.then(oneOf(g.Rand, "Softmax", "Sigmoid", "Identity"))
	g.Output(g.x, onnx.DataType_FLOAT, classes)
	if g.IntN(2) == 0 {
		g.with("ArgMax", onnx.Int("axis", 1))
		g.x = g.Op("ai.onnx.ml.ArrayFeatureExtractor", []string{g.Constant(onnx.NewTensor(numbers, classes)), g.x})
		g.then("Reshape", g.Constant(onnx.NewTensor([]int64{-1}, 1)))
		g.Output(g.x, onnx.DataType_INT64)
	}
}

// records returns features of several sizes. In a few records they are infinite, missing or denormal.
func (g *graph) records(count, features int) (values []float32) {
	for range count {
		if g.IntN(8) == 0 {
			values = append(values, randomRecords(g.Rand, 1, features)...)
		} else {
			values = append(values, g.normals(features, oneOf(g.Rand, 0.1, 1, 1, 10, 100))...)
		}
	}
	return values
}

// tryGraph reports whether the seed's graph was admitted and compiled.
func tryGraph(t *testing.T, seed uint64) bool {
	features := []int{1, 2, 7, 32, 130}[seed%5]
	g := newGraph(seed, features)
	for range g.IntN(6) {
		g.grow()
	}
	classes := oneOf(g.Rand, 2, 2, 3, 4, 5, 6, 7, 8, 10, 17, 27, 100)
	g.end(classes)
	m, err := model.Admit(g.Model().Bytes(), model.Task{Shape: []int{features}, Heads: model.Classifier(classes)})
	if err != nil {
		return false
	}
	p, err := Compile(m)
	if err != nil {
		return false
	}
	var names []string
	for _, n := range m.Nodes {
		names = append(names, fmt.Sprint(n.OpType, m.TensorShape(n.Output[len(n.Output)-1])))
	}
	records := oneOf(g.Rand, 1, 2, 13, lanes, model.MaxBatch-1, model.MaxBatch)
	if strings.Contains(strings.Join(names, ""), "LinearClassifier") {
		records = max(records, 2)
	}
	if err := compare(t, m, p, g.records(records, features)); err != nil {
		t.Errorf("seed %d, %d records, %v: %v", seed, records, names, err)
	}
	return true
}

// compareSeeds tries 600 seeds, and fails if fewer than least of them gave a model that could be compared.
func compareSeeds(t *testing.T, least int, try func(*testing.T, uint64) bool) {
	compared := 0
	for seed := range uint64(600) {
		if try(t, seed) {
			compared++
		}
	}
	t.Logf("%d models were compared", compared)
	if compared < least {
		t.Error("that is too few")
	}
}

func TestRandomGraphsMatchTheRuntime(t *testing.T) { compareSeeds(t, 300, tryGraph) }

func FuzzGraphsAgainstTheRuntime(f *testing.F) {
	f.Add(uint64(0))
	f.Fuzz(func(t *testing.T, seed uint64) { tryGraph(t, seed) })
}

// A program runs in the hospital's own process, so no admitted file may make it or the compiler panic.
func FuzzAdmittedFiles(f *testing.F) {
	const features, classes = 2, 2
	f.Add(forestOf(fullTrees(0, 2, 2, features, classes), features, classes))
	for seed := range uint64(100) {
		g := newGraph(seed, features)
		g.grow()
		g.end(classes)
		if file := g.Model().Bytes(); len(file) < 1000 {
			f.Add(file)
		}
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		m, err := model.Admit(file, model.Task{Shape: []int{features}, Heads: model.Classifier(classes)})
		if err != nil {
			return
		}
		if p, err := Compile(m); err == nil {
			p.Evaluator().Run(untidy(3*features), make([]int64, 3), make([]float64, 3*m.Outputs.Width))
		}
	})
}
