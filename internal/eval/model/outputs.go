package model

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// addOutputs sorts the declared outputs into a label and scores. It goes by
// their inferred types and shapes, because exporters often declare wrong ones.
func (g *graph) addOutputs(declared []*onnx.Value, classes int) (Outputs, error) {
	want := fmt.Sprintf("give an integer label of shape [N], or floating-point scores of shape [N, %d], or both", classes)
	if len(declared) == 0 {
		return Outputs{}, fmt.Errorf("the model has no outputs; %s", want)
	}
	outputs := Outputs{Classes: classes}
	for _, output := range declared {
		name := cmp.Or(g.zipMaps[output.Name], output.Name)
		v, ok := g.values[name]
		if !ok {
			return Outputs{}, fmt.Errorf("no node makes the output %.60q; export the model again", name)
		}
		single := slices.Equal(v.shape, shape{batch}) || slices.Equal(v.shape, shape{batch, 1})
		isScores := reals.has(v.elem) && (single && classes == 2 || slices.Equal(v.shape, shape{batch, int64(classes)}))
		var err error
		switch isLabel := !reals.has(v.elem) && single; {
		case isLabel && outputs.Label == "":
			outputs.Label, err = g.expose(name, i64)
		case isScores && outputs.Scores == "":
			outputs.Width = int(v.shape.elements())
			outputs.Scores, err = g.expose(name, f64)
		case isLabel || isScores:
			err = fmt.Errorf("the output %.60q is the second of its kind; %s", output.Name, want)
		default:
			err = fmt.Errorf("the output %.60q has type %v and shape %v; %s", output.Name, v.elem, v.shape, want)
		}
		if err != nil {
			return Outputs{}, err
		}
	}
	return outputs, nil
}

// expose makes a value an output of the runnable file, as a matrix of the given
// type, so that hospitals meet one form only. Both conversions are exact.
func (g *graph) expose(name string, elem onnx.DataType) (string, error) {
	g.opsets[""] = cmp.Or(g.opsets[""], fallbackOpset)
	for _, n := range []*onnx.Node{
		{OpType: "Cast", Attribute: []*onnx.Attribute{onnx.Int("to", int64(elem))}},
		{OpType: "Flatten"},
	} {
		n.Input = []string{name}
		name = g.freshName()
		n.Output = []string{name}
		if err := g.addNode(n); err != nil {
			return "", err
		}
	}
	g.runnable.Output = append(g.runnable.Output, declare(name, g.values[name]))
	return name, nil
}

func (g *graph) freshName() string {
	for i := 0; ; i++ {
		if name := fmt.Sprintf("output_%d", i); !g.defined(name) {
			return name
		}
	}
}
