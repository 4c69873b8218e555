package model

import (
	"errors"
	"fmt"
	"slices"
)

// maxExtent bounds each side of a kernel, and each stride, dilation and padding.
const maxExtent = 1 << 12

// A window is how a kernel moves over the spatial axes of an image.
type window struct {
	kernel, strides, dilations []int64
	pads                       []int64 // all the beginnings, then all the ends
	same                       bool    // the runtime chooses the padding
	roundUp                    bool
}

func conv(n *node) (value, error) {
	n.sameTypes(0)
	in, weights := n.in[0].shape, n.in[1].shape
	if err := checkImage(in); err != nil {
		return value{}, err
	}
	groups := n.int("group", 1)
	if len(weights) != len(in) || groups < 1 || weights[0]%groups != 0 || product(weights[1], groups) != in[1] {
		return value{}, fmt.Errorf("weights of shape %v in %d groups do not fit an input of shape %v", weights, groups, in)
	}
	if n.has(2) && !slices.Equal(n.in[2].shape, weights[:1]) {
		return value{}, fmt.Errorf("a bias of shape %v does not fit weights of shape %v", n.in[2].shape, weights)
	}
	if kernel := n.ints("kernel_shape"); kernel != nil && !slices.Equal(kernel, weights[2:]) {
		return value{}, fmt.Errorf("its kernel_shape does not fit weights of shape %v", weights)
	}
	sides, err := readWindow(n, weights[2:], minOpset).slide(in[2:])
	if err != nil {
		return value{}, err
	}
	out := slices.Concat(shape{in[0], weights[0]}, sides)
	filters := product(groups, wholeVectors(weights[0]/groups))
	if depthwise := weights[1] == 1 && weights[0] == groups; depthwise {
		filters = 2 * wholeVectors(groups)
	}
	n.work = product(sides.elements(), weights[1:].elements(), filters, perMultiply) + groups*perMatrix + blockedWork(out)
	// The runtime first copies out what each weight meets, one row of the result at a time.
	n.work += product(in[1], weights[2:].elements(), sides[:len(sides)-1].elements(), perRow+sides[len(sides)-1]*perCopied)
	n.work = product(in[0], n.work-blockedWork(out)) + blockedWork(out)
	if weights[0]/groups > sides.elements() { // only then does it unfold a whole image
		n.scratchBytes = product(4, sides.elements(), weights[1:].elements())
	}
	return value{elem: f32, shape: out}, nil
}

func convTranspose(n *node) (value, error) {
	n.sameTypes(0)
	in, weights := n.in[0].shape, n.in[1].shape
	if err := checkImage(in); err != nil {
		return value{}, err
	}
	groups := n.int("group", 1)
	if len(weights) != len(in) || groups < 1 || in[1]%groups != 0 || weights[0] != in[1] {
		return value{}, fmt.Errorf("weights of shape %v in %d groups do not fit an input of shape %v", weights, groups, in)
	}
	out := shape{in[0], product(weights[1], groups)}
	if n.has(2) && !slices.Equal(n.in[2].shape, out[1:]) {
		return value{}, fmt.Errorf("a bias of shape %v does not fit weights of shape %v", n.in[2].shape, weights)
	}
	if kernel := n.ints("kernel_shape"); kernel != nil && !slices.Equal(kernel, weights[2:]) {
		return value{}, fmt.Errorf("its kernel_shape does not fit weights of shape %v", weights)
	}
	w := readWindow(n, weights[2:], minOpset)
	sides, err := w.spread(in[2:], n.ints("output_padding"), n.ints("output_shape"))
	if err != nil {
		return value{}, err
	}
	// The runtime multiplies into a column for each weight and place, and then adds each to the result by itself.
	columns := product(weights[1:].elements(), in[2:].elements())
	each := perScattered * int64(len(sides))
	// Except on an image, windows that may overlap take it 6 to 16 times as long if a value is not finite.
	overlaps := !slices.Equal(w.kernel, w.strides) || slices.Max(w.dilations) > 1
	n.mustBeFinite = overlaps && len(sides) == 3
	if overlaps && len(sides) == 1 { // a signal may well have gaps, which must spread no further than they do
		each, n.rate = 2*each, &rate{narrow: simple.narrow, uneven: true}
	}
	n.work = product(in[0], groups, product(columns, product(in[1]/groups, perMultiply)+each)+perMatrix)
	n.scratchBytes = product(4, columns)
	return value{elem: f32, shape: slices.Concat(out, sides)}, nil
}

func maxPool(n *node) (value, error) {
	if n.flag("storage_order", minOpset, 0) {
		return value{}, errors.New("its storage_order must be 0")
	}
	return pool(n, 10, smooth.narrow)
}

func averagePool(n *node) (value, error) {
	n.flag("count_include_pad", minOpset, 0)
	return pool(n, 19, branching.narrow)
}

