// Package bundle is the form in which a model gets a patient who is more than one row or one image: as named inputs, whose sides may
// differ from one patient to the next. [InputsOf] says what those are, and [MasksOf] which masks the model must draw on them.
package bundle

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// RowName names the input that holds a patient's features, if the challenge has any. It is the last.
const RowName = "features"

// MaxInteger is above the size of any value in an input of integers, so a float32 holds each exactly.
const MaxInteger = 1 << 24

// An Input is one array that each patient has. A model gets it with a further first side of 1, as [Pad] gives it.
type Input struct {
	Name string
	// Each of a patient's sides is from that in Least to that in Most.
	Least, Most []int
	Integers    bool     // its values are int64, and not float32
	Missing     bool     // a value may be NaN
	Channels    []string // the names of the places along one side, if the challenge gives them
}

// ChannelsColumn names the column in which a set says what channels its files of an input have.
func ChannelsColumn(input string) string { return input + "_channels" }

// InputsOf returns a challenge's inputs, or nil if its records are rows or single images.
func InputsOf(spec *wire.ChallengeSpec) (inputs []Input) {
	for _, in := range spec.Inputs {
		own := Input{Name: in.Name, Least: Ints(in.MinShape), Most: Ints(in.Shape), Integers: in.Integers, Missing: in.Missing, Channels: in.Channels}
		if own.Least == nil {
			own.Least = own.Most
		}
		inputs = append(inputs, own)
	}
	if width := []int{len(spec.Features)}; inputs != nil && width[0] > 0 {
		inputs = append(inputs, Input{Name: RowName, Least: width, Most: width, Missing: slices.ContainsFunc(spec.Columns, (*wire.Column).GetMissing)})
	}
	return inputs
}

// Ints widens a list from a challenge's terms.
func Ints(list []uint32) (wide []int) {
	for _, n := range list {
		wide = append(wide, int(n))
	}
	return wide
}

// Values returns how many an array of this shape has.
func Values[Side int | int64](shape []Side) int {
	values := 1
	for _, side := range shape {
		values *= int(side)
	}
	return values
}

// Varies reports whether patients' shapes can differ.
func (in Input) Varies() bool { return !slices.Equal(in.Least, in.Most) }

// Fits reports whether a patient's array may have this shape.
func (in Input) Fits(shape []int) bool {
	fits := len(shape) == len(in.Most)
	for i := 0; fits && i < len(shape); i++ {
		fits = in.Least[i] <= shape[i] && shape[i] <= in.Most[i]
	}
	return fits
}

// Sides describes the shape to people, as in "[1 to 48, 17]".
func (in Input) Sides() string {
	var sides []string
	for i, most := range in.Most {
		if in.Least[i] == most {
			sides = append(sides, strconv.Itoa(most))
		} else {
			sides = append(sides, fmt.Sprintf("%d to %d", in.Least[i], most))
		}
	}
	return "[" + strings.Join(sides, ", ") + "]"
}
