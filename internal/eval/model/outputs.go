package model

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// addOutputs sorts the declared outputs into masks, a label and scores. It goes by
// their inferred types and shapes, because exporters often declare wrong ones.
func (g *graph) addOutputs(declared []*onnx.Value, task Task) (outputs Outputs) {
	masks, rest, errMasks := g.addMasks(declared, task.Masks)
	var errHeads error
	if len(task.Heads) > 0 {
		outputs, errHeads = g.addHeads(rest, task.Heads)
	}
	outputs.Masks = masks
	g.found.add(errMasks)
	g.found.add(errHeads)
	return outputs
}

// addMasks takes the outputs of three axes or more as the masks, in order, and returns the others.
func (g *graph) addMasks(declared []*onnx.Value, targets []bundle.Mask) (masks []Mask, rest []*onnx.Value, err error) {
	var drawn []string
	for _, output := range declared {
		if len(targets) > 0 && len(g.values[output.Name].shape) >= 3 {
			drawn = append(drawn, output.Name)
		} else {
			rest = append(rest, output)
		}
	}
	if len(drawn) != len(targets) {
		return nil, rest, fmt.Errorf("the model has %d outputs of three axes or more, and the challenge has %d masks; for the first, %s", len(drawn), len(targets), targets[0].Wanted())
	}
	for i, t := range targets {
		v, elem := g.values[drawn[i]], i32
		if reals.has(v.elem) {
			elem = f32
		}
		if err := t.CheckOutput(elem == f32, v.shape); err != nil {
			return nil, rest, err
		}
		name, err := g.apply("Cast", drawn[i:i+1], onnx.Int("to", int64(elem)))
		if err != nil {
			return nil, rest, err
		}
		g.runnable.Output = append(g.runnable.Output, &onnx.Value{Name: name, Type: &onnx.ValueType{TensorType: &onnx.TensorType{ElemType: elem}}})
		masks = append(masks, Mask{Target: t, Output: name, Type: elem, Shape: v.shape})
	}
	g.maskNames = drawn
	return masks, rest, nil
}

func (g *graph) addHeads(declared []*onnx.Value, heads []Head) (Outputs, error) {
	if len(heads) > 1 || heads[0].Classes == 0 {
		return g.addScores(declared, heads)
	}
	outputs, err := g.addClassifier(declared, heads[0].Classes)
	if err == nil && heads[0].AgainstRest && outputs.Scores == "" {
		err = fmt.Errorf("the model gives only a label, and the challenge needs each class's risk; give floating-point scores of shape [N, %d] too", heads[0].Classes)
	}
	outputs.Heads = heads
	return outputs, err
}

// addScores joins the floating-point outputs side by side, in their order. It leaves out the others, which are labels.
func (g *graph) addScores(declared []*onnx.Value, heads []Head) (Outputs, error) {
	outputs := Outputs{Heads: heads}
	var columns, names []string
	var widths []int
	for _, h := range heads {
		widths = append(widths, h.Width())
		outputs.Width, columns = outputs.Width+h.Width(), append(columns, h.describe())
	}
	want := fmt.Sprintf("give floating-point outputs that side by side have the shape [N, %d]: %s", outputs.Width, strings.Join(columns, ", then "))
	var width int64
	for _, output := range declared {
		name := cmp.Or(g.zipMaps[output.Name], output.Name)
		v, ok := g.values[name]
		switch {
		case !ok:
			return Outputs{}, fmt.Errorf("no node makes the output %.60q; export the model again", name)
		case !reals.has(v.elem):
			continue
		case !v.shape.isRow():
			return Outputs{}, fmt.Errorf("the output %.60q has the shape %v; %s", output.Name, v.shape, want)
		}
		width += v.shape.elements()
		if width > int64(outputs.Width) {
			return Outputs{}, fmt.Errorf("the output %.60q has the shape %v, which makes %d columns; %s", output.Name, v.shape, width, want)
		}
		matrix, err := g.asMatrix(name, f64)
		if err != nil {
			return Outputs{}, err
		}
		names = append(names, matrix)
	}
	if width < int64(outputs.Width) {
		return Outputs{}, fmt.Errorf("the model's floating-point outputs have the shape [N, %d] in all; %s", width, want)
	}
	outputs.Scores = names[0]
	if len(names) > 1 {
		var err error
		outputs.Scores, err = g.apply("Concat", names, onnx.Int("axis", 1))
		if err != nil {
			return Outputs{}, err
		}
	}
	outputs.Rounded = g.comesFromExp(outputs.Scores, widths...)
	g.runnable.Output = append(g.runnable.Output, declare(outputs.Scores, g.values[outputs.Scores]))
	return outputs, nil
}

