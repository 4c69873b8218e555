package metrics

import (
	"cmp"
	"math"
	"slices"
)

// A figure's slopes at the counts that were seen say how noise moves it only while it stays straight. Noise can carry the counts
// to where a figure is flat and wrong, and it then looks sure. So from version 3 on, an interval holds the figure's range over all the
// counts from which those that were seen could have come. journal/2027-01-09-ranges.md has the reasons and the measurements.

// farthest is the most standard deviations of noise that a range allows for. A range that wide holds however a figure came to be shown,
// unless it hardly ever is: see journal/bugs/F486-a-figure-that-is-hardly-ever-shown.md.
const farthest = 4

// A neighbourhood is the ellipsoid of tables that lie within so many standard deviations of one: of its sample, and of its noise.
type neighbourhood struct {
	*table
	ofSample, ofNoise float64
}

// rangeOver returns the least and the greatest that a metric's formula gives there. An end is infinite if the figure can be undefined.
func (m *Metric) rangeOver(n neighbourhood) Interval {
	c := climb{metric: m, neighbourhood: n, moved: *n.table, product: make([]float64, len(n.rows)*len(n.columns))}
	fresh := newTable(len(n.rows), len(n.columns))
	// The tables of a neighbourhood stand for true counts, so no rule for noise applies to them.
	c.moved.cells, c.moved.rows, c.moved.columns, c.moved.noise = fresh.cells, fresh.rows, fresh.columns, noise{}
	if m.source == riskHistogram {
		c.moved.pooled = len(n.columns) - 1 - topBin(n.table)
	}
	start := c.towards(make([]float64, len(n.rows)*len(n.columns)), 1)
	if math.IsInf(start.height, 0) {
		return Interval{math.Inf(-1), math.Inf(1)}
	}
	down := position{-start.height, start.heading, mixed(start.heading, start.slopes, -1)}
	return Interval{-c.summit(down, -1), c.summit(start, 1)}
}

// A climb searches a neighbourhood's surface for the table in which a figure is greatest, or with a side of −1 least.
type climb struct {
	metric *Metric
	neighbourhood
	moved   table
	product []float64 // what [climb.spread] last returned
}

// A position is the table on that surface at which a weighted sum of the cells is greatest. Its heading has those weights.
// Its height and slopes are the figure's, times the side. Both lists are scaled so that their sum can move by 1.
type position struct {
	height          float64
	heading, slopes []float64
}

// summit returns the greatest height that it finds, given the position at the centre.
func (c *climb) summit(centre position, side float64) float64 {
	first := c.towards(centre.slopes, side)
	height := c.ascend(first, centre.height, side)
	if !c.metric.hasCorners {
		return max(height, centre.height)
	}
	// No slope points past a corner. Each lies where the negative records above some edge reach the specificity, so those are moved instead.
	best, rate := position{height: math.Inf(-1)}, 1-c.terms.AtSpecificity
	for edge := 1; edge < len(c.columns); edge++ {
		heading := make([]float64, len(centre.heading))
		for bin := range c.columns {
			heading[bin] = side * (rate - one(bin >= edge))
		}
		if next := c.towards(c.scaled(heading), side); next.height > best.height {
			best = next
		}
	}
	return max(height, centre.height, c.ascend(best, centre.height, side))
}

// ascend turns the heading towards the slopes until that gains little. It turns less after a step that lost height.
func (c *climb) ascend(at position, centre, side float64) float64 {
	const mostSteps, aligned, leastGain = 12, 0.995, 0.005
	for step, turn := 0, 2.0; step < mostSteps && turn > 0.1 && at.slopes != nil; step++ {
		if dot(at.heading, c.spread(at.slopes)) > aligned {
			break
		}
		next := c.towards(c.scaled(mixed(at.heading, at.slopes, turn)), side)
		gain := next.height - at.height
		if !(gain > 0) {
			turn /= 2
			continue
		}
		at = next
		if gain < leastGain*(at.height-centre) {
			break
		}
	}
	return at.height
}

func (c *climb) towards(heading []float64, side float64) position {
	t, move, slopes := &c.moved, c.spread(heading), make([]float64, len(heading))
	clear(t.rows)
	clear(t.columns)
	t.total = 0
	for i, row := range c.cells {
		clear(t.cells[i])
		for j, count := range row {
			t.add(i, j, count+move[i*len(row)+j])
		}
	}
	value, slope := c.metric.formula(t)
	if defined(value) == nil {
		return position{height: math.Inf(1)}
	}
	for i, row := range c.cells {
		for j := range row {
			slopes[i*len(row)+j] = side * slope(i, j)
		}
	}
	return position{side * value, heading, c.scaled(slopes)}
}

