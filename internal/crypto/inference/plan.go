package inference

import (
	"slices"
	"sync"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// A plan is a pass as the steps of a machine. Its numbers are those of cells.
type plan struct {
	cells                                           int
	one, alpha, byTerm, link, factors, entries, out int
	powers, last                                    scalars.Dots
	first                                           scalars.Sums
	words                                           []wordSteps
}

// wordSteps make the bits of one word, the wires that those complete, and what these add to constraints and gates.
type wordSteps struct {
	bits, gates scalars.Dots
	sums        scalars.Sums
}

// boundedPlan returns the model's plan, or nil if that would take too much memory.
func (m *Model) boundedPlan() *plan {
	p := m.newPlan()
	if p == nil || p.cells > mostCells {
		return nil
	}
	words := cap(p.powers) + cap(p.first) + cap(p.last)
	for _, w := range p.words {
		words += cap(w.bits) + cap(w.gates) + cap(w.sums)
	}
	if 8*words > m.VerifierBytes() {
		return nil
	}
	return p
}

// A planner uses each wire as soon as it is made, and then gives its cell to another. So a pass stays in the cache.
type planner struct {
	*Model
	*plan
	linear, right int            // the first cells of the constraints' linear parts, and of the terms' right sides
	linked        []circuit.Wire // the features and the outcomes
	// Each wire is made after one word, and needed until another.
	made, needed, cellOf []int
	// These are by word.
	inConstraints, inGates [][]use
	freed                  [][]int

	free, waiting []int // cells that hold nothing, and bits that are in no wire yet
	next          int   // the first wire that is not made
	// These are scratch space.
	terms []scalars.Multiple
	pairs [][2]int
	steps wordSteps
}

// A use adds a multiple of a wire to a cell.
type use struct {
	to   int32
	wire circuit.Wire
	by   int64 // a coefficient, or for a gate the cell of its weight
}

// newPlan returns nil if a coefficient is too large for a machine.
func (m *Model) newPlan() *plan {
	c := m.Program
	if !fitsMachine(c.Circuit) {
		return nil
	}
	p := &planner{Model: m, plan: &plan{words: make([]wordSteps, m.Words)}, cellOf: make([]int, len(c.Wires)), freed: make([][]int, m.Words+1)}
	p.one, p.alpha, p.byTerm, p.link = p.take(1), p.take(max(len(c.Constraints), 1)), p.take(len(m.Terms)), p.take(c.Features+len(c.Outcomes))
	p.factors, p.entries, p.out = p.take(m.Words), p.take(64), p.take(4)
	p.linear, p.right = p.take(len(c.Constraints)), p.take(len(m.Terms))
	for n := 1; n < len(c.Constraints); n++ {
		p.powers.Add(p.alpha+n, p.one, [2]int{p.alpha + n/2, p.alpha + (n-1)/2})
	}
	for zero := p.linear; zero < p.plan.cells; zero++ {
		p.first.Add(zero, nil)
	}
	p.findLifetimes()
	p.findUses()
	for w := range m.Words {
		p.addWord(w)
	}
	p.addDot(p.right, p.alpha, len(c.Constraints), func(n int) int { return p.linear + n }, [2]int{p.right, p.one})
	p.addDot(p.out, p.byTerm, len(m.Terms), func(t int) int { return p.cellOf[m.Terms[t].Left] })
	p.addDot(p.out+1, p.byTerm, len(m.Terms), func(t int) int { return p.right + t })
	p.addDot(p.out+2, p.link, len(p.linked), func(i int) int { return p.cellOf[p.linked[i]] })
	p.addDot(p.out+3, p.one, 1, func(int) int { return p.cellOf[circuit.One] })
	return p.plan
}

func fitsMachine(c *circuit.Circuit) bool {
	isLarge := func(k int64) bool { return k < -scalars.MaxMultiple || k > scalars.MaxMultiple }
	hasLarge := func(f circuit.Form) bool {
		return slices.ContainsFunc(f, func(t circuit.Term) bool { return isLarge(t.Coefficient) })
	}
	return !slices.ContainsFunc(c.Wires, func(d circuit.Definition) bool { return isLarge(d.Most) || hasLarge(d.Form) }) &&
		!slices.ContainsFunc(c.Constraints, func(s circuit.Sum) bool {
			return hasLarge(s.Linear) || slices.ContainsFunc(s.Products, func(p circuit.Product) bool { return isLarge(p.Coefficient) })
		})
}

// take returns the first of n new cells.
func (p *planner) take(n int) int {
	p.plan.cells += n
	return p.plan.cells - n
}

func (p *planner) fresh() (cell int) {
	if len(p.free) == 0 {
		return p.take(1)
	}
	cell, p.free = p.free[len(p.free)-1], p.free[:len(p.free)-1]
	return cell
}

func (p *planner) findLifetimes() {
	c, bits := p.Program, 0
	p.made, p.needed = make([]int, len(c.Wires)), make([]int, len(c.Wires))
	for n := range c.Wires {
		bits += c.Wires[n].Width()
		p.made[n], p.needed[n] = (bits-1)/64, (bits-1)/64
		for _, term := range c.Wires[n].Form {
			p.needed[term.Wire] = p.made[n]
		}
	}
	for f := range c.Features {
		p.linked = append(p.linked, circuit.Feature(f))
	}
	for _, outcome := range c.Outcomes {
		p.linked = append(p.linked, outcome.Wire)
	}
	for _, wire := range p.linked {
		p.needed[wire] = p.Model.Words
	}
	for _, term := range p.Model.Terms {
		p.needed[term.Left] = p.Model.Words
	}
}

// findUses also adds the steps that weigh each gate.
func (p *planner) findUses() {
	p.inConstraints, p.inGates = make([][]use, p.Model.Words), make([][]use, p.Model.Words)
	room := make([]int, p.Model.Words)
	for _, constraint := range p.Program.Constraints {
		for _, term := range constraint.Linear {
			room[p.made[term.Wire]]++
		}
	}
	for w := range room {
		p.inConstraints[w] = make([]use, 0, room[w])
	}
	for n, constraint := range p.Program.Constraints {
		for _, term := range constraint.Linear {
			w := p.made[term.Wire]
			p.inConstraints[w] = append(p.inConstraints[w], use{int32(p.linear + n), term.Wire, term.Coefficient})
		}
	}
	for t, term := range p.Model.Terms {
		for g := term.From; g < term.To; g++ {
			w := p.made[p.Sides[g]]
			p.inGates[w] = append(p.inGates[w], use{int32(p.right + t), p.Sides[g], int64(p.weightOf(p.uses[g]))})
		}
	}
}

// weightOf returns the cell that holds a combination of the constraints' weights.
func (p *planner) weightOf(uses circuit.Form) int {
	if len(uses) == 1 && uses[0].Coefficient == 1 {
		return p.alpha + int(uses[0].Wire)
	}
	p.terms = p.terms[:0]
	for _, u := range uses {
		p.addTerm(p.alpha+int(u.Wire), u.Coefficient)
	}
	cell := p.take(1)
	p.first.Add(cell, p.terms)
	return cell
}

func (p *planner) addTerm(cell int, by int64) {
	p.terms = append(p.terms, scalars.Multiple{Cell: cell, By: by})
}

func (p *planner) addWord(w int) {
	c, steps := p.Program, &p.steps
	*steps = wordSteps{steps.bits[:0], steps.gates[:0], steps.sums[:0]}
	for b := range min(64, c.Bits-64*w) {
		p.waiting = append(p.waiting, p.fresh())
		steps.bits.Add(p.waiting[len(p.waiting)-1], p.one, [2]int{p.factors + w, p.entries + b})
	}
	for ; p.next < len(c.Wires) && p.made[p.next] == w; p.next++ {
		p.cellOf[p.next] = p.addWire(w, &c.Wires[p.next])
		p.freed[p.needed[p.next]] = append(p.freed[p.needed[p.next]], p.cellOf[p.next])
	}
	for uses := p.inConstraints[w]; len(uses) > 0; {
		to := uses[0].to
		p.terms = p.terms[:0]
		for p.addTerm(int(to), 1); len(uses) > 0 && uses[0].to == to; uses = uses[1:] {
			p.addTerm(p.cellOf[uses[0].wire], uses[0].by)
		}
		steps.sums.Add(int(to), p.terms)
	}
	for uses := p.inGates[w]; len(uses) > 0; {
		to := uses[0].to
		for p.pairs = append(p.pairs[:0], [2]int{int(to), p.one}); len(uses) > 0 && uses[0].to == to; uses = uses[1:] {
			p.pairs = append(p.pairs, [2]int{p.cellOf[uses[0].wire], int(uses[0].by)})
		}
		steps.gates.Add(int(to), p.one, p.pairs...)
	}
	p.free = append(p.free, p.freed[w]...)
	p.plan.words[w] = wordSteps{slices.Clone(steps.bits), slices.Clone(steps.gates), slices.Clone(steps.sums)}
}

// addWire makes a wire from the bits that wait, or from earlier wires, and returns its cell.
func (p *planner) addWire(w int, d *circuit.Definition) int {
	own := p.waiting[:d.Width()]
	p.waiting, p.terms = p.waiting[len(own):], p.terms[:0]
	if len(own) == 1 {
		return own[0]
	}
	for b, cell := range own {
		p.addTerm(cell, 1<<b)
	}
	if len(own) > 0 {
		p.terms[len(own)-1].By = TopWeight(d)
	}
	for _, term := range d.Form {
		p.addTerm(p.cellOf[term.Wire], term.Coefficient)
	}
	cell := p.fresh()
	p.freed[w] = append(p.freed[w], own...)
	p.steps.sums.Add(cell, p.terms)
	return cell
}

// addDot sets a cell to the sum of some products, and of n cells from first on times others.
func (p *planner) addDot(to, first, n int, other func(int) int, pairs ...[2]int) {
	for i := range n {
		pairs = append(pairs, [2]int{first + i, other(i)})
	}
	p.last.Add(to, p.one, pairs...)
}

var machines = sync.Pool{New: func() any { return new(scalars.Machine) }}

// run leaves rubbish in any spare lanes.
func (p *plan) run(passes []*pass) {
	m := machines.Get().(*scalars.Machine)
	defer machines.Put(m)
	m.Reserve(p.cells)
	for lane, pass := range passes {
		m.Set(p.one, lane, []group.Scalar{*scalars.One()})
		m.Set(p.alpha, lane, []group.Scalar{pass.Weights.firstAlpha})
		m.Set(p.byTerm, lane, pass.ByTerm)
		m.Set(p.link, lane, pass.Weights.Link)
		m.Set(p.factors, lane, pass.factors)
	}
	m.RunDots(p.powers)
	m.RunSums(p.first)
	for w := range p.words {
		for lane, pass := range passes {
			if w == 0 || &pass.entries[w][0] != &pass.entries[w-1][0] {
				m.Set(p.entries, lane, pass.entries[w])
			}
		}
		m.RunDots(p.words[w].bits)
		m.RunSums(p.words[w].sums)
		m.RunDots(p.words[w].gates)
	}
	m.RunDots(p.last)
	for lane, pass := range passes {
		pass.done(passed{m.Get(p.out, lane), m.Get(p.out+1, lane), m.Get(p.out+2, lane), m.Get(p.out+3, lane)})
	}
}
