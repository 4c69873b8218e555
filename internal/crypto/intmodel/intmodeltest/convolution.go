package intmodeltest

import (
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// Convolutions returns a model with three classes and a layer of each given kind. Each has so many channels at three places,
// with a kernel that covers all but two of the values before it. As in a max pool, each unit of a later layer
// also reads the last of those with a weight of its own, unless its channel is odd.
func Convolutions(rng *rand.Rand, features []intmodel.Range, channels int, kinds ...intmodel.Kind) *intmodel.Model {
	const places = 3
	m, values := &intmodel.Model{Features: features, Heads: []intmodel.Head{{Scores: 3}}}, len(features)
	row := func(n int) (weights []int64) {
		for range n {
			weights = append(weights, rng.Int64N(15)-7)
		}
		return weights
	}
	run := func(first, n int) (inputs []int32) {
		for i := range n {
			inputs = append(inputs, int32(first+i))
		}
		return inputs
	}
	for i, kind := range kinds {
		l, taps := intmodel.Layer{Kind: kind}, values-places
		kernels := make([][]int64, channels)
		for c := range kernels {
			kernels[c] = row(taps + min(i, 1)*(1-c%2))
		}
		for place := range places {
			for _, kernel := range kernels {
				u := intmodel.Unit{Inputs: run(place, taps), Weights: slices.Clone(kernel), Bias: rng.Int64N(99) - 49, Shift: 4}
				if len(kernel) > taps {
					u.Inputs = append(u.Inputs, int32(values-1))
				}
				if kind == intmodel.Step {
					u.Shift = 0
				}
				l.Units = append(l.Units, u)
			}
		}
		if kind == intmodel.Lookup {
			l.Table = intmodel.Table{Cuts: []int64{-3, 9}, Slopes: []int64{0, 2, 0}, Intercepts: []int64{-6, 0, 18}}
		}
		m.Layers, values = append(m.Layers, l), values+len(l.Units)
	}
	var scores intmodel.Layer
	for range 3 {
		scores.Units = append(scores.Units, intmodel.Unit{Inputs: run(values-places*channels, places*channels), Weights: row(places * channels)})
	}
	m.Layers = append(m.Layers, scores)
	return m
}
