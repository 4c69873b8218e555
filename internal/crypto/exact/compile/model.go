package compile

import (
	"github.com/tallyboard/tallyboard/internal/crypto/exact/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// Model returns the program that shows each record's outcome under m, provided
// that its enrolled wires are valid. rowClasses has the true class of each row,
// and each must be one of the model's.
func Model(m *intmodel.Model, rowClasses []int) (*Program, error) {
	bounds, err := m.Bounds()
	if err != nil {
		return nil, err
	}
	p := Enrolled(m.Features, len(rowClasses))
	p.model = m
	scores := p.scores(bounds.Sums)
	p.Outcomes = p.Choice(m.Outcomes())
	p.then(func(r *record) { choose(r.wires, p.Outcomes, r.outcome) })
	if len(scores) == 1 {
		p.requireBin(scores[0], bounds.Scores[0])
	} else {
		p.requireWinner(scores, bounds.Scores)
	}
	p.addCorrect(rowClasses)
	return p, nil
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
	for o, outcome := range p.Outcomes {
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
		scores[c] = scores[c].Plus(1, margins[c]).PlusSum(1, circuit.Total(p.Outcomes[c+1:]...))
		p.Require(p.Multiply(circuit.Total(p.Outcomes[c]), circuit.Total(margins[c])))
		if c > 0 {
			p.Require(scores[c].PlusSum(-1, scores[0]))
		}
	}
	p.then(func(r *record) {
		var level, before int64
		for c, outcome := range p.Outcomes {
			level += r.wires[outcome] * r.Scores[c]
		}
		for c := len(margins) - 1; c >= 0; c-- {
			r.wires[margins[c]] = level - r.Scores[c] - before
			before += r.wires[p.Outcomes[c]]
		}
	})
}

// addCorrect adds a bit that says whether the predicted class is the true one.
func (p *Program) addCorrect(rowClasses []int) {
	labels, predictions := make([]circuit.Sum, p.model.Classes()), make([]circuit.Sum, p.model.Classes())
	for row, class := range rowClasses {
		labels[class] = labels[class].Plus(1, p.Rows[row])
	}
	for o, outcome := range p.Outcomes {
		class := p.model.Class(o)
		predictions[class] = predictions[class].Plus(1, outcome)
	}
	p.Correct = p.Number(1)
	var both circuit.Sum
	for class := range labels {
		both = both.PlusSum(1, p.Multiply(labels[class], predictions[class]))
	}
	p.Require(both.Plus(-1, p.Correct))
	p.then(func(r *record) {
		for class := range labels {
			r.wires[p.Correct] += r.evaluate(labels[class]) * r.evaluate(predictions[class])
		}
	})
}