// pool is given the opset from which the operator has dilations, and its work
// for each element under the kernel.
func pool(n *node, dilationsSince int64, perElement picoseconds) (value, error) {
	in := n.in[0].shape
	if err := checkImage(in); err != nil {
		return value{}, err
	}
	w := readWindow(n, n.ints("kernel_shape"), dilationsSince)
	w.roundUp = n.flag("ceil_mode", 10, 0)
	sides, err := w.slide(in[2:])
	if err != nil {
		return value{}, err
	}
	for i, pad := range w.pads {
		if axis := i % len(sides); pad >= w.kernel[axis] || w.dilations[axis] != 1 {
			return value{}, errors.New("a pool must have no dilation, and less padding than the size of its kernel")
		}
	}
	out := slices.Concat(in[:2], sides)
	n.work = product(out.elements(), shape(w.kernel).elements(), perElement) + blockedWork(in)
	n.work += product(out[:len(out)-1].elements()+in[0]*in[1], perRow) + simple.over(n.in[0])
	return value{elem: f32, shape: out}, nil
}

func globalPool(n *node) (value, error) {
	in := n.in[0].shape
	if err := checkImage(in); err != nil {
		return value{}, err
	}
	return value{elem: f32, shape: slices.Concat(in[:2], slices.Repeat(shape{1}, len(in)-2))}, nil
}

func checkImage(s shape) error {
	if len(s) < 3 || len(s) > 5 {
		return fmt.Errorf("its input has shape %v and must have the batch, the channels and one to three more axes, in that order", s)
	}
	return nil
}

// blockedWork is for a pass over an image with its channels in whole vectors.
func blockedWork(image shape) picoseconds {
	if len(image) != 4 {
		return 0
	}
	return product(image[0], wholeVectors(image[1]), image[2:].elements(), copying.narrow)
}

func readWindow(n *node, kernel []int64, dilationsSince int64) window {
	axes := len(n.in[0].shape) - 2
	w := window{kernel: kernel, strides: n.ints("strides"), pads: n.ints("pads")}
	if n.opset >= dilationsSince {
		w.dilations = n.ints("dilations")
	}
	padding := n.choice("auto_pad", "NOTSET", "VALID", "SAME_UPPER", "SAME_LOWER")
	if padding != "NOTSET" && w.pads != nil {
		n.failf("it has both pads and auto_pad; keep one")
	}
	w.same = padding == "SAME_UPPER" || padding == "SAME_LOWER"
	if w.strides == nil {
		w.strides = slices.Repeat([]int64{1}, axes)
	}
	if w.dilations == nil {
		w.dilations = slices.Repeat([]int64{1}, axes)
	}
	if w.pads == nil {
		w.pads = make([]int64, 2*axes)
	}
	return w
}

func inRange(list []int64, length int, least int64) bool {
	return len(list) == length && slices.Min(list) >= least && slices.Max(list) <= maxExtent
}

func (w window) check(sides shape) error {
	if axes := len(sides); !inRange(w.kernel, axes, 1) || !inRange(w.strides, axes, 1) || !inRange(w.dilations, axes, 1) || !inRange(w.pads, 2*axes, 0) {
		return fmt.Errorf("its kernel, strides, dilations or pads are out of range or do not fit an image of %v", sides)
	}
	return nil
}

// spread returns the sides of a transposed convolution's result, which has so much extra at its ends, or else the sides that it asks for.
func (w window) spread(sides shape, extra, asked []int64) (shape, error) {
	if err := w.check(sides); err != nil {
		return nil, err
	}
	axes := len(sides)
	if extra == nil {
		extra = make([]int64, axes)
	}
	if !inRange(extra, axes, 0) || (asked != nil && len(asked) != axes) {
		return nil, fmt.Errorf("its output_padding or output_shape does not fit an image of %v", sides)
	}
	out := make(shape, axes)
	for i, side := range sides {
		whole := (side-1)*w.strides[i] + extra[i] + (w.kernel[i]-1)*w.dilations[i] + 1
		switch {
		case asked != nil:
			out[i] = asked[i]
		case w.same:
			out[i] = side * w.strides[i]
		default:
			out[i] = whole - w.pads[i] - w.pads[axes+i]
		}
		if extra[i] >= w.strides[i] || (w.same && (extra[i] > 0 || asked != nil)) || out[i] < side || out[i] > whole {
			return nil, fmt.Errorf("its padding does not fit its kernel and strides on an image of %v", sides)
		}
	}
	return out, nil
}

// slide returns the number of the window's positions along each axis.
func (w window) slide(sides shape) (shape, error) {
	if err := w.check(sides); err != nil {
		return nil, err
	}
	axes := len(sides)
	out := make(shape, axes)
	for i, side := range sides {
		stride := w.strides[i]
		room := w.pads[i] + side + w.pads[axes+i] - (w.kernel[i]-1)*w.dilations[i] - 1
		switch {
		case w.same && (w.dilations[i] > 1 || stride > w.kernel[i] || w.roundUp):
			return nil, errors.New("auto_pad is not supported with this window; give pads instead")
		case w.same:
			out[i] = ceilDiv(side, stride)
		case room < 0:
			return nil, fmt.Errorf("its kernel is larger than an image of %v", sides)
		case !w.roundUp:
			out[i] = room/stride + 1
		case ceilDiv(room, stride)*stride >= w.pads[i]+side:
			// Opsets disagree on whether that last window counts.
			return nil, errors.New("with ceil_mode its last window starts outside the image; turn ceil_mode off")
		default:
			out[i] = ceilDiv(room, stride) + 1
		}
	}
	return out, nil
}
