package intmodel

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// Interval holds the least and the greatest value that a number can take.
type Interval struct{ Min, Max int64 }

// Size returns the greatest absolute value in the interval.
func (i Interval) Size() int64 { return max(i.Max, -i.Min) }

// Bounds holds an interval for each value on a model's list, and for the sum that it is made
// from. A feature is its own sum. They come from interval arithmetic, layer by layer and tree by tree.
type Bounds struct {
	Sums, Values []Interval
	testable     []bool // by a tree
}

var errTooLarge = errors.New("a weight or a sum can reach 2^53: use fewer bits for the weights, or a greater shift")

// Validate says what is wrong with the model, if anything.
func (m *Model) Validate() error {
	_, err := m.Bounds()
	return err
}

// Bounds validates the model, and returns its bounds.
func (m *Model) Bounds() (*Bounds, error) {
	if err := errors.Join(ValidateRanges(m.Features), m.checkScores()); err != nil {
		return nil, err
	}
	b := NewBounds(m.Features)
	for i := range m.Layers {
		if err := b.Add(&m.Layers[i]); err != nil {
			return nil, fmt.Errorf("layer %d: %w", i, err)
		}
	}
	return b, nil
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

func (m *Model) checkScores() error {
	if len(m.Layers) == 0 || m.Layers[len(m.Layers)-1].Kind != Linear || slices.ContainsFunc(m.Scores(), isShifted) {
		return errors.New("the last layer must be linear, and have no shifts")
	}
	if len(m.Heads) < 1 || len(m.Heads) > MaxHeads {
		return fmt.Errorf("an integer model has 1 to %d heads", MaxHeads)
	}
	scores := 0
	for _, h := range m.Heads {
		switch {
		case h.Scores < 1 || h.Outcomes() < 2 || h.Scores > MaxOutcomes || h.Outcomes() > MaxBins:
			return fmt.Errorf("a head has 1 to %d scores, and 2 to %d outcomes", MaxOutcomes, MaxBins)
		case h.Scores > 1 && (len(h.Cuts) > 0 || h.Negative != 0):
			return errors.New("only a head with one score has cuts")
		case h.Negative < 0 || h.Negative > len(h.Cuts):
			return errors.New("the class must change at one of the cuts")
		case !slices.IsSorted(h.Cuts) || !fit(h.Cuts...):
			return errors.New("the cuts must be in order, and below 2^53")
		}
		scores += h.Scores
	}
	if scores != len(m.Scores()) {
		return fmt.Errorf("the heads take %d scores, and the last layer gives %d", scores, len(m.Scores()))
	}
	return nil
}

func isShifted(u Unit) bool { return u.Shift != 0 }

// NewBounds returns the bounds of a model that has no layers yet.
func NewBounds(features []Range) *Bounds {
	b := new(Bounds)
	for _, r := range features {
		b.append(Interval{int64(r.Min), int64(r.Max)}, Interval{int64(r.Min), int64(r.Max)}, true)
	}
	return b
}

func (b *Bounds) append(sum, value Interval, linear bool) {
	b.Sums, b.Values = append(b.Sums, sum), append(b.Values, value)
	b.testable = append(b.testable, linear && value.Size() <= MaxTreeValue)
}

// Add validates the next layer, and appends its bounds. After an error, b is of no use.
func (b *Bounds) Add(l *Layer) (err error) {
	if err := l.checkShape(MaxValues - len(b.Values)); err != nil {
		return err
	}
	sums := make([]Interval, len(l.Units))
	for j := range l.Units {
		sums[j], err = b.sum(&l.Units[j])
		if err == nil && l.Kind == Product {
			sums[j], err = b.product(&l.Units[j])
		}
		if err != nil {
			return fmt.Errorf("unit %d: %w", j, err)
		}
	}
	if err := b.addTrees(sums, l.Trees); err != nil {
		return err
	}
	for j, sum := range sums {
		value := Interval{sum.Min >> l.Units[j].Shift, sum.Max >> l.Units[j].Shift}
		switch l.Kind {
		case ReLU:
			value = Interval{max(value.Min, 0), max(value.Max, 0)}
		case Step:
			value = Interval{above(value.Min, 0), above(value.Max, 0)}
		case Lookup:
			value, err = l.Table.over(value)
			if err != nil {
				return fmt.Errorf("unit %d: %w", j, err)
			}
		}
		b.append(sum, value, l.Kind == Linear)
	}
	return nil
}

func (l *Layer) checkShape(room int) error {
	t, pieces := l.Table, 0
	if l.Kind == Lookup {
		pieces = len(t.Cuts) + 1
	}
	switch {
	case l.Kind < Linear || l.Kind > Product:
		return errors.New("its kind is unknown")
	case len(l.Units) < 1 || len(l.Units) > room:
		return fmt.Errorf("a layer has at least one unit, and a model at most %d features and units", MaxValues)
	case (l.Kind == Step || l.Kind == Forest) && slices.ContainsFunc(l.Units, isShifted):
		return errors.New("steps and forests have no shifts")
	case (l.Kind == Forest) != (len(l.Trees) > 0):
		return errors.New("a forest has trees, and no other layer has")
	case l.Kind == Forest && slices.ContainsFunc(l.Units, func(u Unit) bool { return len(u.Inputs) > 0 }):
		return errors.New("a forest's units have no inputs")
	case len(t.Cuts) != max(pieces-1, 0) || len(t.Slopes) != pieces || len(t.Intercepts) != pieces || pieces > MaxPieces:
		return fmt.Errorf("only a lookup has a table, with a slope and an intercept for each of at most %d pieces", MaxPieces)
	case !slices.IsSorted(t.Cuts) || !fit(t.Cuts...) || !fit(t.Slopes...) || !fit(t.Intercepts...):
		return errors.New("a table's cuts must be in order, and its numbers below 2^53")
	}
	return nil
}

func (b *Bounds) sum(u *Unit) (Interval, error) {
	switch {
	case len(u.Inputs) != len(u.Weights):
		return Interval{}, fmt.Errorf("it has %d weights for %d inputs", len(u.Weights), len(u.Inputs))
	case u.Shift < 0 || u.Shift > MaxShift:
		return Interval{}, fmt.Errorf("a shift is 0 to %d", MaxShift)
	}
	sum, size, last := Interval{u.Bias, u.Bias}, math.Abs(float64(u.Bias)), int32(-1)
	for i, input := range u.Inputs {
		if input <= last || int(input) >= len(b.Values) {
			return Interval{}, errors.New("its inputs must be earlier values, in ascending order")
		}
		w, in := u.Weights[i], b.Values[input]
		sum.Min, sum.Max = sum.Min+min(w*in.Min, w*in.Max), sum.Max+max(w*in.Min, w*in.Max)
		size, last = size+sizeOf(w, in), input
	}
	if size > MaxValue || !fit(u.Weights...) {
		return Interval{}, errTooLarge
	}
	return sum, nil
}

// product is the bounds of a unit of a Product layer, whose inputs have been checked.
func (b *Bounds) product(u *Unit) (Interval, error) {
	isFactor := func(i int) bool { return u.Weights[i] == 1 && b.testable[u.Inputs[i]] }
	if n := len(u.Inputs); n < 1 || n > 2 || !isFactor(0) || !isFactor(n-1) {
		return Interval{}, errors.New("a product has one or two features or linear units, which stay below 2^30, with weights of 1")
	}
	first, last := u.Factors()
	x, y := b.Values[first], b.Values[last]
	if max(u.Bias, -u.Bias)+x.Size()*y.Size() > MaxValue {
		return Interval{}, errTooLarge
	}
	corners := []int64{x.Min * y.Min, x.Min * y.Max, x.Max * y.Min, x.Max * y.Max}
	return Interval{u.Bias + slices.Min(corners), u.Bias + slices.Max(corners)}, nil
}

// sizeOf returns the greatest size of a weight times an input. It is a float64 so that it
// cannot wrap: sums of these are exact up to MaxValue, and never round back down to it.
func sizeOf(weight int64, input Interval) float64 {
	return math.Abs(float64(weight) * float64(input.Size()))
}

// Piece returns the part of an interval in which exactly k cuts are passed. Its Max is below its Min if there is none.
func Piece(whole Interval, cuts []int64, k int) Interval {
	if k > 0 {
		whole.Min = max(whole.Min, cuts[k-1]+1)
	}
	if k < len(cuts) {
		whole.Max = min(whole.Max, cuts[k])
	}
	return whole
}

// over returns the bounds of the table's values on an interval.
func (t *Table) over(whole Interval) (Interval, error) {
	values := Interval{MaxValue, -MaxValue}
	for k, slope := range t.Slopes {
		piece := Piece(whole, t.Cuts, k)
		if piece.Min > piece.Max {
			continue
		}
		if math.Abs(float64(t.Intercepts[k]))+sizeOf(slope, piece) > MaxValue {
			return Interval{}, errTooLarge
		}
		a, b := t.Intercepts[k]+slope*piece.Min, t.Intercepts[k]+slope*piece.Max
		values = Interval{min(values.Min, a, b), max(values.Max, a, b)}
	}
	return values, nil
}

// addTrees checks some trees, and widens the sums by each one's least and greatest leaves.
func (b *Bounds) addTrees(sums []Interval, trees []Tree) error {
	if len(trees) == 0 {
		return nil
	}
	if len(sums) > MaxOutcomes {
		return fmt.Errorf("a forest has at most %d units", MaxOutcomes)
	}
	tested := map[int32]bool{}
	for t := range trees {
		tree := &trees[t]
		if err := b.checkTree(tree, len(sums), tested); err != nil {
			return fmt.Errorf("tree %d: %w", t, err)
		}
		for j := range tree.Width {
			least, most := tree.Leaves[j], tree.Leaves[j]
			for i := j; i < len(tree.Leaves); i += tree.Width {
				least, most = min(least, tree.Leaves[i]), max(most, tree.Leaves[i])
			}
			sums[tree.First+j].Min += int64(least)
			sums[tree.First+j].Max += int64(most)
		}
	}
	if len(tested) > MaxTreeInputs || slices.ContainsFunc(sums, func(sum Interval) bool { return sum.Size() > MaxTreeValue }) {
		return fmt.Errorf("a forest tests at most %d values, and its sums stay below 2^30", MaxTreeInputs)
	}
	return nil
}

func (b *Bounds) checkTree(tree *Tree, units int, tested map[int32]bool) error {
	depths := append(make([]int, 0, 32), 0) // of the subtrees that are still to come
	for _, node := range tree.Nodes {
		if len(depths) == 0 {
			return errors.New("it has nodes after its last leaf")
		}
		depth := depths[len(depths)-1]
		depths = depths[:len(depths)-1]
		switch {
		case node == Leaf:
		case depth == MaxDepth:
			return fmt.Errorf("it is deeper than %d splits", MaxDepth)
		case node.Input < 0 || int(node.Input) >= len(b.Values) || !b.testable[node.Input] || max(node.Threshold, ^node.Threshold) > MaxTreeValue:
			return errors.New("a split must test a feature or a linear unit, and that and its threshold must stay below 2^30")
		default:
			depths, tested[node.Input] = append(depths, depth+1, depth+1), true
		}
	}
	switch leaves := (len(tree.Nodes) + 1) / 2; {
	case len(depths) > 0:
		return errors.New("a subtree is missing")
	case leaves > MaxLeaves:
		return fmt.Errorf("it has more than %d leaves", MaxLeaves)
	case tree.First < 0 || tree.Width < 1 || tree.Width > units-tree.First || len(tree.Leaves) != leaves*tree.Width:
		return errors.New("its leaves do not fit its layer's units")
	}
	return nil
}

func fit(values ...int64) bool {
	return !slices.ContainsFunc(values, func(v int64) bool { return v < -MaxValue || v > MaxValue })
}
