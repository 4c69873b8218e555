package quantize

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/ledger/binning/binningtest"
)

var searchedGraphs = flag.Int("graphs", 2100, "how many random graphs to compare with their integer models")

// randomChain returns a file of a few steps, many of which test a computed value. Its constants are often round, so that ties are common.
func randomChain(seed uint64) []byte {
	r := rand.New(rand.NewPCG(seed, 0))
	number := func() float32 {
		return []float32{0, 1, -1, 0.5, 2, 0.1, 0.3, float32(r.NormFloat64()), float32(r.NormFloat64())}[r.IntN(9)]
	}
	return file(func(g graph) string {
		values := []string{g.x}
		pair := func() string { return g.list(number(), number()) }
		for range 1 + r.IntN(6) {
			x, other, next := values[len(values)-1], values[r.IntN(len(values))], ""
			switch r.IntN(9) {
			case 0, 1:
				next = g.op("MatMul", x, g.matrix(2, number(), number(), number(), number()))
			case 2, 3:
				next = g.op([]string{"Add", "Sub", "Mul"}[r.IntN(3)], x, pair())
			case 4:
				next = g.op([]string{"Add", "Sub"}[r.IntN(2)], x, other)
			case 5:
				next = g.op([]string{"Relu", "Relu", "LeakyRelu", "Tanh", "Sigmoid"}[r.IntN(5)], x)
			case 6, 7:
				test := g.op([]string{"Greater", "Less", "GreaterOrEqual"}[r.IntN(3)], x, []string{pair(), pair(), other}[r.IntN(3)])
				next = g.op("Where", test, pair(), pair())
			default:
				tree := onnx.Tree{{Feature: r.IntN(2), Threshold: number(), Left: 1, Right: 2}, {Weights: []float32{number(), number(), 0}}, {Weights: []float32{number(), number(), 1}}}
				_, scores := g.Forest(x, []onnx.Tree{tree}, 3, "NONE")
				next = g.op("MatMul", scores, g.matrix(3, 1, 0, 0, 1, 1, 1))
			}
			values = append(values, next)
		}
		return g.risks(g.one(values[len(values)-1]))
	})
}

// A record within a rounding error of a threshold may fall on either side, so a few may differ. Many may not.
func TestRandomGraphsAgreeWithTheirIntegerModels(t *testing.T) {
	const records = 1000
	features, proved := randomRecords(records), 0
	for seed := range *searchedGraphs {
		content := randomChain(uint64(seed))
		admitted := must(model.Admit(content, model.Task{Shape: []int{2}, Heads: model.Classifier(2)}))
		m, err := inBins(admitted, scales, binningtest.Equal(16))
		if err != nil {
			continue
		}
		proved++
		want, differ := run(t, content, features, 2)[0], 0
		for i, risk := range m.Risks(integersOf(t, scales, features)) {
			if math.Abs(float64(risk)-want[2*i+1]) > 0.01 {
				differ++
			}
		}
		if differ > records/50 {
			t.Errorf("graph %d differs on %d records of %d:\n%s", seed, differ, records, describe(admitted))
		}
	}
	t.Logf("%d were proved", proved)
	if proved < *searchedGraphs/3 {
		t.Errorf("only %d were proved", proved)
	}
}

func describe(m *model.Model) string {
	names, lines := map[string]string{}, []string(nil)
	for _, c := range m.Constants {
		names[c.Name] = fmt.Sprintf("%.3g", c.Numbers())
	}
	for _, n := range m.Nodes {
		line := fmt.Sprint(n.Output, " = ", n.OpType)
		for _, input := range n.Input {
			line += " " + cmp.Or(names[input], input)
		}
		if n.Ensemble != nil {
			root := n.Ensemble.Trees[0].Nodes[n.Ensemble.Trees[0].Root]
			line += fmt.Sprint(" whose feature ", root.Feature, " is at most ", root.Threshold)
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n")
}

// Python writes a CatBoost model's statistics of categories as such trees.
func TestATreeMayTestAnotherOnlyWhereNoLeafIsNearTheThreshold(t *testing.T) {
	for threshold, proved := range map[float32]bool{0.5: true, 1: false, 0.99999: false, 1.00001: false, 0: false} {
		content := file(func(g graph) string {
			tree := func(x string, threshold float32) string {
				return g.Op("ai.onnx.ml.TreeEnsembleRegressor", []string{x}, onnx.Int("n_targets", 1),
					onnx.Ints("nodes_treeids", 0, 0, 0), onnx.Ints("nodes_nodeids", 0, 1, 2), onnx.Ints("nodes_featureids", 0, 0, 0),
					onnx.Strings("nodes_modes", "BRANCH_LEQ", "LEAF", "LEAF"), onnx.Floats("nodes_values", threshold, 0, 0),
					onnx.Ints("nodes_truenodeids", 1, 0, 0), onnx.Ints("nodes_falsenodeids", 2, 0, 0),
					onnx.Ints("target_treeids", 0, 0), onnx.Ints("target_nodeids", 1, 2), onnx.Ints("target_ids", 0, 0), onnx.Floats("target_weights", 0, 1))
			}
			return g.risks(tree(tree(g.x, 0.25), threshold))
		})
		admitted := must(model.Admit(content, model.Task{Shape: []int{2}, Heads: model.Classifier(2)}))
		if _, err := inBins(admitted, scales, binningtest.Equal(16)); (err == nil) != proved {
			t.Errorf("with leaves of 0 and 1, a test at %v gave %v", threshold, err)
		}
	}
}
