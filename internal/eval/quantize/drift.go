package quantize

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// Version 1's members converted each submitted file themselves, and refused one whose scores could drift far from its integer model's.
// The files whose names begin with "drift" are that check, which adds up what the file's noise (see [bound]) and the integer model's own rounding
// do to the scores. Only [OfVersion1] uses it.

// A drift says how far a score of the submitted file can be from the integer model's.
type drift struct {
	// Share is the bound for any record on the scales, as a share of the scores' spread over those.
	Share float64
	// Origin is the bound for a record of zeros, in the scores' own units.
	Origin float64
}

// The limits of drift. journal/2027-01-04-two-faced-models.md has what ordinary models reach.
var (
	maxDrift       = drift{Share: 1.0 / 256, Origin: 1.0 / 16}
	maxHiddenDrift = drift{Share: 1.0 / 16, Origin: 1.0 / 4} // of a model with a hidden layer
)

// Scores can be tiny where real records lie, and large elsewhere on wide scales, so that neither limit binds. So a drift
// at the origin of over leastOriginThatDecides may be at most mostOfNearestGap times the scores' differences near it.
const leastOriginThatDecides, mostOfNearestGap = 1.0 / 1024, 16

// checkDrift refuses a model whose file could be far from its integer model in any head.
func (r *rounder) checkDrift() error {
	// Each head takes a pass over the network. Tracing has paid for one.
	for _, u := range r.order {
		r.spend(4 * (len(r.heads) - 1) * (1 + len(r.units[u].sum.terms)))
	}
	if r.err != nil {
		return r.err
	}
	p := r.probe()
	if slices.Max(p.undecided) > probeCount/2 {
		return errors.New("rounding could decide one of its comparisons for most records. Compare with a threshold that they do not lie on")
	}
	for i := range r.heads {
		if err := r.checkHead(&r.heads[i], p); err != nil {
			return err
		}
	}
	return r.checkRecords(p)
}

func (r *rounder) checkHead(h *head, p *probes) error {
	depth, limit := r.depthOf(h), maxDrift
	if depth > 0 {
		limit = maxHiddenDrift
	}
	worst := r.totalError(h, p, depth <= 1)
	got := drift{Origin: worst.origin / h.tolerance}
	if worst.box != 0 {
		// A model that gives every record the same scores has no spread, and then need only keep their order.
		got.Share = worst.box / cmp.Or(p.spreadOf(h))
	}
	const advice = "Take out large terms that cancel, and very large or very small factors. If it has none, the challenge's scales may be too wide for it, or it may need fewer layers or smaller weights"
	switch {
	case !(got.Share <= limit.Share):
		return fmt.Errorf("rounding could make the file and its integer model differ, by %.2g times the spread of its scores, where %.2g is allowed. %s", got.Share, limit.Share, advice)
	case !(got.Origin <= limit.Origin):
		return fmt.Errorf("rounding could make the file and its integer model differ, by %.2g in a score, where %.2g is allowed. %s", got.Origin, limit.Origin, advice)
	case worst.origin > mostOfNearestGap*p.nearestGap(h) && got.Origin > leastOriginThatDecides:
		return fmt.Errorf("rounding could make the file and its integer model differ, by far more than its scores do on records with small features. %s", advice)
	}
	return nil
}

// depthOf returns the most hidden layers on the way to one of a head's scores.
func (n *network) depthOf(h *head) (depth int) {
	for _, u := range n.units[h.first:][:len(h.scores)] {
		depth = max(depth, u.depth)
	}
	return depth
}

// An errorSum adds up errors: their sizes if strict, and otherwise their squares, as for independent ones.
type errorSum struct {
	strict bool
	total  bound
}

func (s *errorSum) add(e bound) {
	factor := everywhere(1)
	if !s.strict {
		factor = e
	}
	s.total = bound{s.total.box + math.Abs(float64(factor.box*e.box)), s.total.origin + math.Abs(float64(factor.origin*e.origin))}
}

