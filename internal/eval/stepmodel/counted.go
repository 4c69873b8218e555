package stepmodel

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/loss"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
)

// Counted returns the integer model that hospitals prove of one model in its bins, or of the two of a pair. It has a head for each of a report's tables.
//
// Each truth that a table reads is one more feature. The team's own units are numbered around those, so none can read one.
// Every unit that is added here follows from the terms and the bins, which are public.
func Counted(tables []target.Table, models ...*Model) *intmodel.Model {
	own := models[0].Integer
	if len(models) == 1 && len(tables) == len(own.Heads) {
		return own
	}
	b := &builder{Model: intmodel.Model{Features: slices.Clone(own.Features)}, truths: map[int]int32{}}
	for _, t := range tables[len(own.Heads):] {
		if !t.IsLow {
			s := target.TruthScale(t.Target)
			b.truths[t.Of], b.Features = int32(len(b.Features)), append(b.Features, intmodel.Range{Min: s.Low, Max: s.High})
		}
	}
	b.values = int32(len(b.Features))
	var last intmodel.Layer
	grafts := lists.Map(models, b.graft)
	for place, t := range tables {
		var h head
		if t.Alone != nil {
			h = b.headOfPair(place, t, grafts[0], grafts[1])
		} else {
			h = b.headOf(place, t, grafts[0])
		}
		b.Heads, last.Units = append(b.Heads, h.Head), append(last.Units, h.scores...)
	}
	b.Layers = append(b.Layers, last)
	return &b.Model
}

// A builder makes an integer model, a layer at a time.
type builder struct {
	intmodel.Model
	values int32         // on its list so far
	truths map[int]int32 // the place there of each, by its target
}

// A head comes with its units of the last layer.
type head struct {
	intmodel.Head
	scores []intmodel.Unit
}

func cutAt(cuts []int64, score intmodel.Unit) head {
	return head{intmodel.Head{Scores: 1, Cuts: cuts}, []intmodel.Unit{score}}
}

// A graft is a team's model whose layers, but for the last, are part of the one being built.
type graft struct {
	*Model
	heads  []head
	losses map[int]int32 // the places of those that have been added, by their targets
}

func (b *builder) graft(m *Model) *graft {
	features, g := int32(len(m.Integer.Features)), &graft{Model: m, losses: map[int]int32{}}
	later, layers := b.values-features, m.Integer.Layers
	for _, l := range layers[:len(layers)-1] {
		b.Layers, b.values = append(b.Layers, renumbered(l, features, later)), b.values+int32(len(l.Units))
	}
	scores := renumbered(layers[len(layers)-1], features, later).Units
	for _, h := range m.Integer.Heads {
		g.heads, scores = append(g.heads, head{h, scores[:h.Scores]}), scores[h.Scores:]
	}
	return g
}

// add appends a layer, and returns the place of its first value.
func (b *builder) add(kind intmodel.Kind, units ...intmodel.Unit) int32 {
	b.Layers, b.values = append(b.Layers, intmodel.Layer{Kind: kind, Units: units}), b.values+int32(len(units))
	return b.values - int32(len(units))
}

func (b *builder) lookUp(table intmodel.Table, u intmodel.Unit) int32 {
	place := b.add(intmodel.Lookup, u)
	b.Layers[len(b.Layers)-1].Table = table
	return place
}

// pick adds the entry of a list that a unit's sum gives the place of.
func (b *builder) pick(list []int64, u intmodel.Unit) int32 {
	return b.lookUp(intmodel.Table{Cuts: lists.UpTo[int64](len(list) - 1), Slopes: make([]int64, len(list)), Intercepts: list}, u)
}

// plus returns a unit with one more input, which it does not have yet.
func plus(u intmodel.Unit, weight int64, input int32) intmodel.Unit {
	at, _ := slices.BinarySearch(u.Inputs, input)
	u.Inputs, u.Weights = slices.Insert(slices.Clone(u.Inputs), at, input), slices.Insert(slices.Clone(u.Weights), at, weight)
	return u
}

func just(input int32) intmodel.Unit { return plus(intmodel.Unit{}, 1, input) }

// headOf returns the head of one model for the table at some place.
func (b *builder) headOf(place int, t target.Table, g *graft) head {
	switch t.Kind {
	case target.Error:
		return cutAt(target.ErrorCuts(t.ErrorScale), b.miss(t, g))
	case target.Digit:
		high := just(b.lossOverClasses(t, g))
		if !t.IsLow {
			cuts := lists.UpTo[int64](t.Columns - 1)
			for i := range cuts {
				cuts[i] = (cuts[i]+1)<<target.LowBits(t.Target) - 1
			}
			return cutAt(cuts, high)
		}
		whole := high
		high.Shift = target.LowBits(t.Target)
		return cutAt(lists.UpTo[int64](t.Columns-1), plus(whole, -int64(t.Columns), b.add(intmodel.Linear, high)))
	}
	return g.heads[place]
}

