package model

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/ensemble"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

var admitted = []struct {
	name  string
	task  Task
	steps func(sketch)
	label bool
	width int
}{
	{"linear", table, linear, false, 2},
	{"logistic regression", table, logisticRegression, true, 2},
	{"perceptron", table, perceptron, true, 2},
	{"convolutional", images, convolutional, false, 10},
	{"forest", table, forest(3, fullTree(2, 1)), true, 2},
	{"deepest tree", table, forest(1, vine(ensemble.MaxDepth)), true, 2},
	{"set of categories", table, twoTests("BRANCH_EQ"), true, 2},
	{"no default opset", table, func(s sketch) { stump()(s); s.Model().OpsetImport = s.Model().OpsetImport[1:] }, true, 2},
	{"risk alone", table, func(s sketch) { s.out(s.op("MatMul", s.x, s.zeros(4))) }, false, 1},
	{"label alone", table, func(s sketch) { s.out(s.Op("ArgMax", in(s.x), onnx.Int("axis", -1))) }, true, 0},
	{"records in columns", table, func(s sketch) {
		s.out(s.op("Transpose", s.op("MatMul", s.zeros(2, 4), s.op("Transpose", s.x))))
	}, false, 2},
	{"zeros like the input", table, func(s sketch) { s.head(s.op("Add", s.x, s.op("ConstantOfShape", s.op("Shape", s.x)))) }, false, 2},
	{"initialiser listed as an input", table, func(s sketch) { linear(s); s.Input(s.zeros(1), f32) }, false, 2},
	{"name like ours", table, func(s sketch) { linear(s); s.Constant(named("output_0")) }, false, 2},
}

func named(name string) *onnx.Tensor {
	t := onnx.NewTensor([]float32{0})
	t.Name = name
	return t
}

func TestAdmits(t *testing.T) {
	for _, c := range admitted {
		t.Run(c.name, func(t *testing.T) {
			m, err := Admit(draw(c.task, c.steps).Bytes(), c.task)
			if err != nil {
				t.Fatal(err)
			}
			if o := m.Outputs; (o.Label != "") != c.label || o.Width != c.width || (o.Scores != "") != (c.width > 0) {
				t.Errorf("outputs are %+v, want label %v and width %d", o, c.label, c.width)
			}
			if m.InputName != "x" || m.Inputs[0].Type != f32 {
				t.Errorf("input is %q of type %v", m.InputName, m.Inputs[0].Type)
			}
			checkRunnable(t, m, c.task)
		})
	}
}

// checkRunnable requires the runnable file to be a model for the same task,
// with the outputs that m describes.
func checkRunnable(t *testing.T, m *Model, task Task) {
	t.Helper()
	runnable, err := parse(m.Runnable())
	if err != nil {
		t.Fatal(err)
	}
	g, _ := newGraph(runnable)
	g.addInputs(runnable.Graph.Input, task)
	g.addNodes(runnable.Graph.Node)
	if err := g.found.refusal(); err != nil {
		t.Fatalf("the runnable file is refused: %v", err)
	}
	if len(g.zipMaps) > 0 {
		t.Error("the runnable file has a ZipMap")
	}
	for _, output := range runnable.Graph.Output {
		want := value{elem: f64, shape: shape{1, int64(m.Outputs.Width)}}
		if output.Name == m.Outputs.Label {
			want = value{elem: i64, shape: shape{1, 1}}
		}
		if got := g.values[output.Name]; got.elem != want.elem || !slices.Equal(got.shape, want.shape) {
			t.Errorf("output %q is %v %v, want %v %v", output.Name, got.elem, got.shape, want.elem, want.shape)
		}
	}
}

