package compile

import (
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// Model returns the program that shows a record's outcome under m.
func Model(m *intmodel.Model) (*circuit.Program, error) {
	bounds, err := m.Bounds()
	if err != nil {
		return nil, err
	}
	var spans []int64
	for _, r := range m.Features {
		spans = append(spans, span(r))
	}
	p := &Program{Circuit: circuit.New(spans), features: m.Features, model: m}
	scores := p.scores(bounds.Sums)
	p.choices = p.Choice(m.Outcomes())
	p.then(func(r *record) { choose(r.wires, p.choices, r.outcome) })
	if len(scores) == 1 {
		p.requireBin(scores[0], bounds.Scores[0])
	} else {
		p.requireWinner(scores, bounds.Scores)
	}
	var outcome circuit.Sum
	for o, choice := range p.choices {
		outcome = outcome.Plus(int64(o), choice)
	}
	p.Outcome, p.Outcomes = p.Define(outcome), len(p.choices)
	return &circuit.Program{Circuit: p.Circuit, Encoding: m.Encode(), Evaluate: p.evaluate, Assigner: p.assigner}, nil
}

func (p *Program) scores(sums []intmodel.Interval) []circuit.Sum {
	m := p.model
	scores := make([]circuit.Sum, len(m.Output))
	if len(m.Hidden) == 0 {
		for c, unit := range m.Output {
			scores[c] = p.ofFeatures(unit)
		}
		for t := range m.Trees {
			p.addTree(t, scores)
		}
		return scores
	}
	for c, unit := range m.Output {
		scores[c] = scores[c].Plus(unit.Bias, circuit.One)
	}
	for j := range m.Hidden {
		activation := p.relu(j, sums[j])
		for c, unit := range m.Output {
			scores[c] = scores[c].PlusSum(unit.Weights[j], activation)
		}
	}
	return scores
}

// ofFeatures returns a unit's sum. Its constant is the sum where every feature is
// least, so it is within the unit's bounds.
func (p *Program) ofFeatures(unit intmodel.Unit) (s circuit.Sum) {
	constant := unit.Bias
	for f, w := range unit.Weights {
		s, constant = s.Plus(w, feature(f)), constant+w*int64(p.features[f].Min)
	}
	return s.Plus(constant, circuit.One)
}

// relu writes a hidden unit's sum in two's complement, as low + 2^shift·high −
// 2^n·negative, and returns (1 − negative)·high.
func (p *Program) relu(j int, sum intmodel.Interval) circuit.Sum {
	shift := p.model.Shift
	n := max(width(sum.Max), width(-sum.Min-1), shift)
	low, high, negative := p.Number(shift), p.Number(n-shift), p.Number(1)
	p.Require(p.ofFeatures(p.model.Hidden[j]).Plus(-1, low).Plus(-1<<shift, high).Plus(1<<n, negative))
	p.then(func(r *record) {
		v := r.Sums[j]
		r.wires[low], r.wires[high], r.wires[negative] = v&(1<<shift-1), v&(1<<n-1)>>shift, v>>63&1
	})
	return p.Multiply(circuit.Total(circuit.One).Plus(-1, negative), circuit.Total(high))
}

// requireBin shows how far the score is above the least of its bin, and below the
// greatest. No score fits an empty bin, whose greatest is below its least.
func (p *Program) requireBin(score circuit.Sum, bounds intmodel.Interval) {
	var least, room circuit.Sum
	var widest int64
	for o, outcome := range p.choices {
		from, to := bounds.Min, bounds.Max
		if o > 0 {
			from = max(from, p.model.Cuts[o-1]+1)
		}
		if o < len(p.model.Cuts) {
			to = min(to, p.model.Cuts[o])
		}
		least, room, widest = least.Plus(from, outcome), room.Plus(to-from, outcome), max(widest, to-from)
	}
	above, below := p.Number(width(widest)), p.Number(width(widest))
	p.Require(score.PlusSum(-1, least).Plus(-1, above))
	p.Require(circuit.Total(above, below).PlusSum(-1, room))
	p.then(func(r *record) {
		r.wires[above] = r.Scores[0] - r.evaluate(least)
		r.wires[below] = r.evaluate(room) - r.wires[above]
	})
}

// requireWinner shows that each score, plus a margin, plus 1 if its class is before
// the winner, comes to the same level, and that the winner's margin is 0.
func (p *Program) requireWinner(scores []circuit.Sum, bounds []intmodel.Interval) {
	highest := bounds[0].Max
	for _, b := range bounds {
		highest = max(highest, b.Max)
	}
	margins := make([]circuit.Wire, len(scores))
	for c := range scores {
		margins[c] = p.Number(width(highest - bounds[c].Min))
		scores[c] = scores[c].Plus(1, margins[c]).PlusSum(1, circuit.Total(p.choices[c+1:]...))
		p.Require(p.Multiply(circuit.Total(p.choices[c]), circuit.Total(margins[c])))
		if c > 0 {
			p.Require(scores[c].PlusSum(-1, scores[0]))
		}
	}
	p.then(func(r *record) {
		var level, before int64
		for c, outcome := range p.choices {
			level += r.wires[outcome] * r.Scores[c]
		}
		for c := len(margins) - 1; c >= 0; c-- {
			r.wires[margins[c]] = level - r.Scores[c] - before
			before += r.wires[p.choices[c]]
		}
	})
}
