package model

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/ensemble"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// The versions that the pinned ONNX Runtime loads and that the operators' rules
// were written for.
const (
	minIRVersion, maxIRVersion = 3, 13
	minOpset, maxOpset         = 9, 26
	minOpsetML, maxOpsetML     = 1, 5

	// The runnable file has this IR version, and this opset if it had none.
	runnableIRVersion = 10
	fallbackOpset     = 17
)

// These keep the runtime's time to load a model short.
const (
	maxNodes     = 10_000
	maxConstants = 64_000
	maxResults   = 2 * maxNodes // of all nodes together
	maxOperands  = 1024         // inputs of one node
	maxNameBytes = 1024
)

// These bound every list in an attribute but a tree ensemble's. The operators' rules copy lists, and quote them in errors.
const maxListed, maxListedFloats = 1 << 16, 1 << 22

// A graph is the part of a model that has been checked so far.
type graph struct {
	maskNames   []string // of the outputs that are masks
	isUnguarded bool     // as in the task

	opsets   map[string]int64      // by domain
	values   map[string]value      // by name
	makers   map[string]*onnx.Node // of those that a node of the runnable graph makes
	zipMaps  map[string]string     // from the output of each ZipMap to its input
	stored   map[string]bool       // the values that are in the file
	placings map[string]placing
	hidden   map[string]bool // the names whose values an obstacle hides
	taken    map[string]bool // the names in the file, which admission must not give to values of its own
	fresh    int             // the next number for one of those
	found    obstacles
	usage    usage
	runnable *onnx.Graph
	// These have an entry for each node of the runnable graph.
	nodes        []Node
	scratchBytes []int64
}

// newGraph checks a model's container and initialisers. It returns false if nothing more can be checked.
func newGraph(source *onnx.Model) (*graph, bool) {
	g := &graph{
		values: map[string]value{}, zipMaps: map[string]string{}, runnable: &onnx.Graph{Name: "admitted"},
		stored: map[string]bool{}, placings: map[string]placing{}, hidden: map[string]bool{}, taken: map[string]bool{},
		makers: map[string]*onnx.Node{},
	}
	checkContainer(source, &g.found)
	g.opsets = readOpsets(source.OpsetImport, &g.found)
	results := lists.SumOf(source.Graph.Node, func(n *onnx.Node) int { return max(len(n.Output), 1) })
	if len(source.Graph.Initializer) > maxConstants || results > maxResults || len(source.Graph.Input)+len(source.Graph.Output) > 2*maxConstants {
		g.found.add(errTooFine)
		return g, false
	}
	for _, t := range source.Graph.Initializer {
		if err := g.addInitializer(t); err != nil {
			g.found.addAt("initialiser", fmt.Sprintf("initialiser %.60q", t.Name), err)
			g.hidden[t.Name] = true
		}
	}
	return g, true
}

// addNodes goes on after an obstacle, with all that it does not hide.
func (g *graph) addNodes(nodes []*onnx.Node) {
	isHidden := func(name string) bool { return g.hidden[name] }
	for _, n := range nodes {
		for _, name := range n.Output {
			g.taken[name] = true
		}
	}
	for i, n := range nodes {
		var err error
		hidden := i >= maxNodes || slices.ContainsFunc(n.Input, isHidden)
		if domain := canonicalDomain(n.Domain); !hidden {
			first := len(g.nodes)
			err = g.addNode(n)
			for added := first; added < len(g.nodes); added++ {
				g.nodes[added].Origin = n.OpType
			}
		} else if !isErfc(n) {
			_, err = lookUp(domain, n.OpType, g.opsets[domain])
		}
		switch {
		case err != nil:
			g.found.addAt(n.OpType, fmt.Sprintf("node %d (%.60q, named %.60q)", i, n.OpType, n.Name), err)
		case hidden:
			g.found.unchecked++
		default:
			continue
		}
		for _, name := range n.Output {
			g.hidden[name] = name != ""
		}
	}
}

func checkContainer(m *onnx.Model, found *obstacles) {
	if m.IrVersion < minIRVersion || m.IrVersion > maxIRVersion {
		found.add(fmt.Errorf("IR version %d is not supported; set the model's ir_version to one from %d to %d", m.IrVersion, minIRVersion, maxIRVersion))
	}
	if len(m.Functions) > 0 {
		found.add(errors.New("the model defines functions; expand them with onnx.inliner.inline_local_functions"))
	}
	if len(m.Graph.SparseInitializer) > 0 {
		found.add(errors.New("the model has sparse initialisers; store them as ordinary tensors"))
	}
	if len(m.Graph.Node) > maxNodes {
		found.add(fmt.Errorf("the model is too large: it has %d nodes and the limit is %d", len(m.Graph.Node), maxNodes))
	}
}

