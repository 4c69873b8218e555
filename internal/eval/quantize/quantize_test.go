package quantize

import (
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/lab/clear"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const float = onnx.DataType_FLOAT

// Two features: one from -8 to 8 in tenths, and one from 0 to 4 in hundredths.
var scales = []*wire.Scale{{Decimals: 1, Low: -80, High: 80}, {Decimals: 2, High: 400}}

// A graph is a model being built on those.
type graph struct {
	*onnx.Builder
	x string
}

func (g graph) op(op string, inputs ...string) string { return g.Op(op, inputs) }
func (g graph) list(values ...float32) string         { return g.Constant(onnx.NewTensor(values, len(values))) }

func (g graph) matrix(rows int, values ...float32) string {
	return g.Constant(onnx.NewTensor(values, rows, len(values)/rows))
}

func (g graph) two(x string) string { return g.op("MatMul", x, g.matrix(2, 0.3, -0.71, 0.9, 0.13)) }
func (g graph) one(x string) string { return g.op("MatMul", x, g.matrix(2, 0.37, -0.83)) }

// risks returns the probabilities of both classes.
func (g graph) risks(logit string) string {
	return g.op("Softmax", g.op("MatMul", logit, g.matrix(1, 0, 1)))
}

func file(build func(graph) string) []byte {
	g := graph{Builder: onnx.NewBuilder()}
	g.x = g.Input("x", float, 2)
	g.Output(build(g), float, 2)
	return g.Model().Bytes()
}

// convert uses so many placeholders for bins.
func convert(file []byte, bins int) (*intmodel.Model, error) {
	return convertWith(file, must(binning.New(&wire.Target{Bins: uint32(bins)}, nil)))
}

func convertWith(file []byte, bins *binning.Bins) (*intmodel.Model, error) {
	m, err := inBins(must(model.Admit(file, model.Task{Shape: []int{2}, Heads: model.Classifier(2), MaxCost: 1e7})), scales, bins)
	if err != nil {
		return nil, err
	}
	return m.Integer, nil
}

// The numbers here were worked out by hand from docs/reference/protocol/earlier-versions.md. The multiplier is 100, so the weights are 3 (or a little
// more, in a float32) and −0.25, and the bias 100. The bound is about 100 + 3·80 + 0.25·400 = 440, which is below 2^9.
// The largest integer, 400, has 9 bits, so the exponent is 9 + 24 − 9 = 24. The integers then have the common factor 2.
func TestThePublishedRule(t *testing.T) {
	got := must(convertWith(file(func(g graph) string {
		return g.op("Sigmoid", g.op("Add", g.op("MatMul", g.x, g.matrix(2, 0.3, -0.25)), g.list(1)))
	}), binningtest.Equal(4)))
	const ln3 = 921582783 // 100 · ln 3 · 2^23 is 921582783.3
	want := &intmodel.Model{
		Features: []intmodel.Range{{Min: -80, Max: 80}, {Min: 0, Max: 400}},
		Layers:   []intmodel.Layer{{Units: []intmodel.Unit{{Inputs: []int32{0, 1}, Weights: []int64{3<<23 + 1, -1 << 21}, Bias: 100 << 23}}}},
		Heads:    []intmodel.Head{{Scores: 1, Cuts: []int64{-ln3 - 1, 0, ln3}, Negative: 2}},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
	if nearest(0.625, 2) != 2 || nearest(0.875, 2) != 4 || nearest(-0.625, 2) != -2 {
		t.Error("a tie does not go to the even integer")
	}
}

func TestAPointsScoreKeepsItsTies(t *testing.T) {
	integer := must(convert(file(func(g graph) string {
		return g.op("Sigmoid", g.op("Add", g.op("MatMul", g.x, g.matrix(2, 1, 3)), g.list(-7)))
	}), 0))
	for a := range 9 {
		for b := range 5 {
			if class := outcomeOf(t, integer.Evaluator(), scales, []float32{float32(a), float32(b)}); class == 1 != (a+3*b > 7) {
				t.Errorf("%d points give class %d", a+3*b, class)
			}
		}
	}
}

// An organiser's threshold overrides the label, and an edge of 0 has no logit.
func TestTheClassChangesAtTheOrganisersThreshold(t *testing.T) {
	bins := binningtest.Checked(0.1, binning.Between(0, 0.02, 0.1, 0.5, 0.9))
	integer := must(convertWith(file(func(g graph) string { return g.op("Sigmoid", g.one(g.x)) }), bins))
	for a := -80; a <= 80; a++ {
		risk := 1 / (1 + math.Exp(0.83*2-0.37*float64(a)/10))
		bin := outcomeOf(t, integer.Evaluator(), scales, []float32{float32(a) / 10, 2})
		if low, high := bins.Range(bin); risk <= float64(low) || risk > float64(high) || (integer.Heads[0].Class(bin) == 1) != (risk > 0.1) {
			t.Errorf("a risk of %v is in bin %d, of class %d", risk, bin, integer.Heads[0].Class(bin))
		}
	}
}

var provable = map[string]func(graph) string{
	"a linear layer": func(g graph) string { return g.op("Softmax", g.two(g.x)) },
	"all of Gemm's options": func(g graph) string {
		inputs := []string{g.x, g.matrix(2, 0.3, -0.7, 0.9, 0.1), g.list(0.2, -0.4)}
		return g.op("Softmax", g.Op("Gemm", inputs, onnx.Int("transB", 1), onnx.Float("alpha", 0.7), onnx.Float("beta", 3.1)))
	},
	"scaling, and weights that are transposed": func(g graph) string {
		scaled := g.op("Neg", g.op("Div", g.op("Sub", g.list(1.03, 2.1), g.x), g.list(3.3, 0.7)))
		return g.op("Softmax", g.op("MatMul", g.op("Mul", g.list(1.3), scaled), g.op("Transpose", g.matrix(2, 0.3, -0.7, 0.9, 0.1))))
	},
	"a network with batch normalisation and an idle unit": func(g graph) string {
		hidden := g.op("MatMul", g.x, g.matrix(2, 0.3, 0, -0.7, 0.9, 0, 0.1))
		normal := g.op("BatchNormalization", hidden, g.list(2, 1, 0.5), g.list(0.1, 0, -0.3), g.list(0.4, 0, 0.2), g.list(1.5, 1, 0.3))
		return g.op("Softmax", g.op("Add", g.op("MatMul", g.op("Relu", normal), g.matrix(3, 1, 0.2, 1e9, 0, -0.4, 0.7)), g.list(0.11, 0)))
	},
	"one logit, made into two probabilities": func(g graph) string {
		risk := g.op("Sigmoid", g.op("Add", g.one(g.x), g.list(0.517)))
		return g.Op("Concat", []string{g.op("Sub", g.list(1), risk), risk}, onnx.Int("axis", 1))
	},
	"features that are clipped, as after joint training": func(g graph) string {
		bound := func(x float32) string { return g.Constant(onnx.NewTensor([]float32{x})) }
		return g.op("Softmax", g.two(g.op("Clip", g.op("Div", g.x, g.list(1.7, 0.9)), bound(-2.1), bound(3.3))))
	},
	"two hidden layers, and a path around them": func(g graph) string {
		return g.op("Softmax", g.op("Add", g.two(g.op("Relu", g.two(g.op("LeakyRelu", g.two(g.x))))), g.op("Mul", g.x, g.list(0.11, -0.07))))
	},
	"so many layers that one is capped": func(g graph) string {
		var signs []float32 // of a Hadamard matrix
		for i := range uint(64) {
			signs = append(signs, 0.45-0.9*float32(bits.OnesCount(i/8&((i+3)%8))%2))
		}
		x, mix, biases := g.op("MatMul", g.x, g.matrix(2, wave(16)...)), g.matrix(8, signs...), g.list(wave(8)...)
		for range 22 {
			x = g.op("Relu", g.op("Add", g.op("MatMul", x, mix), biases))
		}
		return g.risks(g.op("MatMul", x, g.matrix(8, wave(9)[1:]...)))
	},
	"a clip with one bound": func(g graph) string {
		return g.op("Softmax", g.two(g.op("Clip", g.x, "", g.Constant(onnx.NewTensor([]float32{1.03})))))
	},
	"categories": func(g graph) string {
		whole := g.Op("Cast", []string{g.op("Mul", g.x, g.list(-0.7, 1))}, onnx.Int("to", int64(onnx.DataType_INT64)))
		hot := g.Op(onnx.DomainML+".OneHotEncoder", []string{whole}, onnx.Ints("cats_int64s", 0, -2, 3, 9))
		return g.risks(g.op("MatMul", g.op("Flatten", hot), g.matrix(8, 0.3, -0.7, 0.9, 5, 0.13, 5, -1.1, 5)))
	},
	"points for values on a threshold": func(g graph) string {
		filled := g.op("Where", g.op("IsNaN", g.x), g.list(1), g.x)
		points := g.op("Where", g.op("GreaterOrEqual", filled, g.list(0.1, 2.3)), g.list(1.3, 0.4), g.list(-0.2))
		equal := g.Op("Cast", []string{g.op("Equal", g.x, g.list(0.3, 0.07))}, onnx.Int("to", int64(float)))
		return g.risks(g.one(g.op("Sum", points, equal, equal)))
	},
	"a convolution and pools": func(g graph) string {
		wide := g.op("MatMul", g.x, g.matrix(2, wave(2*2*5*4)...))
		image := g.op("Reshape", wide, g.Constant(onnx.NewTensor([]int64{0, 2, 5, 4}, 4)))
		filters := g.Constant(onnx.NewTensor(wave(4*3*2), 4, 1, 3, 2))
		image = g.Op("Conv", []string{image, filters, g.list(wave(4)...)}, onnx.Int("group", 2), onnx.Ints("pads", 2, 0, 1, 1), onnx.Ints("dilations", 1, 2))
		image = g.Op("MaxPool", []string{g.op("Relu", image)}, onnx.Ints("kernel_shape", 3, 2), onnx.Ints("strides", 2, 1), onnx.Int("ceil_mode", 1))
		image = g.Op("AveragePool", []string{image}, onnx.Ints("kernel_shape", 2, 2), onnx.String("auto_pad", "SAME_LOWER"))
		image = g.Op("Transpose", []string{image}, onnx.Ints("perm", 0, 2, 3, 1))
		cut := g.op("Slice", image, g.Constant(onnx.NewTensor([]int64{-3}, 1)), g.Constant(onnx.NewTensor([]int64{9}, 1)), g.Constant(onnx.NewTensor([]int64{-1}, 1)), g.Constant(onnx.NewTensor([]int64{2}, 1)))
		return g.risks(g.op("Add", g.op("MatMul", g.op("Flatten", g.op("GlobalMaxPool", cut)), g.matrix(3, 0.9, -0.4, -0.35)), g.list(0.013)))
	},
	"PyTorch's adaptive max pool": func(g graph) string {
		image := g.op("Reshape", g.op("MatMul", g.x, g.matrix(2, wave(2*3*2*4)...)), g.Constant(onnx.NewTensor([]int64{0, 3, 2, 4}, 4)))
		pooled := g.Op("ReduceMax", []string{g.op("Relu", image)}, onnx.Ints("axes", -1, -2))
		return g.risks(g.op("Add", g.op("MatMul", g.op("Flatten", pooled), g.matrix(3, 0.9, -0.4, -0.35)), g.list(0.013)))
	},
	"trees on sums": func(g graph) string {
		leaf := func(logit float32) onnx.TreeNode { return onnx.TreeNode{Weights: []float32{logit}} }
		_, scores := g.Forest(g.two(g.x), []onnx.Tree{
			{{Threshold: 0.1234, Left: 1, Right: 2}, leaf(-0.7), {Feature: 1, Threshold: -2.3456, Left: 3, Right: 4}, leaf(0.21), leaf(1.47)},
		}, 2, "LOGISTIC")
		return scores
	},
	"columns in another order": func(g graph) string {
		swapped := g.Op("Gather", []string{g.x, g.Constant(onnx.NewTensor([]int64{-1, 0}, 2))}, onnx.Int("axis", 1))
		return g.op("Softmax", g.two(g.op("Flatten", swapped)))
	},
	"trees that split on the scales' own steps": func(g graph) string {
		leaf := func(risk float32) onnx.TreeNode { return onnx.TreeNode{Weights: []float32{risk}} }
		_, scores := g.Forest(g.x, []onnx.Tree{
			{{Threshold: 0.1, Left: 1, Right: 2}, leaf(0.07), {Feature: 1, Threshold: 2.3, Left: 3, Right: 4}, leaf(0.21), leaf(0.47)},
			{{Feature: 1, Threshold: -1, Left: 1, Right: 2}, leaf(0), {Threshold: 9, Left: 3, Right: 4}, leaf(0.33), leaf(0)},
		}, 2, "NONE")
		return scores
	},
}

// wave returns so many weights, which follow no pattern.
func wave(count int) (weights []float32) {
	for i := range count {
		weights = append(weights, float32((i+1)*(i+7)*7919%1009-504)/1009)
	}
	return weights
}

// With features that lie on their scales, only a record within a float32's error of an edge may differ.
func TestIntegerModelsAgreeWithTheRuntime(t *testing.T) {
	const bins, size = 16, 20_000
	set := &records.Set{Schema: records.Schema{Features: []string{"a", "b"}, Targets: []*wire.Target{{Classes: []string{"no", "yes"}}}}, Labels: make([]int, size)}
	for rng := rand.New(rand.NewPCG(1, 2)); len(set.Features) < 2*size; {
		set.Features = append(set.Features, float32(float64(rng.IntN(161)-80)/10), float32(float64(rng.IntN(401))/100))
	}
	for name, build := range provable {
		integer, err := convert(file(build), bins)
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		want := must(clear.Count(file(build), []*records.Set{set}, bins)).Counts[4:][:bins]
		got, evaluator := make([]uint64, bins), integer.Evaluator()
		for i := range size {
			got[outcomeOf(t, evaluator, scales, set.Row(i))]++
		}
		if !slices.EqualFunc(got, want, func(a, b uint64) bool { return max(a, b)-min(a, b) <= 4 }) {
			t.Errorf("%s: the histogram is %v, and the runtime's %v", name, got, want)
		}
	}
}

var unprovable = map[string]func(graph) string{
	"the operator Exp":      func(g graph) string { return g.two(g.op("Exp", g.two(g.x))) },
	"depends on the record": func(g graph) string { return g.op("Div", g.x, g.x) },
	"computing with a softmax": func(g graph) string {
		return g.op("MatMul", g.op("Softmax", g.op("MatMul", g.x, g.matrix(2, wave(6)...))), g.matrix(3, wave(6)...))
	},
	"two probabilities that add up": func(g graph) string { return g.op("Sigmoid", g.two(g.x)) },
	"outputs are constants":         func(g graph) string { return g.op("Identity", g.list(0.3, 0.7)) },
	"NaN or infinite":               func(g graph) string { return g.op("Div", g.x, g.list(1, 0)) },
	"Erf other than in a GELU":      func(g graph) string { return g.op("Mul", g.op("Add", g.op("Erf", g.x), g.list(1)), g.two(g.x)) },
	"into integers": func(g graph) string {
		whole := g.Op("Cast", []string{g.x}, onnx.Int("to", int64(onnx.DataType_INT64)))
		return g.Op("Cast", []string{whole}, onnx.Int("to", int64(float)))
	},
	"at its Gather node, it takes an index from the record": func(g graph) string {
		places := g.Op("Cast", []string{g.x}, onnx.Int("to", int64(onnx.DataType_INT64)))
		return g.op("Flatten", g.op("Gather", g.matrix(3, 0, -0.4, 0.5), places))
	},
	"it uses the operator GatherElements": func(g graph) string {
		return g.Op("GatherElements", []string{g.x, g.Op("Cast", []string{g.x}, onnx.Int("to", int64(onnx.DataType_INT64)))}, onnx.Int("axis", 1))
	},
	"too large": func(g graph) string {
		return g.op("MatMul", g.op("Relu", g.op("MatMul", g.x, g.matrix(2, wave(2<<17)...))), g.matrix(1<<17, wave(2<<17)...))
	},
	"same score": func(g graph) string {
		g.Output(g.Op("ArgMax", []string{g.x}, onnx.Int("axis", 1)), onnx.DataType_INT64, 1)
		return g.two(g.x)
	},
}

func TestOtherModelsAreRefusedWithTheReason(t *testing.T) {
	for reason, build := range unprovable {
		if _, err := convert(file(build), 64); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("want %q, got %v", reason, err)
		}
	}
}

// The file holds the list once, and tracing reads all of it for each look-up.
func TestLookingUpLabelsCountsAsWork(t *testing.T) {
	_, err := convert(file(func(g graph) string {
		classes, lookUps := make([]float32, 10_000), make([]string, 1000)
		for i := range classes {
			classes[i] = float32(i)
		}
		list, label := g.list(classes...), g.Op("ArgMax", []string{g.x}, onnx.Int("axis", 1))
		for i := range lookUps {
			lookUps[i] = g.op("Gather", list, label)
		}
		return g.op("MatMul", g.Op("Concat", lookUps, onnx.Int("axis", 1)), g.matrix(1000, make([]float32, 2000)...))
	}), 0)
	if !errors.Is(err, ErrTooLarge) {
		t.Error(err)
	}
}

// The Python package puts a model's classes in the challenge's order, and keeps its ties by giving it a label.
func TestTiesGoToTheModelsOwnFirstClass(t *testing.T) {
	for _, order := range [][]int64{{1, 0}, {2, 0, 1}, {1, 2, 0}, {0, 2, 1}} {
		g := graph{Builder: onnx.NewBuilder()}
		g.x = g.Input("x", float, 2)
		points := g.op("MatMul", g.x, g.matrix(2, slices.Concat([]float32{1, 0, 2}[:len(order)], []float32{0, 1, -1}[:len(order)])...))
		best := g.Op("ArgMax", []string{points}, onnx.Int("axis", 1), onnx.Int("keepdims", 0))
		g.Output(g.op("Gather", g.Constant(onnx.NewTensor(order, len(order))), best), onnx.DataType_INT64)
		m := must(inBins(must(model.Admit(g.Model().Bytes(), model.Task{Shape: []int{2}, Heads: model.Classifier(len(order))})), scales, nil))
		records := []float32{0, 0, 1, 1, 1, 1.01, 1.1, 1, 3, 3, -1, 0, 0, 2, 2, 0}
		for i, want := range run(t, g.Model().Bytes(), records, 2)[0] {
			if got := outcomeOf(t, m.Integer.Evaluator(), scales, records[2*i:][:2]); got != int(want) {
				t.Errorf("in the order %v, %v has class %d, and in the runtime %v", order, records[2*i:][:2], got, want)
			}
		}
	}
}

// Worst cases outgrow usual values in each layer of this network, and would soon leave those no bits.
func TestADeepNetworkIsCapped(t *testing.T) {
	integer := must(convert(file(provable["so many layers that one is capped"]), 0))
	if !slices.ContainsFunc(integer.Layers, func(l intmodel.Layer) bool { return l.Kind == intmodel.Lookup }) {
		t.Error("no layer is capped")
	}
}
