package native

import (
	"math/rand/v2"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// tryRandom reports whether the seed's ensemble was admitted and compiled.
func tryRandom(t *testing.T, seed uint64) bool {
	r := rand.New(rand.NewPCG(seed, 0))
	e := randomEnsemble(r)
	m, err := model.Admit(e.file(), model.Task{Shape: []int{e.features}, Heads: model.Classifier(max(2, e.width))})
	if err != nil {
		return false
	}
	p, err := Compile(m)
	if err != nil {
		return false
	}
	if err := compare(t, m, p, randomRecords(r, oneOf(r, 1, 7, walk.Block, 2*lanes+3), e.features)); err != nil {
		t.Errorf("seed %d (modes %v, missing %v, %s): %v", seed, e.modes, e.missing, m.Nodes[0].Ensemble.Transform, err)
	}
	return true
}

func TestRandomEnsemblesMatchTheRuntime(t *testing.T) { compareSeeds(t, 150, tryRandom) }

// balanced returns a tree with so many leaves, whose tests go round the features.
func balanced(r *rand.Rand, leaves, features int) onnx.Tree {
	tree := make(onnx.Tree, 2*leaves-1)
	for i := range tree {
		tree[i] = onnx.TreeNode{Weights: []float32{r.Float32()}}
		if i < leaves-1 {
			tree[i] = onnx.TreeNode{Feature: i % features, Threshold: r.Float32() - 0.5, Left: 2*i + 1, Right: 2*i + 2}
		}
	}
	return tree
}

func TestLimits(t *testing.T) {
	r := rand.New(rand.NewPCG(0, 0))
	changed := func(change func(onnx.Tree)) onnx.Tree {
		tree := balanced(r, 2, 1)
		change(tree)
		return tree
	}
	for _, c := range []struct {
		name     string
		tree     onnx.Tree
		features int
		reason   string // for declining
	}{
		{"the largest tree", balanced(r, walk.MaxNodes/2+1, 50), 50, ""},
		{"a larger tree", balanced(r, walk.MaxNodes/2+2, 50), 50, "too many nodes"},
		{"the most features", balanced(r, 9000, walk.MaxColumns), walk.MaxColumns, ""},
		{"more features", balanced(r, 9000, walk.MaxColumns+1), walk.MaxColumns + 1, "too many features"},
		{"a threshold of NaN", changed(func(t onnx.Tree) { t[0].Threshold = nan }), 1, "NaN"},
		{"an infinite weight", changed(func(t onnx.Tree) { t[1].Weights[0] = infinity }), 1, "not finite"},
	} {
		t.Run(c.name, func(t *testing.T) {
			b := onnx.NewBuilder()
			_, scores := b.Forest(b.Input("x", onnx.DataType_FLOAT, c.features), []onnx.Tree{c.tree}, 2, "NONE")
			b.Output(scores, onnx.DataType_FLOAT, 2)
			check(t, admit(b.Model().Bytes(), c.features, 2), randomRecords(r, 200_000/c.features, c.features), c.reason)
		})
	}
}

// The runtime merges these two tests for equality, and so gets them wrong. We must
// either do likewise or decline.
func TestChainsThatTheRuntimeMerges(t *testing.T) {
	for name, c := range map[string]struct {
		yes     int
		missing []int64
	}{
		"leaves whose first weights are equal": {4, []int64{0, 0, 0, 0, 0}},
		"only the second takes NaN":            {2, []int64{0, 1, 0, 0}},
	} {
		tree := onnx.Tree{
			{Threshold: 1, Left: 2, Right: 1}, {Threshold: 2, Left: c.yes, Right: 3},
			{Weights: []float32{0, 1, 0}}, {Weights: []float32{1, 0, 0}}, {Weights: []float32{0, 0, 1}},
		}[:len(c.missing)]
		b := onnx.NewBuilder()
		_, scores := b.Forest(b.Input("x", onnx.DataType_FLOAT, 1), []onnx.Tree{tree}, 3, "NONE")
		b.Output(scores, onnx.DataType_FLOAT, 3)
		n := b.Model().Graph.Node[0]
		for _, a := range n.Attribute {
			if a.Name == "nodes_modes" {
				a.Strings[0], a.Strings[1] = []byte("BRANCH_EQ"), []byte("BRANCH_EQ")
			}
		}
		n.Attribute = append(n.Attribute, onnx.Ints("nodes_missing_value_tracks_true", c.missing...))
		m := must(model.Admit(b.Model().Bytes(), model.Task{Shape: []int{1}, Heads: model.Classifier(3)}))
		if p, err := Compile(m); err == nil {
			if err := compare(t, m, p, []float32{1, 2, 3, nan}); err != nil {
				t.Errorf("%s: %v", name, err)
			}
		}
	}
}

func FuzzEnsemblesAgainstTheRuntime(f *testing.F) {
	f.Add(uint64(810)) // a mean of -0
	f.Fuzz(func(t *testing.T, seed uint64) { tryRandom(t, seed) })
}