// readOpsets ignores other domains, which exporters often list and never use.
func readOpsets(imports []*onnx.Opset, found *obstacles) map[string]int64 {
	opsets := make(map[string]int64)
	for _, o := range imports {
		domain := canonicalDomain(o.Domain)
		low, high := int64(minOpset), int64(maxOpset)
		if domain == onnx.DomainML {
			low, high = minOpsetML, maxOpsetML
		} else if domain != "" {
			continue
		}
		name := cmp.Or(domain, "ai.onnx")
		if o.Version < low || o.Version > high {
			found.add(fmt.Errorf("opset %d of %s is not supported; export with one from %d to %d", o.Version, name, low, high))
		}
		if earlier, ok := opsets[domain]; ok && earlier != o.Version {
			found.add(fmt.Errorf("the model imports both opset %d and opset %d of %s; keep one", earlier, o.Version, name))
		}
		opsets[domain] = o.Version
	}
	return opsets
}

func canonicalDomain(domain string) string {
	if domain == "ai.onnx" {
		return ""
	}
	return domain
}

func (g *graph) addInitializer(t *onnx.Tensor) error {
	v, err := constant(t)
	if err != nil {
		return err
	}
	g.runnable.Initializer = append(g.runnable.Initializer, t)
	g.usage.addConstant(v)
	g.stored[t.Name] = true
	return g.define(t.Name, v)
}

// addConstant adds an initialiser of admission's own, and returns its name.
func (g *graph) addConstant(t *onnx.Tensor) (string, error) {
	t.Name = g.freshName()
	return t.Name, g.addInitializer(t)
}

// apply adds a node of admission's own, and returns the name of its result.
func (g *graph) apply(opType string, inputs []string, attributes ...*onnx.Attribute) (string, error) {
	g.opsets[""] = cmp.Or(g.opsets[""], fallbackOpset)
	name := g.freshName()
	return name, g.addNode(&onnx.Node{OpType: opType, Input: inputs, Output: []string{name}, Attribute: attributes})
}

func (g *graph) freshName() string {
	for ; ; g.fresh++ {
		if name := fmt.Sprintf("output_%d", g.fresh); !g.defined(name) && !g.taken[name] {
			return name
		}
	}
}

func isErfc(n *onnx.Node) bool {
	return n.OpType == "Erfc" && canonicalDomain(n.Domain) == "" && len(n.Input) == 1 && len(n.Attribute) == 0
}

// addErfc writes out the operator that TensorFlow leaves in an exact GELU, and that ONNX lacks.
func (g *graph) addErfc(source *onnx.Node) error {
	erf, err := g.apply("Erf", source.Input)
	if err != nil {
		return err
	}
	one, err := g.addConstant(onnx.NewTensor([]float32{1}))
	if err != nil {
		return err
	}
	return g.addNode(&onnx.Node{OpType: "Sub", Input: []string{one, erf}, Output: source.Output})
}

// addNode changes nothing in source.
func (g *graph) addNode(source *onnx.Node) error {
	if isErfc(source) {
		return g.addErfc(source)
	}
	domain := canonicalDomain(source.Domain)
	op, err := lookUp(domain, source.OpType, g.opsets[domain])
	if err != nil {
		return err
	}
	// Omitted inputs at the end mean nothing, but crash the runtime's LayerNormalization. Nodes lose their names, which it would require to be distinct.
	checked := &onnx.Node{Domain: domain, OpType: source.OpType, Input: slices.Clone(source.Input), Output: slices.Clone(source.Output), Attribute: source.Attribute}
	for len(checked.Input) > 0 && checked.Input[len(checked.Input)-1] == "" {
		checked.Input = checked.Input[:len(checked.Input)-1]
	}
	n, err := g.bind(checked, op, g.opsets[domain])
	if err != nil {
		return err
	}
	results, err := n.run(source.OpType, op)
	if err != nil {
		return err
	}
	if leaky := g.asLeakyRelu(checked); leaky != nil {
		return g.addNode(leaky)
	}
	if g.dropsNaNOfSoftmax(checked) {
		asThreshold(checked, n)
	}
	if n.mustBeFinite && !g.isUnguarded {
		checked.Input, err = g.keptFinite(checked.Input, int(results[0].shape[1]))
		if err != nil {
			return err
		}
	}
	if n.clamp != nil && !g.isUnguarded {
		checked.Input[1], err = g.clamped(checked.Input[1], n.clamp)
		if err != nil {
			return err
		}
	}
	if source.OpType == "ZipMap" {
		// It only turns rows of scores into dictionaries, slowly, so it is left out.
		if err := g.checkNewName(source.Output[0]); err != nil {
			return err
		}
		g.zipMaps[source.Output[0]] = source.Input[0]
		return nil
	}
	g.stack(checked, n, op, results)
	for i, name := range checked.Output {
		if name == "" && len(n.others) > 0 { // a recurrent layer works out all its results, wanted or not
			name = g.freshName()
		}
		if err := g.define(name, results[i]); err != nil {
			return err
		}
		checked.Output[i], g.stored[name], g.makers[name] = name, len(n.in) == 0, checked
	}
	g.usage.addNode(n, op, results)
	checked.Attribute = n.understood
	g.runnable.Node, g.scratchBytes = append(g.runnable.Node, checked), append(g.scratchBytes, n.scratchBytes)
	if n.ensemble != nil { // its lists take several times the memory of its trees
		checked = &onnx.Node{Domain: domain, OpType: source.OpType, Input: checked.Input, Output: checked.Output}
	}
	g.nodes = append(g.nodes, Node{Node: checked, Ensemble: n.ensemble, Origin: source.OpType})
	return nil
}