func TestRunnableHoldsOnlyWhatWasUnderstood(t *testing.T) {
	const marker = "smuggled"
	source := draw(table, func(s sketch) {
		s.head(s.op("LayerNormalization", s.x, s.zeros(4), ""))
		axis := onnx.Int("axis", 1)
		axis.S = []byte(marker)
		s.set(axis)
	})
	source.ProducerName, source.Graph.Node[0].Name = marker, marker
	source.OpsetImport = append(source.OpsetImport, &onnx.Opset{Domain: marker, Version: 1})
	source.Graph.Initializer[0].ProtoReflect().SetUnknown(field(12, []byte(marker)))

	m, err := Admit(source.Bytes(), table)
	if err != nil {
		t.Fatal(err)
	}
	if bytes.Contains(m.Runnable(), []byte(marker)) {
		t.Error("the runnable file holds bytes that admission did not check")
	}
	runnable, err := parse(m.Runnable())
	if err != nil {
		t.Fatal(err)
	}
	if inputs := runnable.Graph.Node[0].Input; len(inputs) != 2 {
		t.Errorf("LayerNormalization has the inputs %q, which crash the runtime", inputs)
	}
}

func TestDefaultLimitsAdmitALargeForest(t *testing.T) {
	if _, err := Admit(draw(table, forest(600, vine(8))).Bytes(), table); err != nil {
		t.Error(err)
	}
}

func TestLimitsAreExact(t *testing.T) {
	file := draw(table, perceptron).Bytes()
	m, err := Admit(file, table)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		bytes int
		cost  uint64
		want  string
	}{
		{len(file), m.Cost, ""},
		{len(file) - 1, m.Cost, "too large"},
		{len(file), m.Cost - 1, "too costly"},
	} {
		_, err := Admit(file, Task{Shape: table.Shape, Heads: Classifier(2), MaxBytes: c.bytes, MaxCost: c.cost})
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("with limits of %d bytes and %d ns got %v, want %q", c.bytes, c.cost, err, c.want)
		}
	}
	// The weights are 256×256 floats, and a record has four tensors of 256.
	if fixed, each := m.LoadedMemory(), m.BatchMemory()/uint64(m.Batch); fixed < 4*256*256 || each < 4*4*256 {
		t.Errorf("memory is %d bytes and %d for each record, which is less than the tensors", fixed, each)
	}
}

// A change here makes members of different versions disagree about models near
// the limit, so it has to be made on purpose.
func TestCostsAreFrozen(t *testing.T) {
	for i, want := range []uint64{17, 50, 2267, 126592, 79} {
		c := admitted[i]
		if m, err := Admit(draw(c.task, c.steps).Bytes(), c.task); err != nil || m.Cost != want {
			t.Errorf("%s: got %.200s and %v, want a cost of %d", c.name, fmt.Sprint(m), err, want)
		}
	}
}

func TestRefusesImpossibleTasks(t *testing.T) {
	file := draw(table, linear).Bytes()
	for _, task := range []Task{{Heads: Classifier(2)}, {Shape: []int{4}, Heads: Classifier(1)}, {Shape: []int{-1}, Heads: Classifier(2)}, {Shape: []int{1 << 20, 1 << 20}, Heads: Classifier(2)}} {
		if _, err := Admit(file, task); err == nil || !strings.Contains(err.Error(), "check the challenge") {
			t.Errorf("task %+v: got %v", task, err)
		}
	}
}

func TestGuideListsTheAllowedOperators(t *testing.T) {
	guide, err := os.ReadFile("../../../docs/reference/models.md")
	if err != nil {
		t.Fatal(err)
	}
	var listed, allowed []string
	_, section, _ := strings.Cut(string(guide), "## Operators")
	for _, row := range regexp.MustCompile(`(?m)^\| [a-z ]+ \| ([A-Z].*) \|$`).FindAllStringSubmatch(section, -1) {
		listed = append(listed, strings.Split(row[1], ", ")...)
	}
	for _, domain := range operators {
		for name := range domain {
			allowed = append(allowed, name)
		}
	}
	slices.Sort(listed)
	slices.Sort(allowed)
	if !slices.Equal(listed, allowed) {
		t.Errorf("the guide lists\n%v\nand admission allows\n%v", listed, allowed)
	}
}

func BenchmarkAdmit(b *testing.B) {
	task := Task{Shape: []int{32}, Heads: Classifier(10)}
	trees := slices.Repeat([]onnx.Tree{fullTree(6, make([]float32, 10)...)}, 100)
	file := draw(task, func(s sketch) { s.out(s.Forest(s.x, trees, 10, "NONE")) }).Bytes()
	b.SetBytes(int64(len(file)))
	for b.Loop() {
		if _, err := Admit(file, task); err != nil {
			b.Fatal(err)
		}
	}
}
