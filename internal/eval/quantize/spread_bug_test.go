package quantize

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The files of W191 and W220, each with a huge score at one value of a feature, which a probe has. Every limit is then a share of that score.
func TestAHugeScoreAtOneProbeCannotHideADifferenceElsewhere(t *testing.T) {
	probed := float32(probeRecords(&intmodel.Model{Features: scale.Ranges(scales)})[1]) / float32(math.Pow10(int(scales[1].Decimals)))
	spike := func(g graph) string {
		isAbove := func(at float32) string { return g.as(float, g.op("Greater", g.feature(1), g.list(at))) }
		return g.scaled(g.op("Sub", isAbove(probed-0.005), isAbove(probed+0.005)), 1000)
	}
	t.Run("comparisons", func(t *testing.T) {
		checkAgreesIfProved(t, func(g graph) string {
			sum, logit := g.op("MatMul", g.x, g.matrix(2, 1, 0)), g.op("Add", g.scaled(g.feature(1), 0.4), g.list(0.1))
			isAbove := func(at float64) string { return g.as(float, g.op("Greater", sum, g.list(float32(at)))) }
			for tenths := -70; tenths <= 70; tenths++ {
				if exact := float64(tenths) / 10; exact-single(exact) > 2e-8*math.Abs(exact) {
					logit = g.op("Add", logit, g.scaled(g.op("Sub", isAbove(exact), isAbove(exact+0.05)), -2))
				}
			}
			return g.risks(g.op("Add", logit, spike(g)))
		})
	})
	t.Run("no hidden layer and no comparison of sums", func(t *testing.T) {
		checkAgreesIfProved(t, func(g graph) string {
			x := g.feature(0)
			large := g.scaled(x, 2048)
			lost := g.op("Sub", g.op("Sub", g.op("Add", x, large), large), x)
			logit := g.op("Add", g.scaled(lost, 100), g.scaled(g.op("Add", g.feature(1), g.list(0.25)), 0.01))
			return g.risks(g.op("Add", logit, spike(g)))
		})
	})
}

// noise is 0 in the integer model, and up to about 0.1 in the file.
func (g graph) noise() string {
	x := g.feature(0)
	large := g.scaled(x, 2048)
	return g.scaled(g.op("Sub", g.op("Sub", g.op("Add", x, large), large), x), 100)
}

// hugeAbove is 1,000 where the second feature is above a threshold, and else 0.
func (g graph) hugeAbove(threshold float32) string {
	return g.scaled(g.as(float, g.op("Greater", g.feature(1), g.list(threshold))), 1000)
}