func (s *errorSum) bound() bound {
	if s.strict {
		return s.total
	}
	return bound{math.Sqrt(s.total.box), math.Sqrt(s.total.origin)}
}

// A file chooses its own gates, and can keep an error from the scores at every probe, as with two ReLUs in a
// row that only real records open together. So a deep network is judged in three ways, each in its own lanes of a [sensitivity].
const (
	// The first probeCount lanes have the true gates at each probe. In the next openLanes, each layer has the gates
	// of whichever probe lets the most through it, so gates in a row need not be open at one probe.
	openLanes = 8
	// The last lane follows only the heaviest path from a unit to the scores, with every gate on it open.
	pathLane = probeCount + openLanes
	lanes    = pathLane + 1
)

// A sensitivity is how far the scores move when a value moves by 1, in each lane. It is
// signed, and has the two parts of a bound because curves are steeper at the origin than over the box.
type sensitivity [lanes]bound

func (s *sensitivity) add(factor float64, other *sensitivity) {
	for p := range pathLane {
		s[p] = bound{s[p].box + float64(factor*other[p].box), s[p].origin + float64(factor*other[p].origin)}
	}
	s[pathLane] = s[pathLane].max(bound{}.plus(factor, other[pathLane]))
}

// ofScore returns a score's own sensitivity. The scores are added up under a different choice of
// signs in each lane, and in some lane of either kind any two of them have opposite signs.
// If strict, signs do not count, and each of the first probeCount lanes follows only its own class, so as to bound that one's error.
func ofScore(class int, strict bool) (s sensitivity) {
	for lane := range s {
		mask := lane
		if lane >= probeCount {
			mask = 1 << (lane - probeCount) / 2
		}
		switch {
		case strict && lane < probeCount && lane != class%probeCount:
		case !strict && lane != pathLane && bits.OnesCount(uint(class&mask))%2 == 1:
			s[lane] = everywhere(-1)
		default:
			s[lane] = everywhere(1)
		}
	}
	return s
}

// totalError adds up each unit's own error times a head's scores' sensitivity to it, going back from the scores.
//
// If strict, every ReLU is open and no two paths cancel, so the result holds for every record. That worst case
// grows by about the root of the width in each layer, of an honest network too. So for a deeper network it is an
// estimate: the greatest over the lanes, with different units' errors taken to be independent, so that their squares add up.
func (r *rounder) totalError(h *head, p *probes, strict bool) (worst bound) {
	sensitivities, totals := make([]sensitivity, len(r.order)), slices.Repeat([]errorSum{{strict: strict}}, lanes)
	addError := func(s *sensitivity, e bound) {
		for i := range totals {
			totals[i].add(bound{s[i].box * e.box, s[i].origin * e.origin})
		}
	}
	spread := max(cmp.Or(p.spreadOf(h)), leastNormal)
	for c := range h.scores {
		sensitivities[r.placed[h.first+c].at] = ofScore(c, strict)
	}
	end := len(r.order)
	for _, layer := range slices.Backward(r.integer.Layers) {
		first := end - len(layer.Units)
		mostOpen := p.mostOpen(r.order[first:end], sensitivities[first:end])
		for ; end > first; end-- {
			index, s := r.order[end-1], &sensitivities[end-1]
			u := &r.units[index]
			if u.whole {
				continue
			}
			for _, lane := range s {
				p.swings[index] = max(p.swings[index], math.Abs(lane.box)/spread)
			}
			addError(s, everywhere(r.valueError(index, p)))
			if u.forest != nil {
				for _, input := range u.forest.inputs { // drift in a tested sum moves a threshold, by a share of that sum's spread
					sensitivities[r.placed[input].at].add(p.values[index].width()/max(p.values[input].width(), leastNormal), s)
				}
				continue
			}
			r.passBack(index, s, p, strict, mostOpen)
			addError(s, u.sum.noise.plus(1, r.ownRounding(index, strict)))
			for _, t := range u.sum.terms {
				if strict {
					t.weight = math.Abs(t.weight)
				}
				sensitivities[r.placed[t.unit].at].add(t.weight, s)
			}
		}
	}
	for c := range h.scores {
		p.scoreErrors[h.first+c] = totals[c%probeCount].bound().box
	}
	for lane, total := range totals {
		allowance := 1.0
		if !strict && lane >= probeCount && lane != pathLane {
			allowance = 4 // the most open gates overstate an honest network of 16 layers by about this much
		}
		worst = worst.max(bound{}.plus(1/allowance, total.bound()))
	}
	return worst
}

