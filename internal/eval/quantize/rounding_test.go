package quantize

import (
	"errors"
	"math"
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

func file(build func(graph) string) []byte {
	g := graph{Builder: onnx.NewBuilder()}
	g.x = g.Input("x", float, 2)
	g.Output(build(g), float, 2)
	return g.Model().Bytes()
}

// convert uses so many standard bins.
func convert(file []byte, bins int) (*intmodel.Model, error) {
	return convertWith(file, must(binning.New(&wire.ChallengeSpec{Bins: uint32(bins)}, nil)))
}

func convertWith(file []byte, bins *binning.Bins) (*intmodel.Model, error) {
	return Convert(must(model.Admit(file, model.Task{Shape: []int{2}, Classes: 2})), scales, bins)
}

// The numbers here were worked out by hand from docs/models.md. The multiplier is 100, so the weights are 3 (or a little
// more, in a float32) and −0.25, and the bias 100. The bound is about 100 + 3·80 + 0.25·400 = 440, which is below 2^9.
// The largest integer, 400, has 9 bits, so the exponent is 9 + 24 − 9 = 24.
func TestThePublishedRule(t *testing.T) {
	got := must(convertWith(file(func(g graph) string {
		return g.op("Sigmoid", g.op("Add", g.op("MatMul", g.x, g.matrix(2, 0.3, -0.25)), g.list(1)))
	}), binningtest.Equal(4)))
	const ln3 = 1843165566 // 100 · ln 3 · 2^24 is 1843165566.7
	want := &intmodel.Model{
		Features: []intmodel.Range{{Min: -80, Max: 80}, {Min: 0, Max: 400}},
		Output:   []intmodel.Unit{{Weights: []int64{3<<24 + 2, -1 << 22}, Bias: 100 << 24}},
		Cuts:     []int64{-ln3 - 1, 0, ln3},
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
		if low, high := bins.Range(bin); risk <= float64(low) || risk > float64(high) || (integer.Class(bin) == 1) != (risk > 0.1) {
			t.Errorf("a risk of %v is in bin %d, of class %d", risk, bin, integer.Class(bin))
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

// With features that lie on their scales, only a record within a float32's error of an edge may differ.
func TestIntegerModelsAgreeWithTheRuntime(t *testing.T) {
	const bins, size = 16, 20_000
	set := &records.Set{Schema: records.Schema{Features: []string{"a", "b"}, Classes: []string{"no", "yes"}}, Labels: make([]int, size)}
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
	"the operator Tanh":          func(g graph) string { return g.two(g.op("Tanh", g.two(g.x))) },
	"more than one hidden layer": func(g graph) string { return g.two(g.op("Relu", g.two(g.op("Relu", g.two(g.x))))) },
	"a path around":              func(g graph) string { return g.op("Add", g.x, g.op("Relu", g.two(g.x))) },
	"leaves out an input":        func(g graph) string { return g.op("Clip", g.x, "", g.Constant(onnx.NewTensor([]float32{1}))) },
	"depends on the record":      func(g graph) string { return g.op("Mul", g.x, g.x) },
	"computing with probabilities": func(g graph) string {
		return g.two(g.op("Sigmoid", g.two(g.x)))
	},
	"two probabilities that add up": func(g graph) string { return g.op("Sigmoid", g.two(g.x)) },
	"NaN or infinite":               func(g graph) string { return g.op("Div", g.x, g.list(1, 0)) },
	"into integers": func(g graph) string {
		whole := g.Op("Cast", []string{g.x}, onnx.Int("to", int64(onnx.DataType_INT64)))
		return g.Op("Cast", []string{whole}, onnx.Int("to", int64(float)))
	},
	"one row for each record": func(g graph) string { return g.op("Transpose", g.op("Transpose", g.x)) },
	"1000 hidden units": func(g graph) string {
		return g.op("MatMul", g.op("Relu", g.op("MatMul", g.x, g.matrix(2, make([]float32, 2000)...))), g.matrix(1000, make([]float32, 2000)...))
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
	if !errors.Is(err, errTooMuch) {
		t.Error(err)
	}
}
