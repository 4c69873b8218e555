package quantize

import (
	"math"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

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

// The integer model's margin is exactly 0 for all but the few records with a huge score, and the file's is not.
func TestTheExportBreaksTiesAsTheScoredModelDoes(t *testing.T) {
	checkIsExportedAsScored(t, func(g graph) string {
		return g.risks(g.scaled(g.op("Add", g.noise(), g.hugeAbove(3.5)), 0.01))
	})
}

// It is a forest of 20 trees as skl2onnx writes it. Above 0, half of them vote for class 1, and in a float32 ten votes of 1/20 are over one half.
func TestAForestsExportBreaksTiesAsItsIntegerModelDoes(t *testing.T) {
	checkIsExportedAsScored(t, func(g graph) string {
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
		m, err := inBins(must(model.Admit(content, model.Task{Shape: []int{1}, Heads: model.Classifier(2)})), whole, nil)
		if err != nil {
			t.Errorf("%d trees: %v", trees, err)
		} else if got, want := outcomeOf(t, m.Integer.Evaluator(), whole, []float32{3}), run(t, content, []float32{3}, 1)[0][0]; got != int(want) {
			t.Errorf("%d trees: the class is %d, and %v in the file", trees, got, want)
		}
	}
}

func checkIsExportedAsScored(t *testing.T, scores func(graph) string) {
	admitted := must(model.Admit(file(scores), model.Task{Shape: []int{2}, Heads: model.Classifier(2)}))
	checkExport(t, t.Name(), must(inBins(admitted, scales, binningtest.Equal(16))), randomRecords(2000))
}
