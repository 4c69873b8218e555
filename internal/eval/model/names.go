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

// NamesItsTargets reports whether it is known which target each output is for: from the labels that the team stated, in the order
// of the outputs, or from the outputs' own names. An output for several has their labels with commas between.
//
// Hospitals go by an output's place alone, so a team's program asks this before it sends a model. It is an error if either names another order.
func (m *Model) NamesItsTargets(stated []string) (bool, error) {
	var labels []string
	for _, h := range m.Outputs.Heads {
		labels = append(labels, h.Name)
	}
	wanted, given, own := strings.Join(labels, ","), strings.Join(stated, ","), strings.Join(m.scoreNames, ",")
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
