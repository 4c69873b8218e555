package model

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/ensemble"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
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
	maxNodes     = 2000
	maxConstants = 32 * maxNodes
	maxOperands  = 1024 // inputs of one node
	maxNameBytes = 1024
)

// These bound every list in an attribute but a tree ensemble's. The operators' rules copy lists, and quote them in errors.
const maxListed, maxListedFloats = 1 << 16, 1 << 22

// A graph is the part of a model that has been checked so far.
type graph struct {
	opsets   map[string]int64  // by domain
	values   map[string]value  // by name
	zipMaps  map[string]string // from the output of each ZipMap to its input
	usage    usage
	runnable *onnx.Graph
	nodes    []Node // of the runnable graph
}

// infer checks everything in a model but its outputs.
func infer(source *onnx.Model, input shape) (*graph, error) {
	if err := checkContainer(source); err != nil {
		return nil, err
	}
	opsets, err := readOpsets(source.OpsetImport)
	if err != nil {
		return nil, err
	}
	g := &graph{
		opsets:   opsets,
		values:   make(map[string]value),
		zipMaps:  make(map[string]string),
		runnable: &onnx.Graph{Name: "admitted"},
	}
	for _, t := range source.Graph.Initializer {
		if err := g.addInitializer(t); err != nil {
			return nil, fmt.Errorf("initialiser %.60q: %w", t.Name, err)
		}
	}
	if err := g.addInput(source.Graph.Input, input); err != nil {
		return nil, err
	}
	for i, n := range source.Graph.Node {
		if err := g.addNode(n); err != nil {
			return nil, fmt.Errorf("node %d (%.60q, named %.60q): %w", i, n.OpType, n.Name, err)
		}
	}
	return g, nil
}

func checkContainer(m *onnx.Model) error {
	switch {
	case m.IrVersion < minIRVersion || m.IrVersion > maxIRVersion:
		return fmt.Errorf("IR version %d is not supported; set the model's ir_version to one from %d to %d", m.IrVersion, minIRVersion, maxIRVersion)
	case len(m.Functions) > 0:
		return errors.New("the model defines functions; expand them with onnx.inliner.inline_local_functions")
	case len(m.Graph.SparseInitializer) > 0:
		return errors.New("the model has sparse initialisers; store them as ordinary tensors")
	case len(m.Graph.Initializer) > maxConstants:
		return errTooFine
	case len(m.Graph.Node) > maxNodes:
		return fmt.Errorf("the model is too large: it has %d nodes and the limit is %d", len(m.Graph.Node), maxNodes)
	}
	return nil
}

// readOpsets ignores other domains, which exporters often list and never use.
func readOpsets(imports []*onnx.Opset) (map[string]int64, error) {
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
			return nil, fmt.Errorf("opset %d of %s is not supported; export with one from %d to %d", o.Version, name, low, high)
		}
		if earlier, ok := opsets[domain]; ok && earlier != o.Version {
			return nil, fmt.Errorf("the model imports both opset %d and opset %d of %s; keep one", earlier, o.Version, name)
		}
		opsets[domain] = o.Version
	}
	return opsets, nil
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
	g.usage.tensorBytes += v.bytes()
	return g.define(t.Name, v)
}

func (g *graph) addInput(declared []*onnx.Value, want shape) error {
	// Old files list their initialisers among the inputs.
	declared = slices.DeleteFunc(declared, func(v *onnx.Value) bool { return g.defined(v.Name) })
	if len(declared) != 1 {
		return fmt.Errorf("the model has %d inputs; it must have one, of shape %v, that holds all the features. "+
			"Keras on TensorFlow turns a Normalization layer's numbers into inputs: export such a model from the PyTorch backend", len(declared), want)
	}
	name, tensor := declared[0].Name, declared[0].GetType().GetTensorType()
	if !reals.has(tensor.GetElemType()) {
		return fmt.Errorf("the input's type is %v; it must be a tensor of FLOAT or DOUBLE", tensor.GetElemType())
	}
	dims := tensor.GetShape().GetDim()
	if len(dims) != len(want) {
		return fmt.Errorf("the input has %d axes; its shape must be %v", len(dims), want)
	}
	for axis, dim := range dims {
		switch size := dim.GetDimValue(); {
		case size <= 0 || size == want[axis]: // an open size takes the task's
		case axis == 0:
			return fmt.Errorf("the input takes exactly %d records; export it with a dynamic first axis, as %v", size, want)
		default:
			return fmt.Errorf("axis %d of the input has size %d; its shape must be %v", axis, size, want)
		}
	}
	input := value{elem: tensor.ElemType, shape: want}
	g.runnable.Input = []*onnx.Value{declare(name, input)}
	return g.define(name, input)
}

func (g *graph) addNode(source *onnx.Node) error {
	domain := canonicalDomain(source.Domain)
	op, err := lookUp(domain, source.OpType, g.opsets[domain])
	if err != nil {
		return err
	}
	// Omitted inputs at the end mean nothing, but crash the runtime's LayerNormalization.
	for len(source.Input) > 0 && source.Input[len(source.Input)-1] == "" {
		source.Input = source.Input[:len(source.Input)-1]
	}
	n, err := g.bind(source, op, g.opsets[domain])
	if err != nil {
		return err
	}
	outputs, err := n.run(op)
	if err != nil {
		return err
	}
	if len(source.Output) != len(outputs) {
		return fmt.Errorf("it has %d outputs and must have %d", len(source.Output), len(outputs))
	}
	if source.OpType == "ZipMap" {
		// It only turns rows of scores into dictionaries, slowly, so it is left out.
		if err := g.checkNewName(source.Output[0]); err != nil {
			return err
		}
		g.zipMaps[source.Output[0]] = source.Input[0]
		return nil
	}
	for i, v := range outputs {
		if err := g.define(source.Output[i], v); err != nil {
			return err
		}
	}
	g.usage.addNode(n, op, outputs[len(outputs)-1])
	// Nodes lose their names, which the runtime would require to be distinct.
	checked := &onnx.Node{Domain: domain, OpType: source.OpType, Input: source.Input, Output: source.Output, Attribute: n.understood}
	g.runnable.Node = append(g.runnable.Node, checked)
	if n.ensemble != nil { // its lists take several times the memory of its trees
		checked = &onnx.Node{Domain: domain, OpType: source.OpType, Input: source.Input, Output: source.Output}
	}
	g.nodes = append(g.nodes, Node{checked, n.ensemble})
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
	n := &node{opset: opset, unread: source.Attribute}
	for i, name := range source.Input {
		v, ok := g.values[name]
		if omitted := name == "" && i >= op.inputs.least && op.inputs != variadic; !ok && !omitted {
			return nil, fmt.Errorf("its input %.60q is not a tensor that an earlier node makes; sort the nodes, and put ZipMap last", name)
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
	g.usage.addValue(v)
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

// declare describes a value whose first axis is the batch.
func declare(name string, v value) *onnx.Value {
	var record []int
	for _, size := range v.shape[1:] {
		record = append(record, int(size))
	}
	return onnx.Batched(name, v.elem, record...)
}
