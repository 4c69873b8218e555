package stepmodel

import (
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Where a number's error is counted, the model's score is its prediction in steps of the target's error scale.
// So the file that is exported predicts exactly what the errors were counted from.

// LinkOn returns the link of a score that is in steps of a scale.
func LinkOn(s *wire.Scale) Link {
	return Link{Curve: Identity, Step: math.Pow10(int(max(-s.Decimals, 0))), Per: math.Pow10(int(max(s.Decimals, 0))), Slope: 1}
}

func (m *Model) checkOnErrorScale(head int, t target.Table) error {
	if s, reach := t.ErrorScale, m.reach[head]; s != nil && (m.Links[head] != LinkOn(s) || reach.Min < int64(s.Low) || reach.Max > int64(s.High)) {
		return fmt.Errorf("its score for %s must be in steps of that target's scale, and be held between its ends", t.Name())
	}
	return nil
}

// Counted returns the integer model that hospitals prove of a model in its bins. For each number whose error is counted, that has the truth
// as one more feature, and one more head for the score less that. The team's own units are numbered around the truths, so none can read one.
func (m *Model) Counted() *intmodel.Model {
	own := m.Integer
	counted := &intmodel.Model{Features: slices.Clone(own.Features), Heads: slices.Clone(own.Heads)}
	var predictions []int // their places among the scores
	first := 0
	for head, t := range m.tables {
		if s := t.ErrorScale; s != nil {
			counted.Features = append(counted.Features, intmodel.Range{Min: s.Low, Max: s.High})
			counted.Heads, predictions = append(counted.Heads, intmodel.Head{Scores: 1, Cuts: target.ErrorCuts(s)}), append(predictions, first)
		}
		first += own.Heads[head].Scores
	}
	if predictions == nil {
		return own
	}
	features := int32(len(own.Features))
	for _, l := range own.Layers {
		counted.Layers = append(counted.Layers, renumbered(l, features, int32(len(predictions))))
	}
	last := &counted.Layers[len(counted.Layers)-1]
	for i, place := range predictions {
		miss := last.Units[place]
		at, _ := slices.BinarySearch(miss.Inputs, features)
		miss.Inputs, miss.Weights = slices.Insert(slices.Clone(miss.Inputs), at, features+int32(i)), slices.Insert(slices.Clone(miss.Weights), at, -1)
		last.Units = append(last.Units, miss)
	}
	return counted
}

// renumbered returns a layer that reads each value from some place on so many places later.
func renumbered(l intmodel.Layer, from, by int32) intmodel.Layer {
	move := func(input *int32) {
		if *input >= from {
			*input += by
		}
	}
	l.Units, l.Trees = slices.Clone(l.Units), slices.Clone(l.Trees)
	for j := range l.Units {
		u := &l.Units[j]
		u.Inputs = slices.Clone(u.Inputs)
		for i := range u.Inputs {
			move(&u.Inputs[i])
		}
	}
	for j := range l.Trees {
		tree := &l.Trees[j]
		tree.Nodes = slices.Clone(tree.Nodes)
		for i := range tree.Nodes {
			move(&tree.Nodes[i].Input)
		}
	}
	return l
}
