package model

import (
	"errors"
	"fmt"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/onnx"
)

// einsum admits the product of two tensors, as attention layers write it. The runtime transposes each, and multiplies stacks of matrices.
func einsum(n *node) (value, error) {
	n.sameTypes(0)
	equation := strings.ReplaceAll(string(n.take("equation", onnx.Attribute_STRING).GetS()), " ", "")
	operands, result, hasResult := strings.Cut(equation, "->")
	left, right, _ := strings.Cut(operands, ",")
	terms := []string{left, right}
	if !hasResult || result == "" || left == "" || right == "" || strings.ContainsFunc(left+right+result, func(r rune) bool { return r < 'a' || r > 'z' }) {
		return value{}, errors.New(`its equation must name each axis by a small letter, as in "abc,cd->abd"`)
	}
	n.keep(onnx.String("equation", equation))
	sizes := map[rune]int64{}
	for i, in := range n.in {
		for axis, letter := range terms[i] {
			if len(terms[i]) != len(in.shape) || strings.Count(terms[i], string(letter)) > 1 || (sizes[letter] != 0 && sizes[letter] != in.shape[axis]) {
				return value{}, fmt.Errorf("its equation does not fit the shapes %v and %v", n.in[0].shape, n.in[1].shape)
			}
			sizes[letter] = in.shape[axis]
		}
	}
	out := value{elem: f32}
	stack, columns := int64(1), int64(1)
	for _, letter := range result {
		if sizes[letter] == 0 || strings.Count(result, string(letter)) > 1 {
			return value{}, errors.New("its result has an axis twice, or one that no input has")
		}
		out.shape = append(out.shape, sizes[letter])
		switch first, second := strings.ContainsRune(left, letter), strings.ContainsRune(right, letter); {
		case first && second:
			stack = product(stack, sizes[letter])
		case second:
			columns = product(columns, sizes[letter])
		}
	}
	others := int64(1) // the sizes of all axes but the columns
	for letter, size := range sizes {
		if strings.ContainsRune(left, letter) {
			others = product(others, size)
		}
	}
	n.work = multiplyWork(f32, others, 1, columns) + product(stack, perMatrix) + 10*perNode + moving.over(n.in[0]) + moving.over(n.in[1])
	n.scratchBytes = 2 * (n.in[0].bytes() + n.in[1].bytes() + out.bytes())
	return out, nil
}