// bind looks up a node's inputs and checks their number and first type.
func (g *graph) bind(source *onnx.Node, op operator, opset int64) (*node, error) {
	if count := len(source.Input); count < op.inputs.least || count > op.inputs.most {
		return nil, fmt.Errorf("it has %d inputs and must have from %d to %d", count, op.inputs.least, op.inputs.most)
	}
	for _, a := range source.Attribute {
		describesTrees := ensemble.Is(source) && (strings.HasPrefix(a.Name, "nodes_") || strings.HasPrefix(a.Name, "class_") || strings.HasPrefix(a.Name, "target_"))
		if !describesTrees && (max(len(a.Ints), len(a.Strings)) > maxListed || len(a.Floats) > maxListedFloats) {
			return nil, fmt.Errorf("its attribute %.60q is too long: the limit is %d items, or %d floats", a.Name, maxListed, maxListedFloats)
		}
	}
	if len(source.Output) > maxOperands {
		return nil, fmt.Errorf("it has %d outputs and the limit is %d", len(source.Output), maxOperands)
	}
	n := &node{opset: opset, unread: slices.Clone(source.Attribute), outputs: len(source.Output)}
	for i, name := range source.Input {
		v, ok := g.values[name]
		if omitted := name == "" && i >= op.inputs.least && op.inputs != variadic; !ok && !omitted {
			return nil, fmt.Errorf("its input %.60q is not a tensor that an earlier node makes; sort the nodes, and put ZipMap last", name)
		}
		if ok && v.shape.elements() == 0 && (!op.takesEmpty || (i == 0 && op.inputs != one && op.inputs != variadic)) {
			return nil, fmt.Errorf("its input %.60q is empty; remove it from the model", name)
		}
		n.in = append(n.in, v)
	}
	if len(n.in) > 0 && !op.types.has(n.in[0].elem) {
		return nil, fmt.Errorf("its first input's type is %v; cast it to one of %v", n.in[0].elem, op.types)
	}
	return n, nil
}

func (g *graph) define(name string, v value) error {
	if err := g.checkNewName(name); err != nil {
		return err
	}
	g.values[name] = v
	return nil
}

func (g *graph) defined(name string) bool {
	_, isValue := g.values[name]
	_, isZipMap := g.zipMaps[name]
	return isValue || isZipMap
}

func (g *graph) checkNewName(name string) error {
	// Names reach the runtime as C strings, which end at a zero byte.
	if name == "" || len(name) > maxNameBytes || slices.Contains([]byte(name), 0) || g.defined(name) {
		return fmt.Errorf("the name %.60q is empty, malformed or already taken; give each tensor its own", name)
	}
	return nil
}

// model returns the checked graph as a whole model.
func (g *graph) model() *onnx.Model {
	m := &onnx.Model{IrVersion: runnableIRVersion, Graph: g.runnable}
	for _, domain := range []string{"", onnx.DomainML} {
		if version, ok := g.opsets[domain]; ok {
			m.OpsetImport = append(m.OpsetImport, &onnx.Opset{Domain: domain, Version: version})
		}
	}
	return m
}

// declare describes a matrix with a row for each record.
func declare(name string, v value) *onnx.Value { return onnx.Batched(name, v.elem, int(v.shape[1])) }
