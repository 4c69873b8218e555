package forest

import (
	"cmp"
	"errors"
	"math"
	"slices"
)

// maxWeights bounds the table of leaves, and those that lead to it.
const maxWeights = 8 << 20

// addWeights fills the table of leaves. In a boosted model each tree adds to one
// score, and its leaves hold one number. Other trees' leaves hold one for every
// score. To add a zero for a missing weight is exact, since a sum is never -0.
func (c *compiler) addWeights(a attributes, leaves []int) error {
	prefix := "target"
	if c.finish.classifier {
		prefix = "class"
	}
	treeIDs, nodeIDs := a[prefix+"_treeids"].GetInts(), a[prefix+"_nodeids"].GetInts()
	scores, weights := a[prefix+"_ids"].GetInts(), a[prefix+"_weights"].GetFloats()
	width := c.finish.width
	c.stride = (width + vector - 1) / vector * vector
	if len(c.trees)*width > maxWeights || block*c.stride > maxWeights {
		return errTooManyWeights
	}

	counts := make([]int32, len(c.trees)*width) // of weights, by tree and score
	t := 0
	for i, score := range scores {
		t = c.findTree(treeIDs[i], t)
		counts[t*width+int(score)]++
	}
	size, always, ever := 0, make([]bool, width), make([]bool, width)
	for t := range c.trees {
		tree, given := &c.trees[t], 0
		for score, count := range counts[t*width:][:width] {
			if count > 0 {
				tree.first, tree.width, given = score, tree.width+1, given+int(count)
				always[score], ever[score] = always[score] || int(count) == leaves[t], true
			}
		}
		if tree.width != 1 {
			tree.first, tree.width = 0, c.stride
		}
		// Admission charged for the weights that are given, and not for our zeros.
		if leaves[t]*tree.width > 4*(given+leaves[t]*vector) {
			return errors.New("a tree's leaves would be mostly zeros")
		}
		tree.weights, size = size, size+leaves[t]*tree.width
	}
	if size > maxWeights {
		return errTooManyWeights
	}

	c.weights = make([]float32, size)
	seen := make([]bool, size)
	for i, weight := range weights {
		t = c.findTree(treeIDs[i], t)
		tree, leaf := &c.trees[t], c.leaf[c.index[c.starts[t]+int(nodeIDs[i])]]
		at := tree.weights + int(leaf)*tree.width + int(scores[i]) - tree.first
		if seen[at] || !(math.Abs(float64(weight)) <= math.MaxFloat32) {
			return errors.New("a weight is repeated or not finite")
		}
		c.weights[at], seen[at] = weight, true
		c.finish.negative = c.finish.negative || weight < 0
	}
	return c.finish.setScored(always, ever)
}

var errTooManyWeights = errors.New("the leaves would take too much memory")

// findTree returns the position of the tree with the given id, which is mostly the guess.
func (c *compiler) findTree(id int64, guess int) int {
	if c.treeIDs[c.starts[guess]] == id {
		return guess
	}
	t, _ := slices.BinarySearchFunc(c.starts, id, func(start int, id int64) int { return cmp.Compare(c.treeIDs[start], id) })
	return t
}
