package model

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// An Input is one of a model's.
type Input struct {
	Name string
	Type onnx.DataType // FLOAT or DOUBLE, or for integers also INT32 or INT64
	From int           // its place in the bundle, if a record is one
}

// inputs returns the task's, where a row or an image counts as one with no name.
func (t Task) inputs() []bundle.Input {
	if t.Inputs != nil {
		return t.Inputs
	}
	return []bundle.Input{{Least: t.Shape, Most: t.Shape}}
}

func describe(inputs []bundle.Input) string {
	var each []string
	for _, in := range inputs {
		each = append(each, strings.TrimSpace(in.Name+" [1, "+in.Sides()[1:]))
	}
	return strings.Join(each, ", ")
}

// addInputs matches a model's inputs with the task's by name, unless each has only one. A model need not use them all.
func (g *graph) addInputs(declared []*onnx.Value, task Task) (inputs []Input) {
	// Old files list their initialisers among the inputs.
	declared = slices.DeleteFunc(declared, func(v *onnx.Value) bool { return g.defined(v.Name) || g.hidden[v.Name] })
	offered := task.inputs()
	g.usage.alone = task.Inputs != nil
	if len(declared) == 0 || len(declared) > len(offered) {
		g.found.add(fmt.Errorf("the model has %d inputs, and a record has %d, of shape %s. "+
			"Keras on TensorFlow can turn a Normalization layer's numbers into inputs: export such a model from the PyTorch backend", len(declared), len(offered), describe(offered)))
		for _, v := range declared {
			g.hidden[v.Name] = true
		}
		return nil
	}
	for _, v := range declared {
		from := slices.IndexFunc(offered, func(in bundle.Input) bool { return in.Name == v.Name || len(offered) == 1 })
		if from < 0 {
			g.found.add(fmt.Errorf("the model has an input named %.60q; name each as one of the challenge's: %s", v.Name, describe(offered)))
			g.hidden[v.Name] = true
			continue
		}
		in := Input{Name: v.Name, Type: v.GetType().GetTensorType().GetElemType(), From: from}
		err := checkInput(v.GetType().GetTensorType(), offered[from])
		if err == nil {
			err = g.addInput(in, offered[from], offered[from].Most)
		}
		g.found.addAt(v.Name, fmt.Sprintf("the input %.60q", v.Name), err)
		g.hidden[v.Name], inputs = err != nil, append(inputs, in)
	}
	return inputs
}

func checkInput(tensor *onnx.TensorType, offered bundle.Input) error {
	wanted, dims := describe([]bundle.Input{{Least: offered.Least, Most: offered.Most}}), tensor.GetShape().GetDim()
	if !reals.has(tensor.GetElemType()) && !(offered.Integers && integers.has(tensor.GetElemType())) {
		return fmt.Errorf("its type is %v; it must be a tensor of FLOAT or DOUBLE, unless the challenge gives it as integers", tensor.GetElemType())
	}
	if len(dims) != 1+len(offered.Most) {
		return fmt.Errorf("it has %d axes; its shape must be %s", len(dims), wanted)
	}
	for axis, dim := range dims {
		switch size := dim.GetDimValue(); {
		case size <= 0: // an open size takes the record's
		case axis == 0 && size != 1:
			return fmt.Errorf("it takes exactly %d records; export it for one record, or with a dynamic first axis", size)
		case size != shapeFor(offered.Least)[axis] || size != shapeFor(offered.Most)[axis]:
			if offered.Varies() {
				wanted += ", with a dynamic axis for each side that varies"
			}
			return fmt.Errorf("axis %d of the input has size %d; its shape must be %s", axis, size, wanted)
		}
	}
	return nil
}

// addInput adds an input with a record's sides. The runnable file leaves open those that vary.
func (g *graph) addInput(in Input, offered bundle.Input, sides []int) error {
	declared := onnx.Batched(in.Name, in.Type, offered.Most...)
	for axis, dim := range declared.Type.TensorType.Shape.Dim[1:] {
		if offered.Least[axis] != offered.Most[axis] {
			dim.Value = nil
		}
	}
	v := value{elem: in.Type, shape: shapeFor(sides), varies: true}
	g.runnable.Input, g.usage.recordBytes = append(g.runnable.Input, declared), g.usage.recordBytes+v.bytes()
	return g.define(in.Name, v)
}
