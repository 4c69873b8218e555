package model

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// Outputs describes the outputs of [Model.Runnable]. There is at least one.
// Whatever the submitted file declared, they have these types and shapes.
type Outputs struct {
	Label  string // names an int64 tensor [N, 1], or is empty
	Scores string // names a float64 tensor [N, Width], or is empty
	// Width is the total of the heads' widths. A model whose only target is a class may also have
	// no scores, or a score for each of two classes. Only such a model has a label.
	Width int
	Heads []Head
	// Rounded says which heads' scores come from an Exp, and so are no logits: see [RoundedSlack]. If it is empty, none do.
	Rounded []bool
	Masks   []Mask
}

// A Mask is an output that outlines part of a patient's image.
type Mask struct {
	Target bundle.Mask
	Output string
	Type   onnx.DataType // FLOAT or INT32
	Shape  []int64       // for a patient with the greatest sides
}

// Names returns those of the label, the scores and the masks, as far as the model has them.
func (o Outputs) Names() []string {
	names := slices.DeleteFunc([]string{o.Label, o.Scores}, func(name string) bool { return name == "" })
	for _, m := range o.Masks {
		names = append(names, m.Output)
	}
	return names
}

// Tables returns, for each of a record's predictions, how many classes it tells apart, or 0 if it is a number.
// There is one for each of the challenge's tables: that of each head, followed by any against the rest.
func (o Outputs) Tables() (classes []int) {
	for _, h := range o.Heads {
		classes = append(classes, h.Classes)
		if h.AgainstRest {
			classes = append(classes, slices.Repeat([]int{2}, h.Classes)...)
		}
	}
	return classes
}

// RoundedSlack is by how much probabilities may miss a sum of 1 where the scores come from an Exp. Naive Bayes subtracts logarithms in the thousands,
// so in 32 bits its probabilities miss a sum of 1 by thousandths. Other models' logits often fall that near by chance.
const RoundedSlack = 0.01
