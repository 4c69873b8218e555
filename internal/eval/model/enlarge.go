package model

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/tallyboard/tallyboard/internal/host/lists"
)

// The operators in this file make a tensor larger, by repeating, padding or interpolating it.

// expanded returns v broadcast to a shape.
func (v value) expanded(s shape) value {
	if v.known == nil || s.elements() > maxKnown {
		return v.part(s)
	}
	return folded(v.elem, s, func(i int) int64 { return v.knownAt(s, i) })
}

func expand(n *node) (value, error) {
	asked := shape(n.knownList(1))
	if err := asked.check(); err != nil {
		return value{}, err
	}
	out, err := broadcast(n.in[0].shape, asked)
	if err != nil {
		return value{}, err
	}
	return n.in[0].expanded(out), nil
}

func tile(n *node) (value, error) {
	out, repeats := slices.Clone(n.in[0].shape), n.knownList(1)
	if len(repeats) != len(out) {
		return value{}, errors.New("its repeats must have one entry for each axis")
	}
	for axis, times := range repeats {
		if times < 1 {
			return value{}, fmt.Errorf("it repeats an axis %d times", times)
		}
		out[axis] = product(out[axis], times)
	}
	return n.in[0].part(out), nil
}

func pad(n *node) (value, error) {
	in, pads, mode := n.in[0], n.knownList(1), n.choice("mode", "constant", "reflect", "edge")
	if n.has(2) && (n.in[2].elem != in.elem || n.in[2].shape.elements() != 1) {
		return value{}, errors.New("it must pad with one number, of its input's type")
	}
	listed := lists.UpTo[int64](len(in.shape))
	if n.has(3) {
		n.since(18, "naming the axes to pad")
		listed = n.knownList(3)
	}
	axes, err := n.axes(listed, len(in.shape))
	if err != nil {
		return value{}, err
	}
	if len(pads) != 2*len(axes) {
		return value{}, errors.New("its pads must have two entries for each axis")
	}
	out := slices.Clone(in.shape)
	for i, axis := range axes {
		switch before, after := pads[i], pads[len(axes)+i]; {
		case before == 0 && after == 0:
		case min(before, after) < 0 || max(before, after) > maxElements:
			return value{}, fmt.Errorf("it pads an axis by %d and %d; use small pads, and Slice to crop", before, after)
		case mode == "reflect" && max(before, after) >= out[axis]:
			return value{}, fmt.Errorf("it reflects more than an axis of size %d holds", out[axis])
		default:
			out[axis] += before + after
		}
	}
	if mode != "constant" { // it copies along each axis in turn
		n.work = product(int64(len(out)), padding.over(value{elem: in.elem, shape: out}))
	}
	return value{elem: in.elem, shape: out}, nil
}

func resize(n *node) (value, error) {
	in, mode := n.in[0], n.choice("mode", "nearest", "linear", "cubic")
	n.choice("coordinate_transformation_mode", "half_pixel", "pytorch_half_pixel", "align_corners", "asymmetric")
	n.choice("nearest_mode", "round_prefer_floor", "round_prefer_ceil", "floor", "ceil")
	n.allowFloats("cubic_coeff_a", "extrapolation_value")
	smoothed, excludes := n.flag("antialias", 18, 0), n.flag("exclude_outside", 11, 0)
	if n.opset >= 18 {
		n.choice("keep_aspect_ratio_policy", "stretch")
	}
	if (smoothed && mode == "nearest") || (excludes && mode != "cubic" && !smoothed) {
		return value{}, fmt.Errorf("its antialias or exclude_outside does not go with the mode %s", mode)
	}
	out, err := resizedShape(n)
	if err != nil {
		return value{}, err
	}
	// The runtime interpolates only along the last two axes, or linearly along three, or between the batch and the channels.
	rank, taps := len(out), map[string]int64{"nearest": 1, "linear": 4, "cubic": 32}[mode]
	keepsTwo := rank >= 4 && slices.Equal(out[:2], in.shape[:2])
	channelsLast := rank == 4 && out[0] == in.shape[0] && out[3] == in.shape[3] && !smoothed
	switch {
	case mode == "nearest" || rank == 2 || (rank == 4 && keepsTwo) || (mode == "linear" && channelsLast):
	case mode == "linear" && (rank == 3 || (rank == 5 && keepsTwo)):
		taps = 8
	default:
		return value{}, fmt.Errorf("the runtime cannot resize %v to %v in the mode %s", in.shape, out, mode)
	}
	largest := int64(1)
	for axis, size := range out {
		largest = product(largest, max(size, in.shape[axis]))
		n.work += product(size, 10*perRow)
		n.scratchBytes += product(64, max(size, in.shape[axis]))
	}
	if smoothed || mode == "cubic" { // these go along one axis first, and keep that result
		n.work, n.scratchBytes = n.work+product(largest, taps, perTap), n.scratchBytes+product(8, largest)
	}
	n.work += product(out.elements(), taps, perTap)
	return value{elem: f32, shape: out}, nil
}

// resizedShape reads the sizes of a Resize, or its scales, which the runtime applies in 32 bits. Its region is read in no admitted mode.
func resizedShape(n *node) (shape, error) {
	in := n.in[0].shape
	hasScales := n.has(2) && n.in[2].shape.elements() > 0
	if (n.has(1) && n.in[1].elem != f32) || (n.has(2) && n.in[2].elem != f32) || hasScales == n.has(3) || len(in) == 0 || in[0] == 0 {
		return nil, errors.New("it must have either sizes, or scales of type FLOAT")
	}
	if !n.has(1) || !n.has(2) {
		n.since(13, "leaving out the region or the scales")
	}
	var out shape
	if !hasScales {
		out = slices.Clone(n.knownList(3))
	} else if scales := n.in[2]; len(scales.shape) == 1 && len(scales.known) == len(in) && scales.isModest() {
		for axis, scale := range scales.known {
			out = append(out, int64(math.Trunc(float64(float32(number(scale))*float32(in[axis])))))
			if out[axis] == in[axis] && number(scale) != 1 {
				return nil, errors.New("it has a scale other than 1 that changes no size")
			}
		}
	}
	if len(out) != len(in) || slices.Min(out) < 1 {
		return nil, errors.New("it must have a positive size or scale for each axis, fixed in the file or taken from a shape: no shape may depend on data")
	}
	return out, out.check()
}
