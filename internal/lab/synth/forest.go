package synth

import (
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/eval/records"
)

// A forest is bagged, randomised trees whose leaves hold class probabilities, divided by the number of trees. Every
// tree is complete, so that a model costs what its workload says.
type forest struct {
	public *records.Set
	trees  []onnx.Tree
}

func growForest(rng *rand.Rand, public *records.Set, count, depth int) *forest {
	classes := len(public.Schema.Targets[0].Classes)
	even := slices.Repeat([]float32{1 / float32(classes)}, classes)
	g := grower{rng: rng, public: public, share: 1 / float32(count), sides: make([]int, 2*classes)}
	f := &forest{public: public}
	bag := make([]int, min(max(32<<depth, 1024), public.Len()))
	for range count {
		for i := range bag {
			bag[i] = rng.IntN(public.Len())
		}
		g.tree = make(onnx.Tree, 0, 2<<depth-1)
		g.grow(bag, even, depth)
		f.trees = append(f.trees, g.tree)
	}
	return f
}

type grower struct {
	rng    *rand.Rand
	public *records.Set
	share  float32 // of one tree in the forest's vote
	tree   onnx.Tree
	sides  []int // scratch for purity
}

// grow adds a subtree for the records in bag, and returns the index of its root.
func (g *grower) grow(bag []int, prior []float32, depth int) int {
	index := len(g.tree)
	g.tree = append(g.tree, onnx.TreeNode{})
	chances := g.chances(bag, prior)
	if depth == 0 {
		g.tree[index].Weights = g.leaf(chances)
		return index
	}
	node := g.bestSplit(bag)
	left := 0
	for i, record := range bag {
		if goesLeft(node, g.public.Row(record)) {
			bag[i], bag[left] = bag[left], record
			left++
		}
	}
	node.Left = g.grow(bag[:left], chances, depth-1)
	node.Right = g.grow(bag[left:], chances, depth-1)
	g.tree[index] = node
	return index
}

func goesLeft(node onnx.TreeNode, row []float32) bool { return row[node.Feature] <= node.Threshold }

// chances returns the share of each class in bag. The parent's counts as one more record, so that bag may be empty.
func (g *grower) chances(bag []int, prior []float32) []float32 {
	chances := slices.Clone(prior)
	for _, record := range bag {
		chances[g.public.Labels[record]]++
	}
	for class := range chances {
		chances[class] /= float32(len(bag) + 1)
	}
	return chances
}

// leaf keeps only class 1's weight if there are two classes, as skl2onnx does and ONNX Runtime's label expects.
func (g *grower) leaf(chances []float32) []float32 {
	for class := range chances {
		chances[class] *= g.share
	}
	if len(chances) == 2 {
		return chances[1:]
	}
	return chances
}

// bestSplit tries a few random features, each at the value of a random record.
func (g *grower) bestSplit(bag []int) (best onnx.TreeNode) {
	features := len(g.public.Schema.Features)
	bestPurity := float32(-1)
	for range 2 + int(sqrt(float32(features))) {
		record := g.rng.IntN(g.public.Len())
		if len(bag) > 0 {
			record = bag[record%len(bag)]
		}
		node := onnx.TreeNode{Feature: g.rng.IntN(features)}
		node.Threshold = g.public.Row(record)[node.Feature]
		if purity := g.purity(bag, node); purity > bestPurity {
			best, bestPurity = node, purity
		}
	}
	return best
}

// purity is highest for the split with the least Gini impurity.
func (g *grower) purity(bag []int, node onnx.TreeNode) (purity float32) {
	classes, features := len(g.sides)/2, len(g.public.Schema.Features)
	column := g.public.Features[node.Feature:]
	clear(g.sides)
	for _, record := range bag {
		side := 0
		if column[record*features] > node.Threshold {
			side = classes
		}
		g.sides[side+g.public.Labels[record]]++
	}
	for side := range slices.Chunk(g.sides, classes) {
		size, squares := 0, 0
		for _, count := range side {
			size, squares = size+count, squares+count*count
		}
		purity += float32(squares) / float32(max(size, 1))
	}
	return purity
}

// nudge lowers the weight that counts most in a close vote. Most other weights decide no record's class, and raising
// one could take a probability above 1.
func (f *forest) nudge(rng *rand.Rand) {
	var closest []float32
	var class int
	least := float32(2)
	for range 200 {
		row := f.public.Row(rng.IntN(f.public.Len()))
		if top, margin := f.vote(row); margin < least {
			closest, class, least = row, top, margin
		}
	}
	strongest := leafOf(f.trees[0], closest)
	for _, tree := range f.trees {
		if leaf := leafOf(tree, closest); leaf[class] > strongest[class] {
			strongest = leaf
		}
	}
	strongest[class] *= between(rng, 0.05, 0.5)
}

// vote returns which of the leaves' weights has the largest sum for a record, and how far that is from a tie.
func (f *forest) vote(row []float32) (top int, margin float32) {
	sums := slices.Clone(leafOf(f.trees[0], row))
	for _, tree := range f.trees[1:] {
		addScaled(sums, 1, leafOf(tree, row))
	}
	if len(sums) == 1 {
		return 0, max(sums[0]-0.5, 0.5-sums[0])
	}
	top = slices.Index(sums, slices.Max(sums))
	slices.Sort(sums)
	return top, sums[len(sums)-1] - sums[len(sums)-2]
}

func leafOf(tree onnx.Tree, row []float32) []float32 {
	node := tree[0]
	for node.Weights == nil {
		if goesLeft(node, row) {
			node = tree[node.Left]
		} else {
			node = tree[node.Right]
		}
	}
	return node.Weights
}

func (f *forest) export() *onnx.Model {
	classes := len(f.public.Schema.Targets[0].Classes)
	b := onnx.NewBuilder()
	x := b.Input(inputName, onnx.DataType_FLOAT, len(f.public.Schema.Features))
	label, probabilities := b.Forest(x, f.trees, classes, "NONE")
	b.Output(label, onnx.DataType_INT64)
	b.Output(probabilities, onnx.DataType_FLOAT, classes)
	return b.Model()
}
