package intmodel

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
)

// Interval holds the least and the greatest value that a number can take.
type Interval struct{ Min, Max int64 }

// Bounds holds an interval for each hidden unit's sum, and for each score. They
// come from interval arithmetic, layer by layer and tree by tree.
type Bounds struct{ Sums, Scores []Interval }

var errTooLarge = errors.New("a weight or a sum can exceed 2^60: use fewer bits for the weights, or a greater shift")

// Validate says what is wrong with the model, if anything.
func (m *Model) Validate() error {
	_, err := m.Bounds()
	return err
}

// Bounds validates the model, and returns its bounds.
func (m *Model) Bounds() (Bounds, error) {
	if err := errors.Join(ValidateRanges(m.Features), m.checkShape(), m.checkCuts()); err != nil {
		return Bounds{}, err
	}
	var inputs []Interval
	if len(m.Trees) == 0 {
		for _, r := range m.Features {
			inputs = append(inputs, Interval{int64(r.Min), int64(r.Max)})
		}
	}
	sums, err := layerBounds(m.Hidden, inputs)
	if err != nil {
		return Bounds{}, fmt.Errorf("hidden layer: %w", err)
	}
	if len(sums) > 0 {
		inputs = nil
		for _, sum := range sums {
			inputs = append(inputs, Interval{max(sum.Min, 0) >> m.Shift, max(sum.Max, 0) >> m.Shift})
		}
	}
	scores, err := layerBounds(m.Output, inputs)
	if err != nil {
		return Bounds{}, fmt.Errorf("output layer: %w", err)
	}
	for t, tree := range m.Trees {
		if err := m.addTree(scores, tree); err != nil {
			return Bounds{}, fmt.Errorf("tree %d: %w", t, err)
		}
	}
	return Bounds{sums, scores}, nil
}

// ValidateRanges says why these cannot be a model's features, if they cannot.
func ValidateRanges(features []Range) error {
	if len(features) < 1 || len(features) > MaxFeatures {
		return fmt.Errorf("an integer model has 1 to %d features, not %d", MaxFeatures, len(features))
	}
	if f := slices.IndexFunc(features, func(r Range) bool { return r.Min > r.Max }); f >= 0 {
		return fmt.Errorf("the range of feature %d is empty", f)
	}
	return nil
}

func (m *Model) checkShape() error {
	switch {
	case len(m.Hidden) > MaxHidden:
		return fmt.Errorf("an integer model has at most %d hidden units, not %d", MaxHidden, len(m.Hidden))
	case len(m.Trees) > MaxTrees:
		return fmt.Errorf("an integer model has at most %d trees, not %d", MaxTrees, len(m.Trees))
	case len(m.Hidden) > 0 && len(m.Trees) > 0:
		return errors.New("an integer model cannot have both a hidden layer and trees")
	case m.Shift < 0 || m.Shift > MaxShift || m.Shift > 0 && len(m.Hidden) == 0:
		return fmt.Errorf("the shift is 0 to %d, and 0 without a hidden layer", MaxShift)
	case len(m.Output) < 1 || m.Outcomes() > MaxOutcomes:
		return fmt.Errorf("an integer model has 2 to %d outcomes", MaxOutcomes)
	}
	return nil
}

func (m *Model) checkCuts() error {
	switch {
	case len(m.Output) > 1 && len(m.Cuts) > 0:
		return errors.New("only a model with one score has cuts")
	case len(m.Output) == 1 && (len(m.Cuts)%2 == 0 || !slices.IsSorted(m.Cuts)):
		return errors.New("a model with one score needs an odd number of cuts, in order")
	case m.ClassCut < -len(m.Cuts)/2 || m.ClassCut > len(m.Cuts)/2:
		return errors.New("the class must change at one of the cuts")
	case !fit(m.Cuts...):
		return errors.New("a cut exceeds 2^60")
	}
	return nil
}

func layerBounds(units []Unit, inputs []Interval) ([]Interval, error) {
	bounds := make([]Interval, len(units))
	var low, high, a, b big.Int
	for j, u := range units {
		if len(u.Weights) != len(inputs) {
			return nil, fmt.Errorf("unit %d has %d weights for %d inputs", j, len(u.Weights), len(inputs))
		}
		high.Set(low.SetInt64(u.Bias))
		for i, w := range u.Weights {
			least, most := inputs[i].Min, inputs[i].Max
			if w < 0 {
				least, most = most, least
			}
			low.Add(&low, b.Mul(a.SetInt64(w), b.SetInt64(least)))
			high.Add(&high, b.Mul(&a, b.SetInt64(most)))
		}
		if !low.IsInt64() || !high.IsInt64() || !fit(low.Int64(), high.Int64(), u.Bias) || !fit(u.Weights...) {
			return nil, errTooLarge
		}
		bounds[j] = Interval{low.Int64(), high.Int64()}
	}
	return bounds, nil
}

// addTree checks a tree, and widens the scores by its least and greatest leaves.
func (m *Model) addTree(scores []Interval, tree Tree) error {
	leaves := slices.Repeat([]Interval{{MaxValue, -MaxValue}}, len(scores))
	depths := []int{0} // of the subtrees that are still to come
	for _, node := range tree {
		if len(depths) == 0 {
			return errors.New("it has nodes after its last leaf")
		}
		depth := depths[len(depths)-1]
		depths = depths[:len(depths)-1]
		if err := m.checkNode(node, depth); err != nil {
			return err
		}
		if !node.IsLeaf() {
			depths = append(depths, depth+1, depth+1)
		}
		for c, v := range node.Values {
			leaves[c] = Interval{min(leaves[c].Min, v), max(leaves[c].Max, v)}
		}
	}
	if len(depths) > 0 {
		return errors.New("a subtree is missing")
	}
	for c := range scores {
		scores[c] = Interval{scores[c].Min + leaves[c].Min, scores[c].Max + leaves[c].Max}
		if !fit(scores[c].Min, scores[c].Max) {
			return errTooLarge
		}
	}
	return nil
}

func (m *Model) checkNode(node Node, depth int) error {
	switch {
	case depth > MaxDepth:
		return fmt.Errorf("it is deeper than %d splits", MaxDepth)
	case node.Feature < 0 || node.Feature >= len(m.Features):
		return fmt.Errorf("there is no feature %d", node.Feature)
	case node.IsLeaf() && (len(node.Values) != len(m.Output) || node.Feature != 0 || node.Threshold != 0):
		return errors.New("a leaf has a value for each score, and nothing else")
	case !fit(node.Values...):
		return errTooLarge
	}
	return nil
}

func fit(values ...int64) bool {
	return !slices.ContainsFunc(values, func(v int64) bool { return v < -MaxValue || v > MaxValue })
}
