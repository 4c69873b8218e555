package quantize

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// maxWork bounds the numbers that tracing makes or multiplies, and so its time and memory.
	maxWork = 1 << 23
	// maxBytes is more than any model that can be proved needs, and spares the others a second parsing.
	maxBytes = 2 << 20
)

var errTooMuch = errors.New("it is too large; use fewer or smaller layers or trees")

// A kind says how an element follows from its form.
type kind int

const (
	linear   kind = iota // it is the form
	sigmoid              // it is the logistic function of the form
	share                // it is in the same order as the form, among the elements from the same node
	logShare             // likewise, and two of those differ by as much as their forms
	class                // it has no form, and is the place of the first greatest of several
)

// An element is one number that a model computes for each record.
type element struct {
	kind  kind
	form  form
	from  *onnx.Node // of a share
	among []form     // of a class
}

// A value is a tensor: either a constant, or a row of elements for each record.
type value struct {
	shape    []int64
	constant []float64
	row      []element
}

// A tracer works out an admitted model's outputs as formulas. It starts from the outputs, so it
// never meets the nodes that only compute shapes. It relies on admission for types and sizes.
type tracer struct {
	model   *model.Model
	scales  []*wire.Scale
	makers  map[string]*onnx.Node // by output
	tensors map[string]*onnx.Tensor
	values  map[string]value
	work    int

	hidden   []form // what goes into the ReLU, if there is one
	ensemble *onnx.Node
	trees    [][]treeNode // the ensemble's, each in preorder
}

func newTracer(m *model.Model, scales []*wire.Scale) (*tracer, error) {
	if len(m.Runnable()) > maxBytes {
		return nil, errTooMuch
	}
	runnable := new(onnx.Model)
	if err := proto.Unmarshal(m.Runnable(), runnable); err != nil {
		return nil, err
	}
	t := &tracer{model: m, scales: scales, makers: map[string]*onnx.Node{}, tensors: map[string]*onnx.Tensor{}, values: map[string]value{}}
	for _, tensor := range runnable.Graph.Initializer {
		t.tensors[tensor.Name] = tensor
	}
	for _, n := range runnable.Graph.Node {
		for _, name := range n.Output {
			t.makers[name] = n
		}
	}
	input := value{shape: m.TensorShape(m.InputName)}
	for i := range m.Shape[0] {
		input.row = append(input.row, element{form: unit(featureLayer, i)})
	}
	t.values[m.InputName] = input
	return t, nil
}

func (t *tracer) spend(work int) error {
	if t.work += work; t.work > maxWork {
		return errTooMuch
	}
	return nil
}

// value returns the tensor with this name, and traces whatever it is made from.
func (t *tracer) value(name string) (v value, err error) {
	if v, known := t.values[name]; known {
		return v, nil
	}
	if tensor := t.tensors[name]; tensor != nil {
		v = value{constant: tensor.Numbers()}
	} else if v, err = t.apply(t.makers[name], name); err != nil {
		return value{}, err
	}
	v.shape = t.model.TensorShape(name)
	t.values[name] = v
	return v, nil
}

func (t *tracer) apply(n *onnx.Node, output string) (value, error) {
	op, known := operators[n.OpType]
	if !known {
		return value{}, fmt.Errorf("it uses the operator %s", n.OpType)
	}
	s := step{tracer: t, Node: n, output: output}
	for _, name := range n.Input[:min(op.inputs, len(n.Input))] {
		if name == "" {
			return value{}, fmt.Errorf("its %s node leaves out an input", n.OpType)
		}
		in, err := t.value(name)
		if err != nil {
			return value{}, err
		}
		s.in = append(s.in, in)
	}
	v, err := s.run(op)
	if err != nil {
		return value{}, fmt.Errorf("at its %s node, %w", n.OpType, err)
	}
	return v, nil
}

// A step is one node being traced.
type step struct {
	*tracer
	*onnx.Node
	in     []value
	output string
	width  int // of the output, if that is a row
}

var errShape = errors.New("its values are no longer one row for each record")

func (s step) run(op operator) (v value, err error) {
	shape := s.model.TensorShape(s.output)
	if !slices.Contains(shape, -1) {
		if op.constant == nil || slices.ContainsFunc(s.in, func(in value) bool { return in.constant == nil }) {
			return v, errors.New("it computes with constants alone; export it with constant folding")
		}
		if v.constant, err = op.constant(s); err != nil {
			return v, err
		}
		return v, s.spend(len(v.constant))
	}
	if !isRow(shape) {
		return v, errShape
	}
	// An element takes the room of about 16 numbers.
	if s.width = widthOf(shape); s.spend(16*s.width) != nil {
		return v, errTooMuch
	}
	if v.row, err = op.row(s); err == nil && len(v.row) != s.width {
		err = errShape
	}
	return v, err
}

// isRow reports whether no axis but the last has several elements for one record.
func isRow(shape []int64) bool {
	return len(shape) == 0 || !slices.ContainsFunc(shape[:len(shape)-1], func(size int64) bool { return size > 1 })
}

func widthOf(shape []int64) int {
	if len(shape) == 0 {
		return 1
	}
	return int(max(shape[len(shape)-1], 1))
}

func (s step) attribute(name string) *onnx.Attribute {
	for _, a := range s.Attribute {
		if a.Name == name {
			return a
		}
	}
	return nil
}

func (s step) float(name string, otherwise float64) float64 {
	if a := s.attribute(name); a != nil {
		return float64(a.GetF())
	}
	return otherwise
}

func (s step) floats(name string) []float64 {
	return onnx.NewTensor(s.attribute(name).GetFloats()).Numbers()
}

// onLastAxis refuses a node that works along any other axis of its first input.
func (s step) onLastAxis(usual int64) error {
	axis, shape := usual, s.in[0].shape
	if a := s.attribute("axis"); a != nil {
		axis = a.GetI()
	}
	if axis != -1 && axis != int64(len(shape)-1) || s.in[0].row == nil || shape[len(shape)-1] == -1 {
		return errShape
	}
	return nil
}

// elements returns an input as a row of the given width. A single element is repeated.
func (s step) elements(input, width int) ([]element, error) {
	in := s.in[input]
	if count := max(len(in.row), len(in.constant)); !isRow(in.shape) || count != width && count != 1 {
		return nil, errShape
	}
	row := make([]element, width)
	for i := range row {
		if in.row != nil {
			row[i] = in.row[i%len(in.row)]
		} else {
			row[i].form.bias = in.constant[i%len(in.constant)]
		}
	}
	return row, nil
}

var errAfterOutputs = errors.New("it goes on computing with probabilities or a label")

// forms is elements, for an input that must be linear.
func (s step) forms(input, width int) ([]form, error) {
	row, err := s.elements(input, width)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(row, func(e element) bool { return e.kind != linear }) {
		return nil, errAfterOutputs
	}
	forms := formsOf(row)
	return forms, s.spend(size(forms))
}

func formsOf(row []element) []form {
	forms := make([]form, len(row))
	for i, e := range row {
		forms[i] = e.form
	}
	return forms
}

// size counts the numbers in some forms.
func size(forms []form) (numbers int) {
	for _, f := range forms {
		numbers += len(f.weights) + 1
	}
	return numbers
}
