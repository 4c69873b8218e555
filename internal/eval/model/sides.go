package model

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// A patient's sides, such as the length of a stay, are as secret as the values. A model's cost is that for the greatest sides,
// but a graph can compute sizes from them, and so take more time or memory on a short series than on a long one.
// So the graph is followed again at each patient's own sides, and is not run on a patient who would cost more.

func sidesVary(offered []bundle.Input, inputs []Input) bool {
	return offered != nil && slices.ContainsFunc(inputs, func(in Input) bool { return offered[in.From].Varies() })
}

// A Gauge follows an admitted graph at other sides. It is safe for concurrent use.
type Gauge struct {
	offered   []bundle.Input
	inputs    []Input
	outputs   Outputs
	opsets    map[string]int64
	constants map[string]value
	nodes     []*onnx.Node
	greatest  *graph
	verdicts  []verdict // if there are any, one for each choice of sides, of which the last changes fastest
}

type verdict struct {
	masks [][]int64
	err   error
}

// mostFollowing bounds the work of following a graph at all the sides that a patient can have.
const mostFollowing = 2_000_000_000 * nanosecond

// choicesOfSides returns how many those are.
func choicesOfSides(offered []bundle.Input, inputs []Input) int64 {
	choices := int64(1)
	for _, in := range inputs {
		for axis, most := range offered[in.From].Most {
			choices = product(choices, int64(most-offered[in.From].Least[axis]+1))
		}
	}
	return choices
}

// FollowAll works out every answer of [Gauge.Fit], which then takes next to no time. Call it before any other use.
func (gauge *Gauge) FollowAll() {
	sides := make([][]int, len(gauge.offered))
	verdicts := make([]verdict, choicesOfSides(gauge.offered, gauge.inputs))
	for choice := range verdicts {
		rest := choice
		for _, in := range slices.Backward(gauge.inputs) {
			offered := gauge.offered[in.From]
			sides[in.From] = slices.Clone(offered.Least)
			for axis, most := range slices.Backward(offered.Most) {
				count := most - offered.Least[axis] + 1
				sides[in.From][axis], rest = offered.Least[axis]+rest%count, rest/count
			}
		}
		verdicts[choice].masks, verdicts[choice].err = gauge.Fit(func(input int) []int { return sides[input] })
	}
	gauge.verdicts = verdicts
}

func (gauge *Gauge) lookUp(sides func(input int) []int) verdict {
	choice := 0
	for _, in := range gauge.inputs {
		offered := gauge.offered[in.From]
		for axis, side := range sides(in.From) {
			choice = choice*(offered.Most[axis]-offered.Least[axis]+1) + side - offered.Least[axis]
		}
	}
	return gauge.verdicts[choice]
}

// NewGauge takes the runnable file, the bundle, the inputs and the outputs of an admitted model. It returns nil if no side varies.
func NewGauge(runnable []byte, offered []bundle.Input, inputs []Input, outputs Outputs) (*Gauge, error) {
	if !sidesVary(offered, inputs) {
		return nil, nil
	}
	source, err := parse(runnable)
	if err != nil {
		return nil, err
	}
	g, _ := newGraph(source)
	return g.gauge(source.Graph.Node, offered, inputs, outputs)
}

func (g *graph) gauge(nodes []*onnx.Node, offered []bundle.Input, inputs []Input, outputs Outputs) (_ *Gauge, err error) {
	gauge := &Gauge{offered: offered, inputs: inputs, outputs: outputs, opsets: g.opsets, constants: map[string]value{}, nodes: nodes}
	for _, t := range g.runnable.Initializer {
		gauge.constants[t.Name] = g.values[t.Name]
	}
	gauge.greatest, err = gauge.follow(func(input int) []int { return offered[input].Most })
	return gauge, err
}

func (gauge *Gauge) follow(sides func(input int) []int) (*graph, error) {
	g := emptyGraph()
	g.opsets, g.values, g.usage.alone = maps.Clone(gauge.opsets), maps.Clone(gauge.constants), true
	g.isAdmitted = true
	for name := range gauge.constants {
		g.stored[name] = true
	}
	for _, in := range gauge.inputs {
		g.found.add(g.addInput(in, gauge.offered[in.From], sides(in.From)))
	}
	g.addNodes(gauge.nodes)
	for _, name := range gauge.outputs.Names() {
		g.runnable.Output = append(g.runnable.Output, &onnx.Value{Name: name})
	}
	g.usage.peakBytes = g.peak()
	return g, g.found.refusal()
}

// Rounding to whole vectors, and the choice of a kernel, can make smaller sides dearer by one part in so many.
const slack = 16

// mostUnsure returns the unsure work that a patient may have, given that of the greatest sides.
func (u usage) mostUnsure() picoseconds {
	return u.unsureWork + u.unsureWork/slack + u.recordWork/(8*slack) + perCall
}

