package quantize

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// outside marks a part of a window that lies on the padding, and beyond one that lies past it.
const outside, beyond = -1, -2

// windows returns, for each place in one channel of the result, the places in one channel of the input that the kernel covers.
func (s step) windows(kernel []int) [][]int {
	in, out := s.in[0].shape[2:], s.shape[2:]
	if !s.spend(termWork * count(out) * count(kernel)) {
		return nil
	}
	orOnes := func(name string) []int { return append(s.list(all, name), slices.Repeat([]int{1}, len(in))...) }
	strides, dilations, pads := orOnes("strides"), orOnes("dilations"), append(s.list(all, "pads"), make([]int, 2*len(in))...)
	windows := [][]int{{0}}
	for axis, side := range in {
		before, after := pads[axis], pads[len(in)+axis]
		switch lacking := max((out[axis]-1)*strides[axis]+kernel[axis]-side, 0); s.text("auto_pad") {
		case "SAME_UPPER":
			before, after = lacking/2, lacking-lacking/2
		case "SAME_LOWER":
			before, after = lacking-lacking/2, lacking/2
		}
		var longer [][]int
		for _, window := range windows {
			for i := range out[axis] {
				taps := places(i*strides[axis]-before, kernel[axis:axis+1], dilations[axis:])
				longer = append(longer, extend(window, taps, side, after))
			}
		}
		windows = longer
	}
	return windows
}

// extend gives a window one more axis, which has this side and so much padding after it.
func extend(window, taps []int, side, after int) []int {
	longer := make([]int, 0, len(window)*len(taps))
	for _, place := range window {
		for _, tap := range taps {
			switch {
			case place == beyond || tap >= side+after:
				longer = append(longer, beyond)
			case place == outside || tap < 0 || tap >= side:
				longer = append(longer, outside)
			default:
				longer = append(longer, place*side+tap)
			}
		}
	}
	return longer
}

func conv(s step) (out []element) {
	if !s.haveConstants(1) {
		return nil
	}
	s.hasConvolution = s.makesFilters
	image, weights := s.numbers(s.in[0]), s.in[1]
	filters, channels, area := weights.shape[0], weights.shape[1], count(s.in[0].shape[2:])
	windows, perGroup := s.windows(weights.shape[2:]), filters/(s.in[0].shape[1]/channels)
	var forms []form
	for filter := 0; filter < filters && s.err == nil; filter++ {
		factors, bias := append(slices.Clone(weights.numbers[filter*count(weights.shape[1:]):][:count(weights.shape[1:])]), 1), form{}
		if len(s.in) > 2 {
			bias = constantForm(s.in[2].numbers[filter])
		}
		for i := 0; i < len(windows) && s.err == nil; i++ {
			forms = forms[:0]
			for channel := range channels {
				forms = under(forms, windows[i], image[(filter/perGroup*channels+channel)*area:], true)
			}
			out = append(out, element{form: s.combine(append(forms, bias), factors)})
		}
	}
	return out
}

// under appends the forms that a window covers, with zeros for the padding if it counts.
func under(forms []form, window []int, channel []form, padded bool) []form {
	for _, place := range window {
		if place >= 0 {
			forms = append(forms, channel[place])
		} else if padded && place == outside {
			forms = append(forms, form{})
		}
	}
	return forms
}

func pool(summary func(*network, []form) form) func(step) []element {
	return func(s step) (out []element) {
		windows, padded := s.windows(s.list(all, "kernel_shape")), s.attribute("count_include_pad").GetI() == 1
		for channel := range slices.Chunk(s.numbers(s.in[0]), count(s.in[0].shape[2:])) {
			for i := 0; i < len(windows) && s.err == nil; i++ {
				out = append(out, element{form: summary(s.network, under(nil, windows[i], channel, padded))})
			}
		}
		return out
	}
}

// reduce returns the rule of an operator that sums up its input along some axes, which for a pool are all after the channels.
func reduce(summary func(*network, []form) form) func(step) []element {
	return func(s step) (out []element) {
		shape, axes := s.in[0].shape, s.list(1, "axes")
		if s.OpType == "GlobalAveragePool" || s.OpType == "GlobalMaxPool" {
			axes = places(2, []int{len(shape) - 2}, []int{1})
		}
		if !isReal(s.elem) {
			s.fail(errRounds)
		}
		kept, reduced := slices.Clone(shape), slices.Repeat([]int{1}, len(shape))
		for _, axis := range axes {
			axis = (axis + len(shape)) % len(shape)
			kept[axis], reduced[axis] = 1, shape[axis]
		}
		forms, strides := s.numbers(s.in[0]), stridesOf(shape)
		for _, start := range places(0, kept, strides) {
			if s.err == nil {
				out = append(out, element{form: summary(s.network, lists.Pick(forms, places(start, reduced, strides)))})
			}
		}
		return out
	}
}

func total(n *network, forms []form) form {
	return n.combine(forms, slices.Repeat([]float64{1}, len(forms)))
}
func mean(n *network, forms []form) form { return n.times(total(n, forms), 1/float64(len(forms))) }

// maximum takes the greatest of ReLUs as the ReLU of the greatest, which needs about half the units.
func maximum(n *network, forms []form) form {
	sums := make([]form, len(forms))
	for i, f := range forms {
		if len(f.terms) != 1 || f.terms[0].weight != 1 || f.bias != 0 || f.noise != (bound{}) || n.units[f.terms[0].unit].kind != intmodel.ReLU {
			return greatest(n, forms)
		}
		sums[i] = n.units[f.terms[0].unit].sum
	}
	return n.relu(greatest(n, sums))
}

func greatest(n *network, forms []form) form {
	switch len(forms) {
	case 0:
		n.fail(errShape)
		return form{}
	case 1:
		return forms[0]
	}
	return n.greater(greatest(n, forms[:len(forms)/2]), greatest(n, forms[len(forms)/2:]))
}
