package model

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// Its last step, or its mean, would otherwise be that of the padding.
func TestAModelThatCannotTellPaddingIsRefused(t *testing.T) {
	task := Task{Heads: []Head{{}}, Inputs: []bundle.Input{
		{Name: "vitals", Least: []int{1, 2}, Most: []int{40, 2}}, {Name: "note", Least: []int{1}, Most: []int{9}}, {Name: "features", Least: []int{1}, Most: []int{1}},
	}}
	for want, inputs := range map[string]map[string][]int{
		`named "vitals_valid" and of shape [1, 40]`: {"vitals": {0, 2}},
		"its shape must be [1, 40]":                 {"vitals": {40, 2}, "vitals_valid": {40, 2}},
		"its shape must be [1, 40, 2]":              {"vitals": {24, 2}, "vitals_valid": {0}},
		"vitals [1, 40, 2], vitals_valid [1, 40]":   {"vitals": {40, 2}, "mask": {40}},
		"admitted with one validity":                {"vitals": {40, 2}, "note": {0}, "note_valid": {9}},
		"admitted with nothing padded":              {"features": {1}},
	} {
		b, sums := onnx.NewBuilder(), []string(nil)
		for name, sides := range inputs {
			sums = append(sums, b.Op("ReduceSum", []string{b.Input(name, f32, sides...)}, onnx.Int("keepdims", 0)))
		}
		b.Output(b.Op("Sum", sums), f32)
		if _, err := Admit(b.Model().Bytes(), task); (err == nil) != strings.HasPrefix(want, "admitted") || (err != nil && !strings.Contains(err.Error(), want)) {
			t.Errorf("want %s, and got: %v", want, err)
		}
	}
}