// describe says what the head's scores are, for a team.
func (h Head) describe() string {
	switch {
	case h.Classes > 2:
		return fmt.Sprintf("a score for each of the %d classes of %s", h.Classes, h.Name)
	case h.Classes == 0 && h.Range > 0:
		return "the predicted " + h.Name
	case h.Classes == 0:
		return "a risk that is higher for a shorter " + h.Name
	}
	return "the probability of " + h.Name
}

// addClassifier reads the outputs of a model whose only target is a class.
func (g *graph) addClassifier(declared []*onnx.Value, classes int) (Outputs, error) {
	want := fmt.Sprintf("give an integer label of shape [N], or floating-point scores of shape [N, %d], or both", classes)
	if len(declared) == 0 {
		return Outputs{}, fmt.Errorf("the model has no outputs; %s", want)
	}
	var outputs Outputs
	for _, output := range declared {
		name := cmp.Or(g.zipMaps[output.Name], output.Name)
		v, ok := g.values[name]
		if !ok {
			return Outputs{}, fmt.Errorf("no node makes the output %.60q; export the model again", name)
		}
		single := v.shape.isRow() && v.shape.elements() == 1
		isScores := reals.has(v.elem) && ((single && classes == 2) || (v.shape.isRow() && v.shape.elements() == int64(classes)))
		var err error
		switch isLabel := !reals.has(v.elem) && single; {
		case isLabel && outputs.Label == "":
			outputs.Label, err = g.expose(name, i64)
		case isScores && outputs.Scores == "":
			outputs.Width = int(v.shape.elements())
			outputs.Rounded = g.comesFromExp(name, outputs.Width)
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

// comesFromExp reports whether each head's part of some scores is the result of an Exp, in any type, shape and order, or an average with one.
func (g *graph) comesFromExp(scores string, widths ...int) (heads []bool) {
	whole := map[string]bool{}
	joined := map[string][]bool{} // by column, for values that put several side by side
	columnsOf := func(name string) []bool {
		if known, ok := joined[name]; ok {
			return known
		}
		return slices.Repeat([]bool{whole[name]}, int(g.values[name].shape.elements()))
	}
	isWhole := func(name string) bool { return whole[name] }
	isWeight := func(name string) bool { return !g.values[name].varies && g.values[name].shape.elements() == 1 }
	for _, node := range g.runnable.Node {
		in, name := node.Input, node.Output[0]
		switch made := g.values[name].shape; node.OpType {
		case "Exp":
			whole[name] = true
		case "Identity", "Cast", "Reshape", "Flatten", "Squeeze":
			whole[name] = whole[in[0]]
			if known, ok := joined[in[0]]; ok && len(known) == int(made.elements()) {
				joined[name] = known
			}
		case "Unsqueeze", "Gather", "Slice", "ArrayFeatureExtractor", "ReduceMean":
			whole[name] = whole[in[0]]
		case "Mul", "Div":
			whole[name] = whole[in[0]] && isWeight(in[1])
		case "Sum", "Mean": // a vote, whose other members need not be naive Bayes
			whole[name] = slices.ContainsFunc(in, isWhole)
		case "Concat":
			whole[name] = !slices.ContainsFunc(in, func(part string) bool { return !whole[part] })
			if len(made) == 2 && made[0] == 1 && made[1] <= g.values[scores].shape.elements() {
				for _, part := range in {
					joined[name] = append(joined[name], columnsOf(part)...)
				}
			}
		}
	}
	columns := columnsOf(scores)
	for _, width := range widths {
		heads, columns = append(heads, !slices.Contains(columns[:width], false)), columns[width:]
	}
	return heads
}

// expose makes a value an output of the runnable file.
func (g *graph) expose(name string, elem onnx.DataType) (string, error) {
	name, err := g.asMatrix(name, elem)
	if err != nil {
		return "", err
	}
	g.runnable.Output = append(g.runnable.Output, declare(name, g.values[name]))
	return name, nil
}

// asMatrix returns a value as one row of the given type, so that hospitals meet one form only. Both conversions are exact.
func (g *graph) asMatrix(name string, elem onnx.DataType) (string, error) {
	v, flat := g.values[name], []*onnx.Attribute(nil)
	if len(v.shape) == 0 || v.shape[0] != 1 {
		flat = append(flat, onnx.Int("axis", 0))
	}
	g.usage.alone = g.usage.alone || !v.varies
	name, err := g.apply("Cast", []string{name}, onnx.Int("to", int64(elem)))
	if err != nil {
		return "", err
	}
	return g.apply("Flatten", []string{name}, flat...)
}
