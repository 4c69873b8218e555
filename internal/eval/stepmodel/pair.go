package stepmodel

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/ledger/binning"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Pair returns one model that runs two, which both fit a table that has passed [binning.CanPair] and are not in bins.
// Its score is 2a + b − 1, where a and b are the classes that they would give a record if each were submitted alone.
func Pair(first, second *Model, t target.Table) (*Model, error) {
	pair := &intmodel.Model{Features: first.Integer.Features, Heads: []intmodel.Head{{Scores: 1, Cuts: []int64{0}, Negative: 1}}}
	features := int32(len(pair.Features))
	values, classes := features, intmodel.Layer{Kind: intmodel.Step}
	for _, m := range []*Model{first, second} {
		later := values - features
		for _, l := range m.Integer.Layers {
			pair.Layers, values = append(pair.Layers, renumbered(l, features, later)), values+int32(len(l.Units))
		}
		cut := m.Axis(0, t).Key(binning.Threshold(t.Target))
		classes.Units = append(classes.Units, intmodel.Unit{Inputs: []int32{values - 1}, Weights: []int64{1}, Bias: -cut})
	}
	score := intmodel.Unit{Inputs: []int32{values, values + 1}, Weights: []int64{2, 1}, Bias: -1}
	pair.Layers = append(pair.Layers, classes, intmodel.Layer{Kind: intmodel.Linear, Units: []intmodel.Unit{score}})
	m, err := New(pair, []Link{{Step: 1, Per: 1}})
	if err != nil {
		return nil, err
	}
	m.Salt = [wire.HashSize]byte(wire.Digest("salt of a pair", slices.Concat(first.Salt[:], second.Salt[:])))
	return m, nil
}
