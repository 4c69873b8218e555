package model

import (
	"errors"
	"fmt"
	"slices"
)

// recurrent is the rule of a layer with so many gates, and so many activations in each direction.
// Its inputs are the series, the weights, the recurrent weights, a bias, lengths, and the first states.
func recurrent(gates int64, activations int) func(*node) (value, error) {
	return func(n *node) (value, error) {
		n.require("hidden_size")
		x, units, directions := n.in[0].shape, n.int("hidden_size", 1), int64(1)
		if n.choice("direction", "forward", "reverse", "bidirectional") == "bidirectional" {
			directions = 2
		}
		if err := readRecurrence(n, gates, activations*int(directions)); err != nil {
			return value{}, err
		}
		if len(x) != 3 || units < 1 || units > maxElements {
			return value{}, fmt.Errorf("it has %d units, and a series of shape %v, which must be the steps, the batch and the features", units, x)
		}
		state := value{elem: f32, shape: shape{directions, x[1], units}}
		for input, want := range []shape{1: {directions, gates * units, x[2]}, {directions, gates * units, units}, {directions, 2 * gates * units}, 5: state.shape, state.shape} {
			if want != nil && n.has(input) && (n.in[input].elem != f32 || !slices.Equal(n.in[input].shape, want)) {
				return value{}, fmt.Errorf("its input %d has the shape %v, and must be FLOAT of shape %v", input, n.in[input].shape, want)
			}
		}
		// A length that came from the record would decide the time, and a wrong one would stop the runtime.
		if n.has(4) && (n.in[4].elem != i32 || !slices.Equal(n.in[4].shape, x[1:2]) || !n.in[4].span.within(x[0], x[0])) {
			return value{}, errors.New("its sequence_lens must be the whole length; run it over the padding too, and take its output at the last valid step")
		}
		steps, width := product(directions, x[0]), gates*units
		each := copying.narrow // each step reads the recurrent weights again, and for more than one series also lays them out
		if x[1] > 1 {
			each *= 3
		}
		n.work = multiplyWork(f32, product(steps, x[1]), x[2]+units, width) + product(steps, x[1], perStep+width*3*smooth.narrow) +
			product(steps, 4*perMatrix+product(width, units, each))
		n.scratchBytes = product(4, x[1], x[0]+4, 2*width+x[2]+2*units)
		n.others = []value{state}
		if gates == 4 {
			n.others = []value{state, state}
		}
		return value{elem: f32, shape: slices.Concat(x[:1], state.shape)}, nil
	}
}

// readRecurrence reads the attributes that change no shape.
func readRecurrence(n *node, gates int64, wanted int) error {
	switch gates {
	case 3:
		n.flag("linear_before_reset", minOpset, 0)
	case 4:
		n.flag("input_forget", minOpset, 0)
	}
	if n.flag("layout", 14, 0) {
		return errors.New("the runtime needs the steps on the first axis; export with layout 0")
	}
	activations := n.strings("activations")
	isOdd := func(name []byte) bool { return !slices.Contains([]string{"Relu", "Sigmoid", "Tanh"}, string(name)) }
	if (len(activations) > 0 && len(activations) != wanted) || slices.ContainsFunc(activations, isOdd) {
		return fmt.Errorf("it must have %d activations, each of which is Relu, Sigmoid or Tanh", wanted)
	}
	return nil
}