// mostOpen returns the probe at which a layer's open gates carry the most sensitivity.
func (p *probes) mostOpen(units []int, sensitivities []sensitivity) int {
	var carried [probeCount]float64
	for i, unit := range units {
		var squares float64
		for _, s := range sensitivities[i][probeCount:pathLane] {
			squares += float64(s.origin * s.origin)
		}
		for probe := range carried {
			if p.open[unit]>>probe&1 == 1 {
				carried[probe] += squares
			}
		}
	}
	return max(slices.Index(carried[:], slices.Max(carried[:])), 0)
}

// valueError bounds the error that a unit makes once it has its sum.
func (r *rounder) valueError(index int, p *probes) float64 {
	u, step := &r.units[index], r.placed[index].step/r.multiplier
	switch {
	case u.forest != nil: // each leaf is rounded
		return u.forest.noise[index-u.forest.first] + float64(float64(len(u.forest.trees))*step/2)
	case u.curve != nil:
		return u.curve.error
	case r.placed[index].cap > 0:
		return max(p.sums[index].most-float64(float64(r.placed[index].cap)*step), 0)
	}
	return 0
}

// passBack turns the sensitivity to a unit's value into that to its sum. A step or a curve is flat over nearly all
// of a wide box, where drift only moves the place at which it rises. Its slope there is its height over its sum's spread,
// except in the first layer of curves: see [rounder.firstSlope], and for steps [rounder.checkRecords].
// A ReLU that is shut at every probe counts as open, since real records may open it.
func (r *rounder) passBack(index int, s *sensitivity, p *probes, strict bool, mostOpen int) {
	u, width, slope := &r.units[index], max(p.sums[index].width(), leastNormal), everywhere(1)
	switch {
	case u.kind == intmodel.Step:
		slope = everywhere(1 / width)
	case u.curve != nil:
		slope = bound{min(u.curve.slope, 2*u.curve.size/width), u.curve.slope}
		if u.depth == 1 {
			slope.box = max(slope.box, r.firstSlope(u, p))
		}
	}
	gated := u.kind == intmodel.ReLU && !strict && p.open[index] != 0
	for i := range s {
		s[i] = bound{s[i].box * slope.box, s[i].origin * slope.origin}
		probe := i
		if i >= probeCount {
			probe = mostOpen
		}
		if gated && i != pathLane && p.open[index]>>probe&1 == 0 {
			s[i] = bound{}
		}
	}
}

// ownRounding bounds what rounding a unit's weights, bias and shift does to its sum.
func (r *rounder) ownRounding(index int, strict bool) bound {
	sum, placed := &r.units[index].sum, &r.placed[index]
	step, integer := placed.sumStep/r.multiplier, placed.integer
	half := int64(1) << integer.Shift / 2
	rounding := errorSum{strict: strict}
	shifting := float64(float64(half) * step)
	if !strict { // the root mean square of an error that is spread evenly
		shifting /= math.Sqrt(3)
	}
	rounding.add(everywhere(math.Abs(float64(float64(integer.Bias-half)*step)-sum.bias) + shifting))
	for _, t := range sum.terms {
		input, weight := &r.placed[t.unit], 0.0
		if i, found := slices.BinarySearch(integer.Inputs, int32(input.at)); found {
			weight = float64(integer.Weights[i]) * placed.sumStep / input.step
		}
		if r.sizeOf(t.unit) != 0 {
			rounding.add(bound{}.plus(weight-t.weight, r.units[t.unit].size))
		}
	}
	return rounding.bound()
}
