package quantize

import (
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// probes hold what the integer model does on some fixed records, in real numbers.
type probes struct {
	sums, values []extent // by unit
	open         []uint32 // by unit, a bit for each probe at which its value is above 0
	// By unit, for each score: how far it is from the next of its head, or from 0 if it is alone there.
	differences []extent
	// By unit: the same differences at the last few probes alone, which lie nearest to 0.
	nearest []extent
	// By unit, for a comparison: at how many probes rounding could decide it, the file's or the integer model's.
	undecided []int
	// By unit, for a comparison or a sum that trees test: how far rounding can move its sum.
	doubts []float64
	// By unit: the most that a change of 1 in its value moves any score, as a share of that score's spread. [rounder.totalError] sets it.
	swings []float64
	// By unit, for a score with at most one hidden layer before it: the worst case of its drift. [rounder.totalError] sets it.
	scoreErrors []float64
	// By unit: how many exact tests there are of its integer.
	tests []int
}

const nearestProbes = 3

func (e extent) width() float64 { return e.most - e.least }

func (e *extent) include(x float64, isFirst bool) {
	if isFirst {
		*e = extent{x, x}
	}
	*e = extent{min(e.least, x), max(e.most, x)}
}

func (r *rounder) probe() *probes {
	p := &probes{sums: make([]extent, len(r.units)), values: make([]extent, len(r.units)), open: make([]uint32, len(r.units))}
	p.differences, p.nearest, p.undecided = make([]extent, len(r.units)), make([]extent, len(r.units)), make([]int, len(r.units))
	p.doubts, p.swings, p.tests = make([]float64, len(r.units)), make([]float64, len(r.units)), make([]int, len(r.units))
	p.scoreErrors = make([]float64, len(r.units))
	for _, u := range r.order {
		switch unit := &r.units[u]; {
		case unit.kind == intmodel.Step && unit.whole:
			p.tests[unit.sum.terms[0].unit]++
		case unit.kind == intmodel.Step || unit.bits == testedBits:
			p.doubts[u] = unit.sum.noise.box + r.ownRounding(u, true).box
		}
	}
	r.integer.Evaluator().Values(driftRecords(r.integer), func(record int, values []int64) {
		for at, u := range r.order {
			placed := &r.placed[u]
			p.values[u].include(float64(values[at])*placed.step/r.multiplier, record == 0)
			p.open[u] |= uint32(min(max(values[at], 0), 1)) << record
			if placed.integer != nil {
				sum := float64(placed.integer.Sum(values)) * placed.sumStep / r.multiplier
				p.sums[u].include(sum, record == 0)
				if r.units[u].kind == intmodel.Step && math.Abs(sum) < p.doubts[u] {
					p.undecided[u]++
				}
			}
		}
		for i := range r.heads {
			h := &r.heads[i]
			scores := values[r.placed[h.first].at:][:len(h.scores)]
			for c, score := range scores {
				if len(scores) > 1 {
					score -= scores[(c+1)%len(scores)]
				}
				difference := float64(score) * r.placed[h.first].sumStep / r.multiplier
				p.differences[h.first+c].include(difference, record == 0)
				p.nearest[h.first+c].include(difference, record <= probeCount-nearestProbes)
			}
		}
	})
	return p
}

// spreadOf returns the medians, over a head's scores, of the spread of their differences, and of their greatest size.
func (p *probes) spreadOf(h *head) (spread, gap float64) {
	var spreads, gaps []float64
	for _, d := range p.differences[h.first:][:len(h.scores)] {
		spreads, gaps = append(spreads, d.width()), append(gaps, max(d.most, -d.least))
	}
	slices.Sort(spreads)
	slices.Sort(gaps)
	return spreads[len(spreads)/2], gaps[len(gaps)/2]
}

// nearestGap returns the greatest difference between a head's scores at the probes that lie nearest to 0.
func (p *probes) nearestGap(h *head) (gap float64) {
	for _, d := range p.nearest[h.first:][:len(h.scores)] {
		gap = max(gap, d.most, -d.least)
	}
	return gap
}

// driftRecords returns records that are drawn evenly from the box. In the second half, neighbouring features
// share a draw, as the pixels of an image tend to. The last quarter lie ever nearer to the box's point that is closest to 0.
// In every third record, a feature that trees test lies just to one side of one of their thresholds,
// since all of those may lie in a small part of a wide scale.
func driftRecords(m *intmodel.Model) (features []int32) {
	thresholds := thresholdsOf(m)
	var state uint64
	for record := range probeCount {
		run, nearness := 1<<(max(record-probeCount/2, 0)%8), 2*max(record-probeCount*3/4, 0)
		for f, r := range m.Features {
			if f%run == 0 {
				state = state*6364136223846793005 + 1442695040888963407 // Knuth's MMIX generator
			}
			x, centre := int64(r.Min)+int64(state>>32)*(int64(r.Max)-int64(r.Min)+1)>>32, int64(min(max(0, r.Min), r.Max))
			x = centre + (x-centre)>>nearness
			if near := thresholds[f]; record%3 == 1 && near != nil {
				x = min(max(int64(near[state>>33%uint64(len(near))])+int64(state>>32&1), int64(r.Min)), int64(r.Max))
			}
			features = append(features, int32(x))
		}
	}
	return features
}

// thresholdsOf returns, for each feature, the thresholds of the splits that test it.
func thresholdsOf(m *intmodel.Model) [][]int32 {
	thresholds := make([][]int32, len(m.Features))
	for _, layer := range m.Layers {
		for _, tree := range layer.Trees {
			for _, node := range tree.Nodes {
				if node != intmodel.Leaf && int(node.Input) < len(thresholds) {
					thresholds[node.Input] = append(thresholds[node.Input], node.Threshold)
				}
			}
		}
	}
	return thresholds
}
