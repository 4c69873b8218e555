// Package intmodel defines the integer models whose inference can be proved: what
// they compute, to the last bit, and how they are encoded.
//
// A model maps a record's integer features to scores, and the scores to an
// outcome. Nothing is clamped and nothing overflows: [Model.Validate] refuses a
// model unless every number stays within ±[MaxValue] for all features in range.
// Call it, or [Decode], before any other method.
//
// A proof's cost follows the bits that those numbers can take, so use no more
// precision than a model needs. docs/protocol.md has the same definitions.
package intmodel

// The limits of a model.
const (
	MaxValue    = 1 << 60 // the size of any weight, bias, sum, score or cut
	MaxFeatures = 256
	MaxHidden   = 256
	MaxOutcomes = 128
	MaxTrees    = 256
	MaxDepth    = 12 // the most splits on the way to a leaf
	MaxShift    = 60
)

// Range holds the least and the greatest value of a feature.
type Range struct{ Min, Max int32 }

// Model is a linear model, a network with one hidden layer, or a sum of trees.
type Model struct {
	// Features are the challenge's ranges, which every enrolled record is within.
	Features []Range

	// Hidden is a network's hidden layer. Unit j gives max(sum_j, 0) >> Shift,
	// which rounds down: add 2^(Shift−1) to its bias to round to the nearest.
	Hidden []Unit
	Shift  int

	// Output has a unit for each score. It reads the hidden units if there are
	// any, and else the features. In a model with trees it has biases alone.
	Output []Unit
	// Trees each add one leaf's values to the scores.
	Trees []Tree

	// Cuts is empty if there are several scores. The outcome is then the class
	// with the highest score, and the first such class if there is a tie.
	//
	// A model of two classes has one score, its logit, and an odd number of cuts,
	// none less than the one before. The outcome is the number of cuts that the
	// score is strictly above, which is its bin in the histogram of risk. With no
	// histogram, there is one cut.
	Cuts []int64
	// ClassCut says at which cut the class changes from 0 to 1, counted from the middle one.
	ClassCut int
}

// Unit is the sum Bias + Σ Weights[i]·input[i].
type Unit struct {
	Weights []int64
	Bias    int64
}

// Tree lists its nodes in preorder: a split, its left subtree, its right subtree.
type Tree []Node

// Node is a leaf if it has Values, one for each score. Otherwise it is a split,
// which sends a record left if its Feature is at most Threshold.
type Node struct {
	Feature   int
	Threshold int32
	Values    []int64
}

// IsLeaf reports whether n is a leaf.
func (n *Node) IsLeaf() bool { return len(n.Values) > 0 }

// Classes returns the number of classes.
func (m *Model) Classes() int { return max(len(m.Output), 2) }

// Outcomes returns the number of outcomes: bins for one score, else classes.
func (m *Model) Outcomes() int { return max(len(m.Output), len(m.Cuts)+1) }

// Class returns the class that an outcome predicts.
func (m *Model) Class(outcome int) int {
	if len(m.Cuts) == 0 {
		return outcome
	}
	return int(above(int64(outcome), int64(len(m.Cuts)/2+m.ClassCut)))
}
