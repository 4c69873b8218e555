package intmodel

import (
	"time"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel/walk"
)

// Time estimates what an [Evaluator] takes for one record on this kind of processor. It is [Model.Cost], less what the faster kernels save.
func (m *Model) Time() time.Duration {
	// These are picoseconds, as in cost.go.
	const perSetKey, perShallowTree, perShallowLeaf, perShallowVector, perUnitOfThree = 400, 900, 20, 45, 150
	saved, values, keys := 0, len(m.Features), len(m.Features)
	together := m.blocksTogether()
	for i := range m.Layers {
		l := &m.Layers[i]
		for j := 0; l.Kind != Forest && values <= cachedValues && j < len(l.Units); j++ {
			if l.startsThree(j) {
				saved += 3 * (perUnit - perUnitOfThree + (perWeight-perWeightOfThree())*len(l.Units[j].Inputs))
				j += 2
			}
		}
		if values > cachedValues {
			saved += 2 * perWeight * l.cachedWeights()
		}
		if l.Kind == Forest {
			saved, keys = saved+(perKey-perSetKey)*keys, 0
		}
		columns, isShallow := l.columns(), l.isShallow()
		if isShallow {
			saved -= l.shallowTime(together)
		}
		for j := range l.Trees {
			t := &l.Trees[j]
			if steps, misses := t.walking(len(l.Units), columns); isShallow {
				saved += steps + misses + perLine*t.bytes(len(l.Units))/64*(maxBlocks/together)
			} else if misses == 0 && walk.IsShallow(t.Depth()) {
				saved += steps - (perShallowTree + perShallowLeaf<<t.Depth() + perShallowVector*t.row(len(l.Units)))
			}
		}
		values += len(l.Units)
	}
	return time.Duration(m.Cost() - saved/1000)
}

// cachedWeights counts those in windows that fit the second cache, and that are used often enough to be worth bringing there.
func (l *Layer) cachedWeights() (weights int) {
	filters, _ := l.Filters()
	for _, f := range filters {
		if taps := len(f.Rows[0]); len(f.Rows) >= fewestRows && taps <= cachedValues/4 {
			weights += len(f.Windows) * len(f.Rows) * taps
		}
	}
	return weights
}
