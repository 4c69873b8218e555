package model

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// An Input is one of a model's.
type Input struct {
	Name string
	Type onnx.DataType // FLOAT or DOUBLE, or for integers also INT32 or INT64
	From int           // its place in the bundle, if a record is one
	// IsValidity means that it is not that array, but says where the array is not padding.
	IsValidity bool
}

// inputs returns the task's, where a row or an image counts as one with no name.
func (t Task) inputs() []bundle.Input {
	if t.Inputs != nil {
		return t.Inputs
	}
	return []bundle.Input{{Least: t.Shape, Most: t.Shape}}
}

// An offer is an input that a model may take.
type offer struct {
	bundle.Input
	from       int
	isValidity bool
}

// offers returns the task's inputs as a model gets them: each that varies is padded, and followed by its validity.
func (t Task) offers() (offers []offer) {
	for from, in := range t.inputs() {
		if !in.Varies() || t.isUnpadded {
			offers = append(offers, offer{in, from, false})
			continue
		}
		validity := bundle.Input{Name: in.ValidName(), Least: in.ValidShape(), Most: in.ValidShape()}
		in.Least = in.Most
		offers = append(offers, offer{in, from, false}, offer{validity, from, true})
	}
	return offers
}

func describe(offers ...offer) string {
	each := lists.Map(offers, func(in offer) string { return strings.TrimSpace(in.Name + " [1, " + in.Sides()[1:]) })
	return strings.Join(each, ", ")
}

// addInputs matches a model's inputs with the task's by name, unless each has only one. A model need not use them all.
func (g *graph) addInputs(declared []*onnx.Value, task Task) (inputs []Input) {
	// Old files list their initialisers among the inputs.
	declared = slices.DeleteFunc(declared, func(v *onnx.Value) bool { return g.defined(v.Name) || g.hidden[v.Name] })
	offered := task.offers()
	g.usage.alone = task.Inputs != nil
	if len(declared) == 0 || len(declared) > len(offered) {
		g.found.add(fmt.Errorf("the model has %d inputs, and a record has %d, of shape %s. "+
			"Keras on TensorFlow can turn a Normalization layer's numbers into inputs: export such a model from the PyTorch backend", len(declared), len(offered), describe(offered...)))
		for _, v := range declared {
			g.hidden[v.Name] = true
		}
		return nil
	}
	for _, v := range declared {
		place := slices.IndexFunc(offered, func(in offer) bool { return in.Name == v.Name })
		if len(task.inputs()) == 1 && len(declared) == 1 {
			place = max(place, 0)
		}
		if place < 0 {
			g.found.add(fmt.Errorf("the model has an input named %.60q; name each as one of the challenge's: %s", v.Name, describe(offered...)))
			g.hidden[v.Name] = true
			continue
		}
		taken := offered[place]
		in := Input{Name: v.Name, Type: v.GetType().GetTensorType().GetElemType(), From: taken.from, IsValidity: taken.isValidity}
		err := checkInput(v.GetType().GetTensorType(), taken)
		if err == nil {
			err = g.addInput(in, taken.Input)
		}
		g.found.addAt(v.Name, fmt.Sprintf("the input %.60q", v.Name), err)
		g.hidden[v.Name], inputs = err != nil, append(inputs, in)
	}
	if !task.isUnpadded {
		g.allowForPadding(task.inputs(), inputs)
	}
	return inputs
}

// CheckPadding refuses a model that cannot tell some array's padding from its values. It was most likely made for a patient's own
// sides, and its last step or its mean would then be wrong with no sign of it. No challenge can promise that two arrays share their sides.
// The team's program asks this before it sends, and members do from version 3 of the rules. [Admit] asks less, since hospitals must still run what version 2 saved.
func (m *Model) CheckPadding() error {
	for _, in := range m.Inputs {
		isItsValidity := func(other Input) bool { return other.IsValidity && other.From == in.From }
		if m.Bundle != nil && m.Bundle[in.From].Varies() && !slices.ContainsFunc(m.Inputs, isItsValidity) {
			return cannotTellPadding(m.Bundle[in.From])
		}
	}
	return nil
}

func cannotTellPadding(array bundle.Input) error {
	return fmt.Errorf("the input %q is padded with zeros to %v, and the model cannot tell where; give it one more input, named %q and of shape %v, "+
		"which is 1 at the patient's own places and 0 on the padding", array.Name, shapeFor(array.Most), array.ValidName(), shapeFor(array.ValidShape()))
}

// allowForPadding counts the memory that padding takes, and refuses a model that has a padded array and no validity at all.
func (g *graph) allowForPadding(offered []bundle.Input, inputs []Input) {
	canTell := slices.ContainsFunc(inputs, func(in Input) bool { return in.IsValidity })
	for _, in := range inputs {
		array := offered[in.From]
		if in.IsValidity || !array.Varies() {
			continue
		}
		g.usage.unpaddedBytes += 8 * shapeFor(array.Most).elements()
		if !canTell {
			g.found.add(cannotTellPadding(array))
		}
	}
}

func checkInput(tensor *onnx.TensorType, offered offer) error {
	offered.Name = ""
	wanted, dims, elem := describe(offered), tensor.GetShape().GetDim(), tensor.GetElemType()
	if !reals.has(elem) && !(offered.Integers && integers.has(elem)) && !(offered.isValidity && anyType.has(elem)) {
		return fmt.Errorf("its type is %v; it must be a tensor of FLOAT or DOUBLE, unless the challenge gives it as integers", elem)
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

// addInput adds an input at its greatest sides. The runnable file leaves open any that vary.
func (g *graph) addInput(in Input, offered bundle.Input) error {
	declared := onnx.Batched(in.Name, in.Type, offered.Most...)
	for axis, dim := range declared.Type.TensorType.Shape.Dim[1:] {
		if offered.Least[axis] != offered.Most[axis] {
			dim.Value = nil
		}
	}
	v := value{elem: in.Type, shape: shapeFor(offered.Most), varies: true}
	g.runnable.Input, g.usage.recordBytes = append(g.runnable.Input, declared), g.usage.recordBytes+v.bytes()
	return g.define(in.Name, v)
}