// Fit returns the shape of each mask for a patient whose inputs have these sides. An error means that the model must not run on the patient.
func (gauge *Gauge) Fit(sides func(input int) []int) (masks [][]int64, _ error) {
	if gauge.verdicts != nil {
		known := gauge.lookUp(sides)
		return known.masks, known.err
	}
	g, err := gauge.follow(sides)
	if err != nil {
		return nil, err
	}
	own, most := g.usage, gauge.greatest.usage
	if own.recordWork+own.callWork > (most.recordWork+most.callWork)/slack*(slack+1) || own.peakBytes > most.peakBytes*3/2+(1<<20) {
		return nil, errors.New("it takes more time or memory than at the greatest sides")
	}
	// The runtime has its own order of nodes, and kernels that are slow on odd shapes. So a rehearsal at the greatest sides
	// carries over only if each side of each tensor is within what it was there.
	var excess int64
	isLonger := func(name string) bool { return !g.values[name].shape.isWithin(gauge.greatest.values[name].shape) }
	for _, n := range gauge.nodes {
		for _, name := range n.Output {
			if isLonger(name) {
				excess += g.values[name].bytes()
			}
		}
		if slices.ContainsFunc(n.Input, isLonger) || slices.ContainsFunc(n.Output, isLonger) {
			own.unsureWork += g.growingWork[n.Output[0]]
		}
	}
	if own.unsureWork > most.mostUnsure() {
		return nil, errors.New("some of its steps take more time than at the greatest sides")
	}
	if excess > most.peakBytes/(4*slack)+(16<<10) {
		return nil, errors.New("it has larger tensors than at the greatest sides")
	}
	for _, name := range []string{gauge.outputs.Label, gauge.outputs.Scores} {
		if !slices.Equal(g.values[name].shape, gauge.greatest.values[name].shape) {
			return nil, errors.New("its outputs have other shapes than at the greatest sides")
		}
	}
	for _, m := range gauge.outputs.Masks {
		m.Target.Most = m.Target.Sides(sides(m.Target.Input))
		if err := m.Target.CheckOutput(m.Type == f32, g.values[m.Output].shape); err != nil {
			return nil, err
		}
		masks = append(masks, g.values[m.Output].shape)
	}
	return masks, nil
}

// followingWork bounds that of following the graph at one patient's sides.
func (g *graph) followingWork() picoseconds {
	work := picoseconds(len(g.runnable.Initializer))*perOperand + g.usage.listedBytes*30*nanosecond
	for _, n := range g.nodes {
		// At other sides, any node may have results that are worked out, and any indices may need clamping.
		work += picoseconds(len(n.Input))*perOperand + picoseconds(len(n.Output))*perRecheck
		if strings.HasPrefix(n.OpType, "Gather") || strings.HasPrefix(n.OpType, "Scatter") || n.OpType == "ArrayFeatureExtractor" {
			work += 6 * perRecheck
		}
		if n.OpType == "Constant" && integers.has(g.values[n.Output[0]].elem) {
			work += 4 * scanning.over(g.values[n.Output[0]])
		}
	}
	return work
}

// allowForSides charges for following the graph at each patient's sides, and tries the least and two others, so that a team hears
// of the usual mistakes: a size that the exporter has fixed, and a network that needs multiples of some number.
func (g *graph) allowForSides(task Task, m *Model) {
	g.usage.sidesVary = true
	for _, in := range task.Inputs {
		g.usage.lentBytes += 8 * shapeFor(in.Most).elements()
	}
	for _, name := range m.Outputs.Names() {
		g.usage.lentBytes += g.values[name].bytes()
	}
	for _, n := range g.nodes { // the runtime takes further operands one by one, each as it would a node
		further := picoseconds(max(len(n.Input)+len(n.Output)-4, 0)) * perNode
		g.usage.callWork, g.usage.unsureWork = g.usage.callWork+further, g.usage.unsureWork+further
	}
	following := g.followingWork()
	if all := product(following, choicesOfSides(task.Inputs, m.Inputs)); all <= mostFollowing {
		m.FewSides, m.Loading, following = true, uint64(all/nanosecond), 0
	}
	g.usage.callWork += following
	g.usage.unevenWork = g.usage.mostUnsure() + following
	if g.found.refusal() != nil {
		return
	}
	gauge, err := g.gauge(g.runnable.Node, task.Inputs, m.Inputs, m.Outputs)
	g.found.add(err)
	for _, side := range []func(least, most int) int{
		func(least, _ int) int { return least },
		func(least, most int) int { return min(least+1, most) },
		func(least, most int) int { return max(most-1, least) },
	} {
		tried := slices.Clone(task.Inputs)
		for i, in := range tried {
			var sides []int
			for axis, most := range in.Most {
				sides = append(sides, side(in.Least[axis], most))
			}
			tried[i].Least, tried[i].Most = sides, sides
		}
		if err == nil {
			_, err = gauge.Fit(func(input int) []int { return tried[input].Most })
			g.found.addAt("sides", fmt.Sprintf("for a patient with %s", describe(tried)), err)
		}
	}
}