// spread multiplies weights by the covariance of the cells, in which each part has been widened to the neighbourhood's size.
func (c *climb) spread(weights []float64) []float64 {
	n, product := c.neighbourhood, c.product
	ofNoise := float64(square(n.ofNoise) * n.noise.variance)
	var mean float64
	for i := 0; n.noise.centred && i < len(n.rows); i++ {
		mean += dot(n.noise.draws.cells[i], weights[i*len(n.columns):]) / n.draws()
	}
	for i, row := range n.cells {
		for j, count := range row {
			cell := i*len(row) + j
			product[cell] = float64(square(n.ofSample) * max(count, 0) * weights[cell])
			if ofNoise > 0 {
				product[cell] += float64(ofNoise * n.noise.draws.cells[i][j] * (weights[cell] - mean))
			}
		}
	}
	return product
}

// scaled divides weights, in place, by how far their sum can move. It clears them if that cannot move at all.
func (c *climb) scaled(weights []float64) []float64 {
	reach := math.Sqrt(dot(weights, c.spread(weights)))
	if !(reach > 0 && reach <= math.MaxFloat64) {
		clear(weights)
		return weights
	}
	for i := range weights {
		weights[i] /= reach
	}
	return weights
}

// mixed returns a plus so many times b.
func mixed(a, b []float64, times float64) []float64 {
	sum := slices.Clone(a)
	for i := range sum {
		sum[i] += float64(times * b[i])
	}
	return sum
}

// rangeOf returns a figure's interval, with an allowance of so many standard deviations for noise.
func (m *Metric) rangeOf(s samples, ofNoise float64) Interval {
	if m.unbounded { // as in [Metric.interval]
		s.padded = s.seen
	}
	ends := m.rangeOver(neighbourhood{s.padded, z, ofNoise})
	if m.Name == "average_precision" && s.seen.noise.variance > 0 {
		ends[1] += float64(2 * hiddenByPooling(s.seen, ofNoise))
	}
	return Interval{m.finish(ends[0]), m.finish(ends[1])}
}

// widened completes the doubt in a figure with noise, given what its formula returned.
func (m *Metric) widened(d doubt, s samples, value float64) doubt {
	perDeviation := func(deviations float64) float64 {
		ends := m.rangeOver(neighbourhood{s.seen, 0, deviations})
		return m.ofFigure(value, max(value-ends[0], ends[1]-value)/deviations)
	}
	d.isFrail = m.isUndefinedIn(s.seen, frail)
	d.isBrink = d.isFrail && m.isUndefinedIn(s.seen, brink)
	if !m.hasCorners && !d.isBrink && !(d.deviation <= d.tolerated) { // it is left out anyway, and no mean needs its range
		return d
	}
	far := perDeviation(farthest)
	if m.hasCorners { // the whole of a rise that lies within reach could be a single step away
		d.deviation, far = max(far, perDeviation(z), perDeviation((z+farthest)/2)), far*farthest/z
	}
	if deviations := d.allowance(far); deviations > z {
		d.ends = new(m.rangeOf(s, deviations))
	}
	return d
}

// A figure gets its farthest range if frail times the noise would leave it undefined. A mean allows for that only from brink times,
// which is as clear as noise is likely to make a table that is mostly undefined. Otherwise its noise would not average out.
const frail, brink = 2, 1.3

func (m *Metric) isUndefinedIn(t *table, timesNoise float64) bool {
	louder := *t
	louder.noise.variance *= square(timesNoise)
	still, _ := m.formula(&louder)
	return math.IsNaN(still)
}

// allowance returns how many standard deviations of noise a figure's range allows for, given how large those are far from its counts.
// The nearer a figure is to being left out, for any reason, the likelier that only an unusual draw of noise let it through.
func (d doubt) allowance(far float64) float64 {
	deviations := min(z*nearLimit(max(far, d.deviation), d.tolerated), farthest)
	if d.isFrail || math.IsNaN(deviations) {
		return farthest
	}
	return deviations
}

// bendsInSample reports whether a figure needs a range with exact counts too. A calibration slope does if a few records decide it.
func (m *Metric) bendsInSample(t *table, value float64, slope slope) bool {
	return m.hasCorners || (m.unbounded && t.samplingVariance(slope) > square(mostNoiseShare*value))
}

// addRange widens a figure's interval to its range, or leaves the figure out if that has no end.
func (all *Metrics) addRange(m *Metric, s samples, d doubt) {
	ends := all.Intervals[m.Name].holding(m.rangeOf(s, z))
	const fewestForSlope = 5 // records of each class
	switch widest := ends.holding(*cmp.Or(d.ends, &ends)); {
	case max(-widest[0], widest[1]) < math.MaxFloat32 && !(m.unbounded && slices.Min(s.seen.rows) < fewestForSlope):
		all.Intervals[m.Name] = ends
	case s.seen.noise.variance > 0:
		all.leaveOut(m, TooNoisy)
	default:
		all.leaveOut(m, tooFew)
	}
}
