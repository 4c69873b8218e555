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

// Fit returns the shape of each mask for a patient whose inputs have these sides. An error means that the model must not run on the patient.
func (gauge *Gauge) Fit(sides func(input int) []int) (masks [][]int64, _ error) {
	g, err := gauge.follow(sides)
	if err != nil {
		return nil, err
	}
	// Rounding to whole vectors, and the choice of a kernel, can make smaller sides a little dearer.
	const slack = 16
	own, most := g.usage, gauge.greatest.usage
	if own.recordWork+own.callWork > (most.recordWork+most.callWork)/slack*(slack+1) || own.peakBytes > most.peakBytes*3/2+(1<<20) {
		return nil, errors.New("it takes more time or memory than at the greatest sides")
	}
	// The runtime has its own order of nodes, and kernels that are slow on odd shapes. So a rehearsal at the greatest sides
	// carries over only if each side of each tensor is within what it was there.
	var excess int64
	for _, n := range gauge.nodes {
		for _, name := range n.Output {
			if v := g.values[name]; !v.shape.isWithin(gauge.greatest.values[name].shape) {
				excess += v.bytes()
			}
		}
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
	g.usage.callWork += picoseconds(len(g.runnable.Initializer))*perOperand + g.usage.listedBytes*30*nanosecond
	for _, n := range g.nodes {
		// At other sides, any node may have results that are worked out, and any indices may need clamping.
		g.usage.callWork += picoseconds(len(n.Input))*perOperand + picoseconds(len(n.Output))*perRecheck
		if strings.HasPrefix(n.OpType, "Gather") || strings.HasPrefix(n.OpType, "Scatter") || n.OpType == "ArrayFeatureExtractor" {
			g.usage.callWork += 6 * perRecheck
		}
		if n.OpType == "Constant" && integers.has(g.values[n.Output[0]].elem) {
			g.usage.callWork += 4 * scanning.over(g.values[n.Output[0]])
		}
	}
	g.usage.unevenWork = g.usage.recordWork + g.usage.callWork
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
