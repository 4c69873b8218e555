// Package segment scores the masks that a model draws against a hospital's own: Dice, surface Dice and HD95, as MONAI gives them.
//
// A model never sees a true mask. In the sandbox, [Pack] turns its output into one bit for each voxel of each region.
// Outside, a [Judge] holds those bits against the truths, which package records wrote with [Target.AppendTruth],
// and keeps only each patient's bounded integers.
package segment

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Target is a mask that a challenge asks for.
type Target struct {
	Name  string
	Input int   // the place of the input that it outlines
	Most  []int // its greatest sides, which are the last two or three of that input's
	// Labels are those that a voxel may have, in the order of a model's scores. Each region has some of them.
	Labels  []int
	Regions [][]int
}

// TargetsOf returns a challenge's masks, in order.
func TargetsOf(spec *wire.ChallengeSpec) []Target {
	return TargetsIn(spec.Targets, bundle.InputsOf(spec))
}

// TargetsIn is [TargetsOf] for the parts of a challenge's terms that it needs.
func TargetsIn(targets []*wire.Target, inputs []bundle.Input) (masks []Target) {
	for _, t := range targets {
		if t.Mask == nil {
			continue
		}
		own := Target{Name: t.Label, Labels: bundle.Ints(t.Mask.Labels)}
		own.Input = slices.IndexFunc(inputs, func(in bundle.Input) bool { return in.Name == t.Mask.Input })
		most := inputs[own.Input].Most
		own.Most = most[len(most)-int(t.Mask.Axes):]
		for _, region := range t.Mask.Regions {
			own.Regions = append(own.Regions, bundle.Ints(region.Labels))
		}
		masks = append(masks, own)
	}
	return masks
}

// Sides returns those of a patient's mask, given the shape of that patient's input.
func (t Target) Sides(input []int) []int { return input[len(input)-len(t.Most):] }

// Bytes returns the size of a packed mask. It has each region in turn, at the greatest sides, with each row filled up to whole words.
// No region has a voxel of the padding, which changes no score, since a surface lies along the border of a grid as it does along other voxels.
func (t Target) Bytes() int { return len(t.Regions) * gridOf(t.Most).words() * wordBytes }

// A form is one of the ways in which a model may give a mask.
type form int

const (
	unusable form = iota
	labelMap
	scoreByLabel
	flagByRegion
)

func (t Target) formOf(isFloat bool, shape []int64) form {
	lead := len(shape) - len(t.Most)
	if lead < 1 || lead > 2 || shape[0] != 1 || !slices.EqualFunc(shape[lead:], t.Most, func(a int64, b int) bool { return a == int64(b) }) {
		return unusable
	}
	switch channels := int(shape[lead-1]); {
	case isFloat && channels == len(t.Labels):
		return scoreByLabel
	case isFloat:
		return unusable
	case channels == 1:
		return labelMap
	case channels == len(t.Regions):
		return flagByRegion
	}
	return unusable
}

// CheckOutput refuses an output that could not be read as this mask.
func (t Target) CheckOutput(isFloat bool, shape []int64) error {
	if t.formOf(isFloat, shape) != unusable {
		return nil
	}
	return fmt.Errorf("the output for the mask %q has the shape %v; %s", t.Name, shape, t.Wanted())
}

// Wanted says which outputs a model may give for the mask.
func (t Target) Wanted() string {
	with := func(lead ...int) []int { return append(lead, t.Most...) }
	words := fmt.Sprintf("give each voxel's label as integers of shape %v, or floating-point scores for the labels %v of shape %v", with(1), t.Labels, with(1, len(t.Labels)))
	if len(t.Regions) > 1 {
		words += fmt.Sprintf(", or booleans for the regions of shape %v", with(1, len(t.Regions)))
	}
	return words
}
