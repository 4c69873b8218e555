package form

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Bounds on a patient who is a bundle of named inputs.
const (
	maxInputs, maxSides = 16, 5
	// maxPatientValues is for all the inputs together, at their greatest. Four sequences of 240 × 240 × 155 have 36 million.
	maxPatientValues = 1 << 27
)

// HasBundles reports whether a challenge's patients are bundles of named inputs, and not rows or single images.
func HasBundles(spec *wire.ChallengeSpec) bool { return len(spec.Inputs) > 0 }

// valuesIn returns how many an array of this shape has, or just too many for a patient.
func valuesIn(shape []uint32) int {
	size := uint64(1)
	for _, side := range shape {
		size = min(size*uint64(side), maxPatientValues+1)
	}
	return int(size)
}

// bundleWidth returns the most values that a patient can have.
func bundleWidth(spec *wire.ChallengeSpec) int {
	return len(spec.Features) + lists.SumOf(spec.Inputs, func(in *wire.Input) int { return valuesIn(in.GetShape()) })
}

// CheckBundles says what is wrong with the inputs and the masks of a challenge whose targets are otherwise sound. No records can be read by them until it passes.
func CheckBundles(spec *wire.ChallengeSpec) error {
	return cmp.Or(checkInputs(spec), checkMasks(spec))
}

func checkInputs(spec *wire.ChallengeSpec) error {
	switch {
	case !HasBundles(spec):
		return nil
	case len(spec.Shape) > 0:
		return errors.New("give a shape or inputs, but not both; an image can be one of the inputs")
	case len(spec.Inputs) > maxInputs || len(spec.Features) > MaxFeatures:
		return fmt.Errorf("give at most %d inputs, and %d features", maxInputs, MaxFeatures)
	case bundleWidth(spec) > maxPatientValues:
		return fmt.Errorf("a patient may have %d values in all the inputs; scale them down, or allow fewer", maxPatientValues)
	}
	columns := slices.Concat(spec.Features, target.Columns(spec.Targets))
	for _, in := range spec.Inputs {
		if err := checkInput(in); err != nil {
			return fmt.Errorf("the input %.64q: %w", in.GetName(), err)
		}
		if len(in.MinShape) > 0 && slices.ContainsFunc(spec.Inputs, func(other *wire.Input) bool { return other.GetName() == in.Name+"_valid" }) {
			return fmt.Errorf("models get an input named %.70q, which says where %.64q is not padding; give yours another name", in.Name+"_valid", in.Name)
		}
		columns = append(columns, in.Name)
		if len(in.Channels) > 0 {
			columns = append(columns, in.Name+"_channels")
		}
	}
	for _, g := range spec.Groupings {
		if !slices.Contains(spec.Features, g.Column) {
			columns = append(columns, g.Column)
		}
	}
	return checkDistinct("column", columns)
}

func checkInput(in *wire.Input) error {
	const letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_"
	switch {
	case strings.Trim(in.GetName(), letters) != "" || in.GetName() == "features" || in.GetName() == "id":
		return errors.New(`its name has only letters, digits and underscores, and is neither "features" nor "id"`)
	case len(in.GetShape()) < 1 || len(in.Shape) > maxSides || slices.Contains(in.Shape, 0):
		return fmt.Errorf("its shape has 1 to %d sides, each at least 1", maxSides)
	case len(in.MinShape) != 0 && len(in.MinShape) != len(in.Shape):
		return errors.New("min_shape has as many sides as shape")
	case in.Integers && in.Missing:
		return errors.New("integers cannot be missing; let one of them stand for a gap")
	}
	for i, least := range in.MinShape {
		if least < 1 || least > in.Shape[i] {
			return errors.New("each side of min_shape is from 1 to that of shape")
		}
	}
	return cmp.Or(checkChannels(in), CheckText("the description", in.Description, 400))
}

func checkChannels(in *wire.Input) error {
	switch side, count := in.ChannelSide-1, uint32(len(in.Channels)); {
	case count == 0 && in.ChannelSide == 0:
		return nil
	case side >= uint32(len(in.Shape)) || in.Shape[side] != count || (len(in.MinShape) > 0 && in.MinShape[side] != count):
		return errors.New("channels has a name for each place along a side that does not vary. Unless that is the last, give its number from 1, as in channel_side = 1")
	case slices.ContainsFunc(in.Channels, func(name string) bool { return strings.Contains(name, "|") || name != strings.Trim(name, " ") }):
		return errors.New("a channel's name has no |, and no space at either end")
	}
	return checkDistinct("channel", in.Channels)
}

func checkMasks(spec *wire.ChallengeSpec) error {
	for _, t := range spec.Targets[len(target.WithoutMasks(spec.Targets)):] {
		isOutlined := func(in *wire.Input) bool {
			return in.GetName() == t.Mask.Input && len(in.GetShape()) >= int(t.Mask.Axes)
		}
		if !slices.ContainsFunc(spec.Inputs, isOutlined) {
			return fmt.Errorf("the mask %q must name one of the inputs that has at least %d sides, and %.64q is not one", t.Label, t.Mask.Axes, t.Mask.Input)
		}
		names := lists.Map(t.Mask.Regions, (*wire.Region).GetName)
		if err := checkDistinct("region", names); err != nil {
			return err
		}
	}
	return nil
}
