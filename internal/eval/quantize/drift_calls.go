package quantize

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"slices"
)

// Drift is limited as a share of the scores' spread, and a file can widen that at will, with a huge score for some records.
// So drift is also judged on drawn records, each of which counts once, however large its score.

// These shares of the records may lie within their drift of another class, with no hidden layer and with one. Twice as many may lie
// within their drift of the record before, so that the file could rank the two the other way round.
const mostClose, mostHiddenClose = 1.0 / 64, 1.0 / 16

// An order is not in doubt if the drift is under this share of the record's own score. Sums such as 0.1 + 0.2 and 0.3 differ by less.
const harmlessShare = 1.0 / 1024

// drawnForCloseCalls is how many records are drawn if no sums are compared.
const drawnForCloseCalls = 1024

// closeCalls counts the records for which rounding could change a head's class, or their order.
type closeCalls struct {
	*head
	at     int       // of its first score, on the integer model's list
	errors []float64 // by score
	spread float64   // of which a swing is a share
	most   float64
	// isVote means that the margin is made of forests alone. Their votes can be rounded down, as the Python package does so that
	// they add up exactly, and every tie is then just off 0. So of the margins that are within a small drift of 0, only the rarer class counts.
	isVote bool
	near   [2]int // by class

	classes, orders int
	last            int64   // the score of the record before
	lastError       float64 // and what its comparisons could do to that
	started         bool
}

// closeCalls returns a counter for each head whose drift is a worst case.
func (r *rounder) closeCalls(p *probes) (calls []closeCalls) {
	for i := range r.heads {
		h := &r.heads[i]
		if depth := r.depthOf(h); depth <= 1 {
			calls = append(calls, closeCalls{
				head: h, at: r.placed[h.first].at, errors: p.scoreErrors[h.first:][:len(h.scores)],
				spread: max(cmp.Or(p.spreadOf(h)), leastNormal), most: [...]float64{mostClose, mostHiddenClose}[depth],
				isVote: !slices.ContainsFunc(h.scores[0].terms, func(t term) bool { return r.units[t.unit].forest == nil }),
			})
		}
	}
	return calls
}

func (c *closeCalls) add(values []int64, swing float64) {
	scores, moved := values[c.at:][:len(c.scores)], float64(swing*c.spread)
	if len(scores) > 1 {
		best := slices.Index(scores, slices.Max(scores))
		for class, score := range scores {
			if class != best && c.isClose(scores[best]-score, c.errors[best]+c.errors[class], moved) {
				c.classes++
				return
			}
		}
		return
	}
	switch isNear := math.Abs(float64(scores[0])*c.step) < c.errors[0]; {
	case !c.isMargin:
	case c.isVote && isNear && c.excusesTies(c.errors[0], moved):
		class := 0
		if scores[0] > 0 || (scores[0] == 0 && c.ranks != nil) {
			class = 1
		}
		c.near[class]++
	case c.isClose(scores[0], c.errors[0], moved):
		c.classes++
	}
	isSmall := c.errors[0]+moved+c.lastError < math.Abs(float64(scores[0])*c.step)*harmlessShare
	if c.started && !isSmall && c.isClose(scores[0]-c.last, c.errors[0], moved+c.lastError) {
		c.orders++
	}
	c.last, c.lastError, c.started = scores[0], moved, true
}

// isClose reports whether drift, and comparisons that are in doubt, could undo a difference of scores.
func (c *closeCalls) isClose(difference int64, drift, moved float64) bool {
	difference = max(difference, -difference)
	isTie := difference == 0 || (len(c.ranks) > 2 && difference < 1<<bits.Len(uint(len(c.ranks)))) // see [rounder.roundScores]
	if isTie && c.excusesTies(drift, moved) {
		return false
	}
	return math.Abs(float64(difference)*c.step) < drift+moved
}

// Votes and points often tie, so a tie does not count if the drift is small in the scores' own units.
func (c *closeCalls) excusesTies(drift, moved float64) bool {
	return moved == 0 && drift <= c.tolerance*maxDrift.Origin
}

func (c *closeCalls) check(records int) error {
	const advice = "Take out scores that are huge for some records, large terms that cancel, and any threshold that many scores lie on. Give the members of a vote unequal weights. Otherwise it may need fewer features or smaller weights"
	switch classes := c.classes + min(c.near[0], c.near[1]); {
	case float64(classes) > c.most*float64(records):
		return fmt.Errorf("rounding could change the class of %d in %d records from all over the scales, where %.0f are allowed. %s", classes, records, c.most*float64(records), advice)
	case float64(c.orders) > 2*c.most*float64(records):
		return fmt.Errorf("rounding could change the order of %d in %d pairs of records from all over the scales, where %.0f are allowed. %s", c.orders, records, 2*c.most*float64(records), advice)
	}
	return nil
}
