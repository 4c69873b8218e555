package compile

import (
	"github.com/tallyboard/tallyboard/internal/crypto/inference/circuit"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
)

// addOutcomes ties each head's outcome to its sums in the last layer, which need no numbers of their own.
func (c *compiler) addOutcomes(m *intmodel.Model) {
	scores, bounds := m.Scores(), c.bounds.Values[len(c.values):]
	for _, h := range m.Heads {
		var outcome circuit.Sum
		if h.Scores > 1 {
			outcome = c.addWinner(scores[:h.Scores], bounds[:h.Scores])
		} else {
			outcome = c.addBin(&scores[0], bounds[0], h.Cuts)
		}
		c.Outcomes = append(c.Outcomes, circuit.Outcome{Wire: c.Define(outcome), Values: h.Outcomes()})
		scores, bounds = scores[h.Scores:], bounds[h.Scores:]
	}
}

// addBin returns the number of cuts that a score is above.
func (c *compiler) addBin(score *intmodel.Unit, bounds intmodel.Interval, cuts []int64) circuit.Sum {
	p := c.addPieces(c.sum(score), 0, bounds, cuts)
	c.then(func(r *record) { p.assign(r.wires, score.Sum(r.values)) })
	return p.form(func(bin int, _ intmodel.Interval) int64 { return int64(bin) })
}

// addWinner shows that each score, plus a margin, plus 1 if its class is before the winner,
// comes to the same level, and that the winner's margin is 0. It returns the winner's place.
func (c *compiler) addWinner(scores []intmodel.Unit, bounds []intmodel.Interval) (winner circuit.Sum) {
	highest := bounds[0].Max
	for _, b := range bounds {
		highest = max(highest, b.Max)
	}
	choice, margins := c.Choice(len(scores)), make([]circuit.Wire, len(scores))
	var first circuit.Sum
	for class := range scores {
		margins[class], winner = c.Number(width(highest-bounds[class].Min)), winner.Plus(int64(class), choice[class])
		c.Require(c.Multiply(circuit.Total(choice[class]), circuit.Total(margins[class])))
		level := c.sum(&scores[class]).Plus(1, margins[class]).PlusSum(1, circuit.Total(choice[class+1:]...))
		if class == 0 {
			first = level
		} else {
			c.Require(level.PlusSum(-1, first))
		}
	}
	at := len(c.values)
	c.then(func(r *record) {
		values := r.values[at:][:len(scores)]
		for class := range scores {
			values[class] = scores[class].Sum(r.values)
		}
		choose(r.wires, choice, intmodel.Winner(values))
		var level, before int64
		for class, chosen := range choice {
			level += r.wires[chosen] * values[class]
		}
		for class := len(margins) - 1; class >= 0; class-- {
			r.wires[margins[class]] = level - values[class] - before
			before += r.wires[choice[class]]
		}
	})
	return winner
}
