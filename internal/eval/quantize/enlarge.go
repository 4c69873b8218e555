package quantize

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// The operators in this file make a tensor larger, by repeating or padding it.

func (s step) filling() float64 {
	if a := s.attribute("value"); a != nil {
		return a.T.Numbers()[0]
	}
	return 0
}

func filled(s step) []element {
	return slices.Repeat([]element{constantElement(s.filling())}, count(s.shape))
}

func filledConstant(s step) []float64 { return slices.Repeat([]float64{s.filling()}, count(s.shape)) }

func expanded(s step) []element { return s.spread(0) }

func expandedConstant(s step) []float64 {
	return lists.Pick(s.in[0].numbers, broadcast(s.in[0].shape, s.shape))
}

// along returns the place in the input of each of the result's elements, given each index's own along every axis, or [outside].
func (s step) along(index func(axis, i, side int) int) []int {
	list := []int{0}
	for axis, side := range s.in[0].shape {
		taps := make([]int, s.shape[axis])
		for i := range taps {
			taps[i] = index(axis, i, side)
		}
		list = extend(list, taps, side, len(taps))
	}
	return list
}

func tiled(s step) []int { return s.along(func(_, i, side int) int { return i % side }) }

func padded(s step) (out []element) {
	pads, mode, fill := s.model.TensorIntegers(s.Input[1]), s.text("mode"), constantElement(0)
	before := pads
	if len(s.Input) > 3 {
		before = make([]int, len(s.shape))
		for i, axis := range s.model.TensorIntegers(s.Input[3]) {
			before[(axis+len(s.shape))%len(s.shape)] = pads[i]
		}
	}
	if len(s.in) > 1 && s.in[1].numbers != nil {
		fill = s.in[1].at(0)
	}
	for _, place := range s.along(func(axis, i, side int) int {
		i -= before[axis]
		switch mode {
		case "edge":
			return min(max(i, 0), side-1)
		case "reflect":
			return min(max(i, -i), 2*(side-1)-i)
		}
		return i
	}) {
		if place == outside {
			out = append(out, fill)
		} else {
			out = append(out, s.in[0].at(place))
		}
	}
	return out
}
