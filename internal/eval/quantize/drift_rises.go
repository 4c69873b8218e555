package quantize

import (
	"crypto/sha256"
	"errors"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// A curve or a comparison is flat over nearly all of a wide box, so an error in its sum matters only where it rises. But records
// lie on the scales' grid, and a file can put a rise on each of that grid's points. This file allows for that.

// Records are taken to lie where a curve rises crowding times as often as if they were spread evenly, and on any one point of the grid pointCrowding times.
const crowding, pointCrowding = 4, 256

// firstSlope returns the slope to charge, over the box, to a curve that has no other curve or ReLU before it.
//
// Its mean slope over the grid is about its height over its sum's width, plus its true slope for the records that may
// share the point where it is steepest. Only features on fine scales spread the sum, so on coarse ones this is the true slope.
// With each test of a feature, the file can fold one more part of that feature's scale onto the same sums.
func (r *rounder) firstSlope(u *unit, p *probes) float64 {
	var coarsest, squares float64
	for _, t := range u.sum.terms {
		f, found := r.featureIn(t.unit)
		if !found {
			if !r.units[t.unit].whole { // it could undo the features' part anywhere
				return u.curve.slope
			}
			continue
		}
		if points := (float64(r.integer.Features[f].Max) - float64(r.integer.Features[f].Min)) / float64(1+p.tests[f]); points > pointCrowding {
			spacing := math.Abs(t.weight) * r.placed[t.unit].step / r.multiplier
			coarsest, squares = max(coarsest, spacing), squares+float64(spacing*points*spacing*points)
		}
	}
	return min(u.curve.slope, (float64(crowding*4*u.curve.size)+float64(pointCrowding*u.curve.slope*coarsest))/math.Sqrt(squares))
}

// featureIn returns the feature that a unit is, with or without another integer for a missing value.
func (r *rounder) featureIn(index int) (feature int, found bool) {
	if u := &r.units[index]; u.whole && u.kind == intmodel.Linear && len(u.sum.terms) > 0 {
		index = u.sum.terms[0].unit
	}
	return index, index < len(r.integer.Features)
}

// A record's swing is how far the comparisons that rounding could decide for it can move a score, as a share of that score's spread, up to 1.
// Over so many records, drawn evenly from the grid, its root mean square may be mostSwing. By chance alone, some tree or other
// of an honest forest is in doubt for a few records in 100, but one tree has a small swing.
const drawnRecords, drawnTogether, mostSwing = 4096, 256, 1.0 / 16

// checkRecords refuses a model if too many records lie within rounding of some threshold or other, or are close calls.
// The integer model's hash chooses the records, since a file could keep its thresholds off any fixed ones.
func (r *rounder) checkRecords(p *probes) error {
	calls, records := r.closeCalls(p), drawnRecords
	switch {
	case r.comparesSums:
	case calls == nil:
		return nil
	default:
		records = drawnForCloseCalls
	}
	steps, trees, work := []int(nil), []doubtfulTree(nil), r.integer.LeanCost()+4*len(r.order)
	for _, index := range r.order {
		switch u := &r.units[index]; {
		case u.kind == intmodel.Step && !u.whole:
			steps, work = append(steps, index), work+2*len(u.sum.terms)
		case u.forest != nil && u.forest.first == index:
			for _, t := range u.forest.trees {
				if slices.ContainsFunc(t.nodes, func(n treeNode) bool { return n.unit >= 0 && !n.exact }) {
					tree, depth := r.doubtfulTree(t, p.swings[index:])
					trees, work = append(trees, tree), work+8*depth
				}
			}
		}
	}
	if !r.spend(records / 8 * work) {
		return r.err
	}
	layers := intmodel.Model{Features: r.integer.Features, Layers: r.integer.Layers} // so that the bins change no verdict
	random, evaluator, squares := rand.NewChaCha8(sha256.Sum256(layers.Encode())), r.integer.Evaluator(), 0.0
	for range records / drawnTogether {
		evaluator.Values(drawRecords(random, r.integer.Features), func(_ int, values []int64) {
			var swing float64
			for _, index := range steps {
				if placed := &r.placed[index]; math.Abs(float64(placed.integer.Sum(values))*placed.sumStep/r.multiplier) < p.doubts[index] {
					swing += p.swings[index]
				}
			}
			for i := range trees {
				if r.isInDoubt(&trees[i], values, p.doubts) {
					swing += trees[i].swing
				}
			}
			squares += min(float64(swing*swing), 1)
			for i := range calls {
				calls[i].add(values, swing)
			}
		})
	}
	if !(squares <= drawnRecords*mostSwing*mostSwing) {
		return errors.New("rounding could decide its comparisons of sums for too many records. Compare with thresholds that lie between the values which those sums can take")
	}
	for i := range calls {
		if err := calls[i].check(records); err != nil {
			return err
		}
	}
	return nil
}

func drawRecords(random *rand.ChaCha8, ranges []intmodel.Range) (features []int32) {
	for range drawnTogether {
		for _, r := range ranges {
			features = append(features, int32(int64(r.Min)+int64(random.Uint64()>>32*uint64(int64(r.Max)-int64(r.Min)+1)>>32)))
		}
	}
	return features
}

// A doubtfulTree tests some sum. Its swing is how far a change of leaf can move a score, as a share of that score's spread.
type doubtfulTree struct {
	nodes  []treeNode
	splits []split // by node
	swing  float64
}

// A split is a node of the integer model, with the place of its right branch.
type split struct {
	intmodel.Node
	right int32
}

// doubtfulTree takes the swings of the forest's units, and also returns the tree's depth.
func (r *rounder) doubtfulTree(t tree, swings []float64) (_ doubtfulTree, depth int) {
	d := doubtfulTree{nodes: t.nodes, splits: make([]split, len(t.nodes))}
	var read func(at int32, level int) (next int32)
	read = func(at int32, level int) int32 {
		if t.nodes[at].unit < 0 {
			depth = max(depth, level)
			return at + 1
		}
		right := read(at+1, level+1)
		d.splits[at] = split{r.roundNode(t.nodes[at]), right}
		return read(right, level+1)
	}
	read(0, 0)
	for j := range t.width {
		var leaves extent
		for at := j; at < len(t.leaves); at += t.width {
			leaves.include(t.leaves[at], at == j)
		}
		d.swing += float64(leaves.width() * swings[t.first+j])
	}
	return d, depth
}

// isInDoubt reports whether rounding could send a record the other way at some node on its path.
func (r *rounder) isInDoubt(t *doubtfulTree, values []int64, doubts []float64) bool {
	for at := int32(0); t.nodes[at].unit >= 0; {
		n, s := &t.nodes[at], t.splits[at]
		value := values[s.Input]
		if !n.exact && math.Abs(float64(value)*r.placed[n.unit].step/r.multiplier-n.threshold) < doubts[n.unit] {
			return true
		}
		at++
		if value > int64(s.Threshold) {
			at = s.right
		}
	}
	return false
}
