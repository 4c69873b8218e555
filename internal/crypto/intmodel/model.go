// Package intmodel defines the integer models whose inference can be proved: what
// they compute, to the last bit, and how they are encoded.
//
// A model works on a list of values, which starts as a record's integer features.
// Each layer reads values that are already on the list, and appends its own. The last
// layer's values are the scores, which decide the outcomes. A convolution, an average,
// a scaler and batch normalisation are all weighted sums; max(a, b) is b + ReLU(a − b);
// and a category, or the mark of a missing value, is a feature like any other.
//
// Nothing overflows: [Model.Validate] refuses a model unless every number, partial
// sums included, stays within ±[MaxValue] for all features in range. Call it, or
// [Decode], before any other method.
//
// A proof's cost follows the bits that those numbers can take, so use no more
// precision than a model needs. docs/reference/protocol/integer-models.md has the same definitions.
package intmodel

import "github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"

// The limits of a model.
const (
	// MaxValue bounds the size of any weight, sum or cut. A float64 holds every such
	// integer, so a processor's vector unit computes with them exactly.
	MaxValue    = 1<<53 - 1
	MaxShift    = 52
	MaxFeatures = 1 << 14
	MaxValues   = 1 << 17 // on the list, with the features
	MaxHeads    = 32
	MaxOutcomes = 128  // of a head with several scores
	MaxBins     = 1024 // of a head with one
	MaxPieces   = 256  // of a table

	// MaxTreeValue bounds the size of what a tree tests, and of the sums of a forest's leaves.
	MaxTreeValue  = 1<<30 - 1
	MaxTreeInputs = walk.MaxColumns // the different values that a forest tests
	MaxLeaves     = 1 << 14         // of one tree
	MaxDepth      = 256             // the most splits on the way to a leaf
)

// Range holds the least and the greatest value of a feature.
type Range struct{ Min, Max int32 }

// Model maps a record's features to an outcome for each of its heads.
type Model struct {
	// Features are the challenge's ranges, which every enrolled record is within.
	Features []Range
	// The last of the layers is Linear, and has no shifts.
	Layers []Layer
	// Heads share out the scores, in order.
	Heads []Head
}

// Head turns some of a model's scores into an outcome.
type Head struct {
	// Scores is how many it takes. If there are several, the outcome is the class
	// with the highest score, and the first such class if there is a tie.
	Scores int
	// A head with one score has cuts, of which none is less than the one before. The outcome is the number of
	// cuts that the score is strictly above, which is its bin. Two classes with no histogram have one cut.
	Cuts []int64
	// Negative is the number of bins, from the lowest up, that predict class 0. It is 0 if the bins predict no class.
	Negative int
}

// Kind says how a layer makes its values.
type Kind int

// Below, t is a unit's sum divided by 2^Shift and rounded down.
const (
	Linear Kind = iota // a unit's value is t
	ReLU               // it is the greater of t and 0
	Step               // it is 1 if the sum is above 0, and else 0; there is no shift
	Lookup             // it is what the layer's table gives for t
	Forest             // it is the unit's bias, plus what the layer's trees add; there are no inputs and no shift
	// Product is like Linear, but a unit's sum is its bias plus its first input times its last. It has one or two,
	// with weights of 1, and each is a value that a tree could test.
	Product
)

// Layer makes one value for each of its units.
type Layer struct {
	Kind  Kind
	Units []Unit
	Table Table  // of a Lookup
	Trees []Tree // of a Forest
}

// Unit is the sum Bias + Σ Weights[i]·value[Inputs[i]], and a shift. A shift rounds
// down: add 2^(Shift−1) to the bias to round to the nearest.
type Unit struct {
	Inputs  []int32
	Weights []int64
	Bias    int64
	Shift   int
}

// Sum returns the unit's sum over one record's values.
func (u *Unit) Sum(values []int64) int64 {
	sum, weights := u.Bias, u.Weights[:len(u.Inputs)]
	for i, input := range u.Inputs {
		sum += weights[i] * values[input]
	}
	return sum
}

// Factors returns the two values that a unit of a Product layer multiplies.
func (u *Unit) Factors() (first, last int32) { return u.Inputs[0], u.Inputs[len(u.Inputs)-1] }

// Table is a piecewise-linear function. Its value at t is Intercepts[k] + Slopes[k]·t,
// where k is the number of Cuts that t is strictly above. The cuts are in order.
type Table struct{ Cuts, Slopes, Intercepts []int64 }

// Tree adds the numbers of the leaf that a record reaches to Width of its layer's units, from First on.
type Tree struct {
	// Nodes are in preorder: a split, its left subtree, its right subtree.
	Nodes        []Node
	First, Width int
	// Leaves has Width numbers for each leaf, from left to right.
	Leaves []int32
}

// Node is [Leaf], or a split that sends a record left if value Input is at most Threshold.
// That value is a feature, or comes from a Linear layer.
type Node struct{ Input, Threshold int32 }

// Leaf is the node that ends a path.
var Leaf = Node{Input: -1}

// Scores returns the units of the last layer.
func (m *Model) Scores() []Unit { return m.Layers[len(m.Layers)-1].Units }

// Outcomes returns the number of outcomes: bins for one score, else classes.
func (h *Head) Outcomes() int { return max(h.Scores, len(h.Cuts)+1) }

// Class returns the class that an outcome predicts.
func (h *Head) Class(outcome int) int {
	if len(h.Cuts) == 0 {
		return outcome
	}
	return int(above(int64(outcome)+1, int64(h.Negative)))
}

// Passed returns the number of cuts that t is strictly above. It has no branch that depends on t.
func Passed(t int64, cuts []int64) int {
	var passed int64
	for _, cut := range cuts {
		passed += above(t, cut)
	}
	return int(passed)
}

// Winner returns the place of the first of the highest scores. It has no branch that depends on them.
func Winner(scores []int64) int {
	best, at := scores[0], int64(0)
	for c, score := range scores {
		better := -above(score, best)
		best ^= better & (best ^ score)
		at ^= better & (at ^ int64(c))
	}
	return int(at)
}

// above returns 1 if a > b, and else 0.
func above(a, b int64) int64 { return int64(uint64(b-a) >> 63) }