// headOfPair follows [target.Paired].
func (b *builder) headOfPair(place int, t target.Table, first, second *graft) head {
	switch t.Kind {
	case target.Joint:
		one, other := b.outcome(first.heads[place]), b.outcome(second.heads[place])
		return cutAt(lists.UpTo[int64](t.Columns-1), plus(just(other), int64(t.Alone.Columns), one))
	case target.Gap:
		one, other := b.lossInGap(t, first), b.lossInGap(t, second)
		return cutAt(target.ErrorCuts(t.GapScale()), plus(just(one), -1, other))
	}
	return cutAt([]int64{0}, intmodel.Unit{})
}

func (b *builder) lossInGap(t target.Table, g *graft) int32 {
	if t.Alone.Kind == target.Digit {
		return b.lossOverClasses(t, g)
	}
	most := int64(t.GapScale().High)
	return b.lookUp(intmodel.Table{Cuts: []int64{-most, 0, most}, Slopes: []int64{0, -1, 1, 0}, Intercepts: []int64{most, 0, 0, most}}, b.miss(t, g))
}

// firstOf returns the place of the first table of a table's target.
func (g *graft) firstOf(t target.Table) int {
	return slices.IndexFunc(g.Tables, func(other target.Table) bool { return other.Of == t.Of })
}

// miss returns a number's prediction less its truth.
func (b *builder) miss(t target.Table, g *graft) intmodel.Unit {
	return plus(g.heads[g.firstOf(t)].scores[0], -1, b.truths[t.Of])
}

// outcome adds that of a head as a value.
func (b *builder) outcome(h head) int32 {
	if h.Scores == 1 {
		return b.lookUp(intmodel.Table{Cuts: h.Cuts, Slopes: make([]int64, h.Outcomes()), Intercepts: lists.UpTo[int64](h.Outcomes())}, h.scores[0])
	}
	// A class wins if it is above every earlier one, and no later one is above it.
	scores, wins := b.add(intmodel.Linear, h.scores...), make([]intmodel.Unit, h.Scores)
	var above []intmodel.Unit
	for later := range int32(h.Scores) {
		wins[later].Bias = int64(1 - later)
		for earlier := range later {
			place := b.values + int32(len(above))
			above = append(above, plus(just(scores+later), -1, scores+earlier))
			wins[later], wins[earlier] = plus(wins[later], 1, place), plus(wins[earlier], -1, place)
		}
	}
	b.add(intmodel.Step, above...)
	var winner intmodel.Unit
	first := b.add(intmodel.Step, wins[1:]...)
	for i := range int32(h.Scores - 1) {
		winner = plus(winner, int64(i+1), first+i)
	}
	return b.add(intmodel.Linear, winner)
}

// lossOverClasses adds, once, what [loss.OverClasses.Integer] gives.
func (b *builder) lossOverClasses(t target.Table, g *graft) int32 {
	if place, found := g.losses[t.Of]; found {
		return place
	}
	first, truth := g.firstOf(t)+1, just(b.truths[t.Of])
	rule := loss.NewOverClasses(t.Target, g.bins[first:])
	var total, risks intmodel.Unit
	for class, terms := range rule.Terms {
		isTrue := make([]int64, len(rule.Terms))
		isTrue[class] = 1
		bin := just(b.outcome(g.heads[first+class]))
		total = plus(total, 1, b.pick(terms, plus(bin, int64(len(terms)/2), b.pick(isTrue, truth))))
		if rule.Risks != nil {
			risks = plus(risks, 1, b.pick(rule.Risks[class], bin))
		}
	}
	if rule.Risks != nil {
		logarithm := just(b.lookUp(loss.Logarithm(), risks))
		logarithm.Shift = loss.RiskPlaces
		total = plus(total, 1, b.add(intmodel.Linear, logarithm))
	}
	clipped := b.lookUp(intmodel.Table{Cuts: []int64{rule.Least, rule.Most}, Slopes: []int64{0, 1, 0}, Intercepts: []int64{rule.Least, 0, rule.Most}}, total)
	factors := b.add(intmodel.Linear, just(clipped), just(b.pick(rule.Weights, truth)))
	weighted := plus(just(factors), 1, factors+1)
	weighted.Bias, weighted.Shift = 1<<loss.WeightedPlaces-1, loss.WeightedPlaces
	g.losses[t.Of] = b.add(intmodel.Product, weighted)
	return g.losses[t.Of]
}

// renumbered returns a layer that reads each value from some place on so many places later.
func renumbered(l intmodel.Layer, from, by int32) intmodel.Layer {
	move := func(input *int32) {
		if *input >= from {
			*input += by
		}
	}
	l.Units, l.Trees = slices.Clone(l.Units), slices.Clone(l.Trees)
	for j := range l.Units {
		u := &l.Units[j]
		u.Inputs = slices.Clone(u.Inputs)
		for i := range u.Inputs {
			move(&u.Inputs[i])
		}
	}
	for j := range l.Trees {
		tree := &l.Trees[j]
		tree.Nodes = slices.Clone(tree.Nodes)
		for i := range tree.Nodes {
			move(&tree.Nodes[i].Input)
		}
	}
	return l
}
