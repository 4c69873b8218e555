package native

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// A compiler works back from an admitted model's outputs, and so leaves out the nodes that only compute shapes.
// It relies on admission for the types and shapes of all tensors.
type compiler struct {
	*assembler
	model    *model.Model
	features []value
	madeBy   map[string]*model.Node
	stored   map[string]*onnx.Tensor
	computed map[string][]value // one record's elements, by tensor
	uneven   bool
	err      error // once it is set, what the methods return means nothing
}

// A hospital gives a model room by the size of its file, and has many small ones in hand at once. But nodes can share a constant,
// and one node can make thousands of instructions. So a program may take only so much beyond its file's size, and so much in all.
const (
	spareBytes, bytesPerFileByte = 3 << 20, 2
	maxBytes                     = 40 << 20
)

func newCompiler(m *model.Model) *compiler {
	c := &compiler{
		assembler: &assembler{constants: map[uint32]value{}, room: min(spareBytes+bytesPerFileByte*len(m.Runnable()), maxBytes)}, model: m,
		madeBy: map[string]*model.Node{}, stored: map[string]*onnx.Tensor{}, computed: map[string][]value{},
	}
	for _, t := range m.Constants {
		c.stored[t.Name] = t
	}
	for i, n := range m.Nodes {
		for _, name := range n.Output {
			c.madeBy[name] = &m.Nodes[i]
		}
		if n.OpType == "Constant" && n.Attribute[0].T != nil {
			c.stored[n.Output[0]] = n.Attribute[0].T
		}
	}
	if c.makeRoom(c.count(m.InputName)) {
		c.features = c.newValues(c.count(m.InputName))
		c.computed[m.InputName] = c.features
	}
	return c
}

func (c *compiler) fail(err error) { c.err = cmp.Or(c.err, err) }

// makeRoom reports whether a tensor of so many elements may be added.
func (c *compiler) makeRoom(elements int) bool {
	if elements == 0 || elements > maxColumns || c.values > maxValues {
		c.fail(errTooLarge)
	}
	return c.charge(0)
}

// charge reports whether a list of so many numbers may be added.
func (c *compiler) charge(numbers int) bool {
	c.room -= numberBytes * numbers
	if c.room < 0 {
		c.fail(errMemory)
	}
	return c.err == nil
}

// count returns the number of a tensor's elements for one record.
func (c *compiler) count(name string) int {
	count := int64(1)
	for _, size := range c.model.TensorShape(name) {
		count *= max(size, -size) // the axis of the records is -1
	}
	return int(count)
}

// isList reports whether all of a record's elements lie along one axis.
func (c *compiler) isList(name string) bool {
	count := int64(c.count(name))
	return count == 1 || slices.Contains(c.model.TensorShape(name), count)
}

// isRow reports whether a tensor has the shape [N, elements].
func (c *compiler) isRow(name string) bool {
	shape := c.model.TensorShape(name)
	return len(shape) == 2 && shape[0] < 0
}

// numbers returns the elements of a tensor that the file stores.
func (c *compiler) numbers(name string) []float32 {
	t := c.stored[name]
	if t == nil {
		c.fail(errors.New("it computes its weights or indices"))
	}
	if !c.charge(c.count(name)) {
		return nil
	}
	numbers := make([]float32, 0, c.count(name))
	for _, x := range t.Numbers() {
		if t.DataType != onnx.DataType_FLOAT && !(float64(float32(x)) == x && max(x, -x) <= maxExactInteger) {
			c.fail(errors.New("a constant does not fit a float32"))
		}
		numbers = append(numbers, float32(x))
	}
	return numbers
}

const maxExactInteger = 1 << 24

// output returns the elements of an output, or nothing for the empty name.
func (c *compiler) output(name string) []value {
	if name == "" {
		return nil
	}
	return c.elements(name)
}

// elements returns one record's elements of a tensor, after emitting what computes them.
func (c *compiler) elements(name string) []value {
	if c.computed[name] != nil || !c.makeRoom(c.count(name)) {
		return c.computed[name]
	}
	if c.stored[name] != nil {
		c.computed[name] = c.constantsOf(c.numbers(name))
		return c.computed[name]
	}
	n := c.madeBy[name]
	results, err := c.apply(n)
	if err != nil {
		c.fail(fmt.Errorf("at its %s node, %w", n.OpType, err))
	}
	for i, result := range results {
		if len(result) != c.count(n.Output[i]) { // the nodes that follow would read beyond it
			c.fail(errForm)
		}
		c.computed[n.Output[i]] = result
		c.charge(len(result))
	}
	return c.computed[name]
}

func (c *compiler) constantsOf(numbers []float32) []value {
	values := make([]value, len(numbers))
	for i, x := range numbers {
		values[i] = c.constant(x)
	}
	return values
}

// apply emits a node, and returns the elements of its outputs.
func (c *compiler) apply(n *model.Node) ([][]value, error) {
	op, known := operators[n.OpType]
	if !known {
		return nil, errors.New("the operator is not an ordinary one")
	}
	s := step{compiler: c, Node: n}
	for _, name := range n.Input[:min(op.inputs, len(n.Input))] {
		s.in = append(s.in, c.elements(name))
		if op.computes && c.model.TensorType(name) != onnx.DataType_FLOAT {
			return nil, errors.New("it computes in a type other than FLOAT")
		}
	}
	if !c.makeRoom(c.count(n.Output[len(n.Output)-1])) {
		return nil, nil
	}
	return op.emit(s)
}

// A step is a node, with the elements of those of its inputs that are not weights or shapes.
type step struct {
	*compiler
	*model.Node
	in [][]value
}

// attribute returns nil if the node has none of that name.
func (s step) attribute(name string) *onnx.Attribute {
	if at := slices.IndexFunc(s.Attribute, func(a *onnx.Attribute) bool { return a.Name == name }); at >= 0 {
		return s.Attribute[at]
	}
	return nil
}

// follows reports whether one of the node's inputs comes from one of some operators.
func (s step) follows(operators ...string) bool {
	return slices.ContainsFunc(s.Input, func(name string) bool {
		return s.madeBy[name] != nil && slices.Contains(operators, s.madeBy[name].OpType)
	})
}