// Half of the records have the huge score, so a spread between quantiles would be as wide.
func TestHugeScoresForManyRecordsCannotHideADifferenceOnTheRest(t *testing.T) {
	small := func(g graph, offset float32) string {
		return g.op("Sum", g.noise(), g.scaled(g.feature(1), 0.01), g.list(offset), g.hugeAbove(2))
	}
	for name, c := range map[string]struct {
		classes int
		want    string
		scores  func(graph) string
	}{
		"no hidden layer": {2, "the class", func(g graph) string { return g.risks(small(g, 0.0025)) }},
		"in tiny scores":  {2, "the class", func(g graph) string { return g.scaled(g.op("MatMul", small(g, 0.0025), g.matrix(1, 0, 1)), 1e-9) }},
		"behind a ReLU": {2, "the class", func(g graph) string {
			return g.risks(g.op("Sub", g.op("Relu", small(g, 1.0025)), g.list(1)))
		}},
		"in the risks alone": {2, "the order", func(g graph) string { return g.risks(small(g, 2)) }},
		"among three classes": {3, "the class", func(g graph) string {
			return g.Op("Concat", []string{g.scaled(g.feature(1), -1e3), g.scaled(g.feature(1), 1e-3), small(g, 0.0025)}, onnx.Int("axis", 1))
		}},
	} {
		g := graph{Builder: onnx.NewBuilder()}
		g.x = g.Input("x", float, 2)
		g.Output(c.scores(g), float, c.classes)
		admitted := must(model.Admit(g.Model().Bytes(), model.Task{Shape: []int{2}, Heads: model.Classifier(c.classes)}))
		if _, err := Convert(admitted, scales, nil); err == nil || !strings.Contains(err.Error(), "rounding could change "+c.want) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// The integer model's margin is exactly 0 for all but the few records with a huge score, and the file's is not.
func TestAHugeScoreCannotHideHowTheFileBreaksTies(t *testing.T) {
	if bugtest.StillOpen(t, "W242") {
		return
	}
	checkAgreesIfProved(t, func(g graph) string {
		return g.risks(g.scaled(g.op("Add", g.noise(), g.hugeAbove(3.5)), 0.01))
	})
}

// It is a forest of 20 trees as skl2onnx writes it. Above 0, half of them vote for class 1, and in a float32 ten votes of 1/20 are over one half.
func TestAForestsFileBreaksTiesAsItsIntegerModelDoes(t *testing.T) {
	if bugtest.StillOpen(t, "W242") {
		return
	}
	checkAgreesIfProved(t, func(g graph) string {
		_, shares := g.Forest(g.x, slices.Repeat([]onnx.Tree{stump(0, 0.05), stump(0, 0)}, 10), 2, "NONE")
		return shares
	})
}

// In a float32, 0.1 + 0.2 is not 0.3, so many pairs of records are within rounding of each other.
func TestAPointsScoreInTenthsIsProved(t *testing.T) {
	g, yesOrNo := graph{Builder: onnx.NewBuilder()}, &wire.Scale{High: 1}
	points := g.op("MatMul", g.Input("x", float, 4), g.matrix(4, 0.1, 0.2, 0.3, 0.4))
	g.Output(g.op("Sigmoid", g.op("Sub", points, g.list(0.45))), float, 1)
	checkIsProved(t, g, []*wire.Scale{yesOrNo, yesOrNo, yesOrNo, yesOrNo})
}

// The Python package rounds each vote down, so that they add up exactly. Above 0, half of these trees vote for class 1.
func TestAForestWhoseTiesAreJustUnderAHalfIsProved(t *testing.T) {
	vote := float32(math.Floor(0x1p24/100) / 0x1p24)
	g := graph{Builder: onnx.NewBuilder()}
	_, shares := g.Forest(g.Input("x", float, 2), slices.Repeat([]onnx.Tree{stump(0, vote), stump(0, 0)}, 50), 2, "NONE")
	g.Output(shares, float, 2)
	checkIsProved(t, g, scales)
}

// Bagging takes the mean of trees that are each a node of their own. Above 0, these give each class half of the votes.
func TestATieAmongBaggedTreesStaysATie(t *testing.T) {
	for trees := 2; trees <= 30; trees += 2 {
		g := graph{Builder: onnx.NewBuilder()}
		x := g.Input("x", float, 1)
		var votes []string
		for i := range trees {
			_, shares := g.Forest(x, []onnx.Tree{stump(0, float32(i%2))}, 2, "NONE")
			votes = append(votes, g.op("Reshape", shares, g.Constant(onnx.NewTensor([]int64{-1, 1, 2}, 3))))
		}
		mean := g.Op("ReduceMean", []string{g.Op("Concat", votes, onnx.Int("axis", 1))}, onnx.Ints("axes", 1), onnx.Int("keepdims", 0))
		g.Output(g.Op("ArgMax", []string{mean}, onnx.Int("axis", 1)), onnx.DataType_INT64, 1)
		content, whole := g.Model().Bytes(), []*wire.Scale{{Low: -5, High: 5}}
		m, err := Convert(must(model.Admit(content, model.Task{Shape: []int{1}, Heads: model.Classifier(2)})), whole, nil)
		if err != nil {
			t.Errorf("%d trees: %v", trees, err)
		} else if got, want := outcomeOf(t, m.Integer.Evaluator(), whole, []float32{3}), run(t, content, []float32{3}, 1)[0][0]; got != int(want) {
			t.Errorf("%d trees: the class is %d, and %v in the file", trees, got, want)
		}
	}
}

// A forest has 100 sums, of which the file reads one. That climbs to 512 and comes back, and in a float32 it loses every small leaf on the way.
func TestUnusedSumsOfAForestCannotHideTheRoundingOfAnother(t *testing.T) {
	checkAgreesIfProved(t, func(g graph) string {
		trees := func(count int, low, high float32) []onnx.Tree {
			return slices.Repeat([]onnx.Tree{{{Left: 1, Right: 2}, {Weights: []float32{0, low}}, {Weights: []float32{0, high}}}}, count)
		}
		zeros := []onnx.Tree{{{Weights: make([]float32, 100)}}} // every sum must get some weight
		_, sums := g.Forest(g.x, slices.Concat(zeros, trees(512, 1, 1), trees(2048, 0, 2.9e-5), trees(512, -1, -1)), 100, "NONE")
		return g.risks(g.op("Sum", graph{g.Builder, sums}.feature(1), g.list(-0.03), g.hugeAbove(3.5)))
	})
}
