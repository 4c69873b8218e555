package bundle

import "slices"

// A patient's sides, such as the length of a stay, are as secret as the values. A graph that ran at them could be slow or
// hungry on one length alone, and no estimate of its cost rules that out. So a model gets every array at its greatest sides, with zeros
// after the patient's own values along each axis, and learns the sides only as the values of one more input.

// ValidName names the input that says where a padded array has the patient's values.
func (in Input) ValidName() string { return in.Name + "_valid" }

// ValidShape returns that input's, which has only the sides that vary.
func (in Input) ValidShape() []int { return in.varying(in.Most) }

func (in Input) varying(sides []int) (kept []int) {
	for axis, side := range sides {
		if in.Least[axis] != in.Most[axis] {
			kept = append(kept, side)
		}
	}
	return kept
}

// Valid returns that input for a patient with these sides: 1 at the patient's own places, and 0 on the padding. It uses the memory of room.
func (in Input) Valid(room []float32, sides []int) []float32 {
	most, sides := in.ValidShape(), in.varying(sides)
	return padRows(room, sides, most, len(most)-1, func(own []float32) {
		for i := range own {
			own[i] = 1
		}
	})
}

// Pad returns an array with these sides at the greatest of an input that varies. It uses the memory of room.
func Pad[T float32 | int64](room []T, in Input, sides []int, values []T) []T {
	return padRows(room, sides, in.Most, in.lastVarying(), func(own []T) { values = values[copy(own, values):] })
}

// PaddedRows returns how many pieces [Pad] copies at most.
func (in Input) PaddedRows() int { return Values(in.Most[:in.lastVarying()]) }

func (in Input) lastVarying() int {
	axis := len(in.Most) - 1
	for axis > 0 && in.Least[axis] == in.Most[axis] {
		axis--
	}
	return axis
}

// padRows has fill write the patient's part of each row, in order. A row has the sides from axis on, of which only the first may be short.
func padRows[T any](room []T, sides, most []int, axis int, fill func(own []T)) []T {
	padded, length, own := slices.Grow(room[:0], Values(most))[:Values(most)], Values(most[axis:]), Values(sides[axis:])
	for row := range Values(most[:axis]) {
		rest := padded[row*length:][:length]
		if IsWithin(row, sides[:axis], most) {
			fill(rest[:own])
			rest = rest[own:]
		}
		clear(rest)
	}
	return padded
}

// IsWithin reports whether a place is within some sides. Places are counted through an array that has as many of the sides in most.
func IsWithin(place int, sides, most []int) bool {
	var spare int // negative once the place is past any side
	for axis, side := range slices.Backward(sides) {
		spare, place = spare|(side-1-place%most[axis]), place/most[axis]
	}
	return spare >= 0
}
