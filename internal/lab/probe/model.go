package probe

import "github.com/tallyboard/tallyboard/internal/eval/onnx"

// A sorter is a model that puts the patient of each age in a chosen bin. Any other goes in bin 0.
type sorter map[int]placement

// A placement is a bin. If feature is set, a patient whose value there is above cut goes in the next one.
type placement struct{ bin, feature, cut int }

// file returns the model as one decision tree, given a risk that lies in each bin.
func (s sorter) file(risks []float32) []byte {
	var tree onnx.Tree
	add := func(node onnx.TreeNode) int {
		tree = append(tree, node)
		return len(tree) - 1
	}
	leaf := func(bin int) int { return add(onnx.TreeNode{Weights: []float32{risks[bin]}}) }
	split := func(feature, cut int, left, right func() int) int {
		node := add(onnx.TreeNode{Feature: feature, Threshold: float32(cut) + 0.5})
		l := left()
		r := right()
		tree[node].Left, tree[node].Right = l, r
		return node
	}
	var grow func(from, to int) int
	grow = func(from, to int) int {
		switch p, middle := s[from], (from+to)/2; {
		case !s.placesAny(from, to):
			return leaf(0)
		case to-from > 1:
			return split(0, middle-1, func() int { return grow(from, middle) }, func() int { return grow(middle, to) })
		case p.feature != 0:
			return split(p.feature, p.cut, func() int { return leaf(p.bin) }, func() int { return leaf(p.bin + 1) })
		default:
			return leaf(p.bin)
		}
	}
	grow(0, ages)

	b := onnx.NewBuilder()
	label, probabilities := b.Forest(b.Input("x", onnx.DataType_FLOAT, 3), []onnx.Tree{tree}, 2, "NONE")
	b.Output(label, onnx.DataType_INT64)
	b.Output(probabilities, onnx.DataType_FLOAT, 2)
	return b.Model().Bytes()
}

func (s sorter) placesAny(from, to int) bool {
	for age := from; age < to; age++ {
		if _, placed := s[age]; placed {
			return true
		}
	}
	return false
}
