package model

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// scoreNames returns the names of the floating-point outputs, in their order. The outputs must have been admitted.
func (g *graph) scoreNames(declared []*onnx.Value) (names []string) {
	for _, output := range declared {
		if v := g.values[cmp.Or(g.zipMaps[output.Name], output.Name)]; reals.has(v.elem) && v.shape.isRow() {
			names = append(names, output.Name)
		}
	}
	return names
}

// NamesItsTargets reports whether it is known which target each output is for, apart from any masks: from the labels that the team stated, in the order
// of the outputs, or from the outputs' own names. An output for several has their labels with commas between.
//
// Hospitals go by an output's place alone, so a team's program asks this before it sends a model. It is an error if either names another order.
func (m *Model) NamesItsTargets(stated []string) (bool, error) {
	heads, masks := m.labels()
	return areInOrder(heads, without(stated, masks), m.scoreNames)
}

// NamesItsMasks is [Model.NamesItsTargets] for the masks. Shapes that differ settle their order too.
func (m *Model) NamesItsMasks(stated []string) (bool, error) {
	heads, masks := m.labels()
	named, err := areInOrder(masks, without(stated, heads), m.maskNames)
	return err == nil && (named || m.LikeMasks() == nil), err
}

// LikeMasks returns the places of each two masks that would be admitted in the other order too.
func (m *Model) LikeMasks() (pairs [][2]int) {
	for i, a := range m.Outputs.Masks {
		for j, b := range m.Outputs.Masks[:i] {
			if a.Target.CheckOutput(b.Type == f32, b.Shape) == nil && b.Target.CheckOutput(a.Type == f32, a.Shape) == nil {
				pairs = append(pairs, [2]int{j, i})
			}
		}
	}
	return pairs
}

func (m *Model) labels() (heads, masks []string) {
	for _, h := range m.Outputs.Heads {
		heads = append(heads, h.Name)
	}
	for _, mask := range m.Outputs.Masks {
		masks = append(masks, mask.Target.Name)
	}
	return heads, masks
}

// without takes some labels out of those that a team stated. A label may itself hold a comma.
func without(stated, labels []string) string {
	rest := "," + strings.Join(stated, ",") + ","
	for _, label := range labels {
		rest = strings.Replace(rest, ","+label+",", ",", 1)
	}
	return strings.TrimSuffix(rest[1:], ",")
}

func areInOrder(labels []string, given string, outputs []string) (bool, error) {
	wanted, own := strings.Join(labels, ","), strings.Join(outputs, ",")
	otherOrder := func(names string) error {
		return fmt.Errorf("its outputs are for %.300q, and would be scored as %q. Fit or export it with the targets in that order", names, wanted)
	}
	switch {
	case given != "" && given != wanted:
		return false, otherOrder(given)
	case len(labels) <= 1 || own == wanted:
		return true, nil
	}
	var places []int
	for name := range strings.SplitSeq(own, ",") {
		if place := slices.Index(labels, name); place >= 0 {
			places = append(places, place)
		}
	}
	if !slices.IsSorted(places) {
		return false, otherOrder(own)
	}
	return given != "", nil
}
