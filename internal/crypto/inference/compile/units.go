package compile

import (
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// addLayer adds the gadget of each unit. A gadget appends the unit's value to the list.
// It stops once the circuit is too large, since a file of a few kilobytes can ask for a gigabyte of tables.
func (c *compiler) addLayer(l *intmodel.Layer) {
	if l.Kind == intmodel.Forest && c.Bits <= c.maxBits {
		c.addForest(l)
		return
	}
	first, at, summer := len(c.Constraints), len(c.values), sync.OnceValue(l.Summer)
	c.then(func(r *record) { summer().Set(r.sums[at:], r.values, r.scratch) })
	filters, taken := []intmodel.Filter(nil), make([]int, len(l.Units))
	if c.filtered {
		c.addOperands()
		filters, taken = l.Filters()
	}
	for j := 0; j < len(l.Units) && c.Bits <= c.maxBits; j++ {
		c.taken = taken[j]
		switch u := &l.Units[j]; l.Kind {
		case intmodel.Linear:
			c.addLinear(u)
		case intmodel.ReLU:
			c.addReLU(u)
		case intmodel.Step:
			c.addStep(u)
		case intmodel.Lookup:
			c.addLookup(u, &l.Table)
		case intmodel.Product:
			c.addProduct(u)
		}
	}
	if c.filtered && c.Bits <= c.maxBits {
		c.addFilters(filters, l, first)
	}
}

// nextNumber appends the next value as a number of its own, and returns that and its place on the list.
func (c *compiler) nextNumber() (_ value, at int) {
	at = len(c.values)
	c.values = append(c.values, value{number: c.UpTo(span(c.bounds.Values[at])), least: c.bounds.Values[at].Min})
	return c.values[at], at
}

// takenFrom returns s − k·v, for a value that is a number.
func (v value) takenFrom(s circuit.Sum, k int64) circuit.Sum {
	return s.Plus(-k, v.number).Plus(-k*v.least, circuit.One)
}

// addLinear writes the sum as remainder + 2^shift·value.
func (c *compiler) addLinear(u *intmodel.Unit) {
	remainder := c.Number(u.Shift)
	v, at := c.nextNumber()
	c.Require(v.takenFrom(c.hiddenSum(u).Plus(-1, remainder), 1<<u.Shift))
	c.then(func(r *record) {
		sum := r.sums[at]
		r.values[at] = sum >> u.Shift
		r.wires[remainder], r.wires[v.number] = sum&(1<<u.Shift-1), r.values[at]-v.least
	})
}

// addProduct is addLinear for the product of two numbers, each with its least value.
func (c *compiler) addProduct(u *intmodel.Unit) {
	first, last := u.Factors()
	x, y, remainder := c.values[first], c.values[last], c.Number(u.Shift)
	v, at := c.nextNumber()
	sum := c.Multiply(circuit.Total(x.number), circuit.Total(y.number)).Plus(y.least, x.number).Plus(x.least, y.number)
	c.Require(v.takenFrom(sum.Plus(x.least*y.least+u.Bias, circuit.One).Plus(-1, remainder), 1<<u.Shift))
	c.then(func(r *record) {
		sum := u.Bias + r.values[first]*r.values[last]
		r.values[at] = sum >> u.Shift
		r.wires[remainder], r.wires[v.number] = sum&(1<<u.Shift-1), r.values[at]-v.least
	})
}

// addReLU writes the sum plus 2^n as remainder + 2^shift·high + 2^n·sign. The sign
// is then 1 unless the sum is negative, and the value is high·sign.
func (c *compiler) addReLU(u *intmodel.Unit) {
	at := len(c.values)
	n := max(width(c.bounds.Sums[at].Max), width(-c.bounds.Sums[at].Min-1), u.Shift)
	remainder, high, sign := c.Number(u.Shift), c.Number(n-u.Shift), c.Number(1)
	c.Require(c.hiddenSum(u).Plus(1<<n, circuit.One).Plus(-1, remainder).Plus(-1<<u.Shift, high).Plus(-1<<n, sign))
	c.values = append(c.values, value{product: c.Multiply(circuit.Total(high), circuit.Total(sign)).Products})
	c.then(func(r *record) {
		sum := r.sums[at] + 1<<n
		r.wires[remainder], r.wires[high], r.wires[sign] = sum&(1<<u.Shift-1), sum&(1<<n-1)>>u.Shift, sum>>n
		r.values[at] = r.wires[high] * r.wires[sign]
	})
}

// addStep writes the sum plus 2^n − 1 as rest + 2^n·value.
func (c *compiler) addStep(u *intmodel.Unit) {
	sums := c.bounds.Sums[len(c.values)]
	n := max(width(sums.Max-1), width(-sums.Min))
	rest := c.Number(n)
	v, at := c.nextNumber()
	c.Require(v.takenFrom(c.hiddenSum(u).Plus(1<<n-1, circuit.One).Plus(-1, rest), 1<<n))
	c.then(func(r *record) {
		sum := r.sums[at] + 1<<n - 1
		r.values[at] = sum >> n
		r.wires[rest], r.wires[v.number] = sum&(1<<n-1), r.values[at]-v.least
	})
}

// addLookup finds the piece of the table that the shifted sum lies in. The value is
// that at the piece's start, plus its slope times how far into the piece the sum lies.
func (c *compiler) addLookup(u *intmodel.Unit, table *intmodel.Table) {
	remainder, sums := c.Number(u.Shift), c.bounds.Sums[len(c.values)]
	p := c.addPieces(c.hiddenSum(u).Plus(-1, remainder), u.Shift, intmodel.Interval{Min: sums.Min >> u.Shift, Max: sums.Max >> u.Shift}, table.Cuts)
	starts := p.form(func(k int, piece intmodel.Interval) int64 { return table.Intercepts[k] + table.Slopes[k]*piece.Min })
	slopes := p.form(func(k int, _ intmodel.Interval) int64 { return table.Slopes[k] })
	v, at := c.nextNumber()
	c.Require(v.takenFrom(c.Multiply(slopes, circuit.Total(p.above)).PlusSum(1, starts), 1))
	c.then(func(r *record) {
		sum := r.sums[at]
		p.assign(r.wires, sum>>u.Shift)
		r.values[at] = starts.Linear.Value(r.wires) + slopes.Linear.Value(r.wires)*r.wires[p.above]
		r.wires[remainder], r.wires[v.number] = sum&(1<<u.Shift-1), r.values[at]-v.least
	})
}

// pieces is the gadget that shows which of the intervals between some cuts a number t lies in.
// It has a bit for each interval that t can reach, and shows how far t is from both ends of the chosen one.
type pieces struct {
	places       []int // of those intervals, among all
	intervals    []intmodel.Interval
	ends         []int64 // the greatest t in each
	choice       []circuit.Wire
	above, below circuit.Wire
	starts, room circuit.Sum
}

// addPieces requires s to be 2^shift·t, for a t within the bounds.
func (c *compiler) addPieces(s circuit.Sum, shift int, bounds intmodel.Interval, cuts []int64) *pieces {
	p, widest := new(pieces), int64(0)
	for k := range len(cuts) + 1 {
		if piece := intmodel.Piece(bounds, cuts, k); piece.Min <= piece.Max {
			p.places, p.intervals, p.ends = append(p.places, k), append(p.intervals, piece), append(p.ends, piece.Max)
			widest = max(widest, span(piece))
		}
	}
	p.choice, p.above, p.below = c.Choice(len(p.places)), c.Number(width(widest)), c.Number(width(widest))
	p.starts = p.form(func(_ int, piece intmodel.Interval) int64 { return piece.Min })
	p.room = p.form(func(_ int, piece intmodel.Interval) int64 { return span(piece) })
	c.Require(s.PlusSum(-1<<shift, p.starts).Plus(-1<<shift, p.above))
	c.Require(circuit.Total(p.above, p.below).PlusSum(-1, p.room))
	return p
}

// form returns the sum that comes to what f gives for the chosen piece.
func (p *pieces) form(f func(k int, piece intmodel.Interval) int64) (s circuit.Sum) {
	for i, k := range p.places {
		s = s.Plus(f(k, p.intervals[i]), p.choice[i])
	}
	return s
}

func (p *pieces) assign(wires []int64, t int64) {
	choose(wires, p.choice, intmodel.Passed(t, p.ends))
	wires[p.above] = t - p.starts.Linear.Value(wires)
	wires[p.below] = p.room.Linear.Value(wires) - wires[p.above]
}
