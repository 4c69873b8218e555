package sandbox

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/ort"
)

// The runtime writes an ensemble's scores by rules that depend on the classes, the base values, the signs of the weights and
// the leaves that a record reaches. A score that it left unwritten would hold another record's value.
func TestNoRecordAffectsAnotherInRandomForests(t *testing.T) {
	if err := ort.Load(); err != nil {
		t.Fatal(err)
	}
	for seed := *firstSeed; seed < *firstSeed+*graphs; seed++ {
		g := forestGraph(uint64(seed))
		if err := g.check(); err != nil {
			t.Errorf("graph %d: %v\n%s", seed, err, g)
		}
	}
}

// forestGraph returns the first ensemble that admission accepts. It comes after a step that leaves a record's values in freed memory.
func forestGraph(seed uint64) *randomGraph {
	for g := (&randomGraph{Rand: rand.New(rand.NewPCG(seed, 2))}); ; {
		g.Builder = onnx.NewBuilder()
		x := g.Input("x", onnx.DataType_FLOAT, searchedFeatures)
		wide := g.Op("Abs", []string{g.Op("MatMul", []string{x, g.floats(searchedFeatures, anyOf(g, 2, 3, 64))})})
		in := g.Op("MatMul", []string{wide, g.floats(g.widthOf(), searchedFeatures)})
		g.Output(g.Op("MatMul", []string{x, g.floats(searchedFeatures, 1)}), onnx.DataType_FLOAT, 1)
		g.values = g.ensemble(in)
		if m, err := model.Admit(g.Model().Bytes(), model.Task{Shape: []int{searchedFeatures}, Heads: model.Classifier(2)}); err == nil {
			g.admitted = m
			return g
		}
	}
}

// widthOf returns the last axis of the latest constant.
func (g *randomGraph) widthOf() int {
	constants := g.Model().Graph.Initializer
	return int(constants[len(constants)-1].Dims[1])
}

// ensemble adds stumps whose leaves have weights for only some of the sums, and returns the node's outputs.
func (g *randomGraph) ensemble(x string) []string {
	classifier, width, prefix := g.IntN(3) > 0, anyOf(g, 1, 2, 2, 2, 3), "target"
	if classifier {
		prefix = "class"
	}
	trees, nodes, features := onnx.Ints("nodes_treeids"), onnx.Ints("nodes_nodeids"), onnx.Ints("nodes_featureids")
	leafTrees, leaves, sums := onnx.Ints(prefix+"_treeids"), onnx.Ints(prefix+"_nodeids"), onnx.Ints(prefix+"_ids")
	count, usual := anyOf(g, 1, 2, 90), 1+g.IntN(1<<width-1)
	irregular := count < 3 && g.IntN(2) == 0
	for tree := range int64(count) {
		trees.Ints, nodes.Ints = append(trees.Ints, tree, tree, tree), append(nodes.Ints, 0, 1, 2)
		features.Ints = append(features.Ints, g.Int64N(searchedFeatures), 0, 0)
		for _, leaf := range []int64{1, 2} {
			weighted := usual
			if irregular {
				weighted = g.IntN(1 << width)
			}
			for sum := range int64(width) {
				if weighted>>sum&1 == 1 {
					leafTrees.Ints, leaves.Ints, sums.Ints = append(leafTrees.Ints, tree), append(leaves.Ints, leaf), append(sums.Ints, sum)
				}
			}
		}
	}
	weights := onnx.Floats(prefix+"_weights", g.numbers(len(sums.Ints))...)
	if g.IntN(2) == 0 {
		for i, w := range weights.Floats {
			weights.Floats[i] = max(w, -w)
		}
	}
	attributes := []*onnx.Attribute{
		trees, nodes, features, leafTrees, leaves, sums, weights, onnx.Floats("nodes_values", g.numbers(3*count)...),
		onnx.Ints("nodes_truenodeids", slices.Repeat([]int64{1, 0, 0}, count)...), onnx.Ints("nodes_falsenodeids", slices.Repeat([]int64{2, 0, 0}, count)...),
		onnx.Strings("nodes_modes", slices.Repeat([]string{"BRANCH_" + anyOf(g, "LEQ", "GT", "EQ", "NEQ"), "LEAF", "LEAF"}, count)...),
		onnx.String("post_transform", anyOf(g, "NONE", "LOGISTIC", "SOFTMAX")),
	}
	if bases := anyOf(g, 0, 1, width); bases > 0 {
		attributes = append(attributes, onnx.Floats("base_values", g.numbers(bases)...))
	}
	if classifier {
		return g.Ops(onnx.DomainML+".TreeEnsembleClassifier", []string{x}, 2, append(attributes, onnx.Ints("classlabels_int64s", []int64{0, 1, 2}[:width]...))...)
	}
	attributes = append(attributes, onnx.Int("n_targets", int64(width)), onnx.String("aggregate_function", anyOf(g, "SUM", "AVERAGE")))
	return g.Ops(onnx.DomainML+".TreeEnsembleRegressor", []string{x}, 1, attributes...)
}
