package bundle

import (
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A MaskForm is one of the ways in which a model may give a mask.
type MaskForm int

// The forms of a mask, which [Mask.Wanted] describes.
const (
	Unusable MaskForm = iota
	LabelMap
	ScoreByLabel
	FlagByRegion
)

// PackingCost returns the nanoseconds that it takes to pack an output of so many values, and to send the result.
func (t Mask) PackingCost(values int64) int64 {
	const perValue, perWord = 3, 30
	const perRegionsVoxel, perRegionsWord = 2, 10
	voxels, words := int64(Values(t.Most)), int64(t.words())
	return perValue*values + perWord*words + int64(len(t.Regions))*(perRegionsVoxel*voxels+perRegionsWord*words)
}

// A Mask is one that a challenge asks for.
type Mask struct {
	Name  string
	Input int   // the place of the input that it outlines
	Most  []int // its greatest sides, which are the last two or three of that input's
	// Labels are those that a voxel may have, in the order of a model's scores. Each region has some of them.
	Labels  []int
	Regions [][]int
}

// MasksOf returns a challenge's masks, in order.
func MasksOf(spec *wire.ChallengeSpec) []Mask {
	return MasksIn(spec.Targets, InputsOf(spec))
}

// MasksIn is [MasksOf] for the parts of a challenge's terms that it needs.
func MasksIn(targets []*wire.Target, inputs []Input) (masks []Mask) {
	for _, t := range targets {
		if t.Mask == nil {
			continue
		}
		own := Mask{Name: t.Label, Labels: Ints(t.Mask.Labels)}
		own.Input = slices.IndexFunc(inputs, func(in Input) bool { return in.Name == t.Mask.Input })
		most := inputs[own.Input].Most
		own.Most = most[len(most)-int(t.Mask.Axes):]
		for _, region := range t.Mask.Regions {
			own.Regions = append(own.Regions, Ints(region.Labels))
		}
		masks = append(masks, own)
	}
	return masks
}

// Sides returns those of a patient's mask, given the shape of that patient's input.
func (t Mask) Sides(input []int) []int { return input[len(input)-len(t.Most):] }

// Bytes returns the size of a packed mask. It has each region in turn, at the greatest sides, with each row filled up to whole words.
// No region has a voxel of the padding, which changes no score, since a surface lies along the border of a grid as it does along other voxels.
func (t Mask) Bytes() int { return len(t.Regions) * t.words() * 8 }

// words returns how many words of 64 bits a packed region takes.
func (t Mask) words() int {
	last := len(t.Most) - 1
	return Values(t.Most[:last]) * ((t.Most[last] + 63) / 64)
}

// FormOf returns the form in which an output of this type and shape gives the mask.
func (t Mask) FormOf(isFloat bool, shape []int64) MaskForm {
	lead := len(shape) - len(t.Most)
	if lead < 1 || lead > 2 || shape[0] != 1 || !slices.EqualFunc(shape[lead:], t.Most, func(a int64, b int) bool { return a == int64(b) }) {
		return Unusable
	}
	switch channels := int(shape[lead-1]); {
	case isFloat && channels == len(t.Labels):
		return ScoreByLabel
	case isFloat:
		return Unusable
	case channels == 1:
		return LabelMap
	case channels == len(t.Regions):
		return FlagByRegion
	}
	return Unusable
}

// CheckOutput refuses an output that could not be read as this mask.
func (t Mask) CheckOutput(isFloat bool, shape []int64) error {
	if t.FormOf(isFloat, shape) != Unusable {
		return nil
	}
	return fmt.Errorf("the output for the mask %q has the shape %v; %s", t.Name, shape, t.Wanted())
}

// Wanted says which outputs a model may give for the mask.
func (t Mask) Wanted() string {
	with := func(lead ...int) []int { return append(lead, t.Most...) }
	words := fmt.Sprintf("give each voxel's label as integers of shape %v, or floating-point scores for the labels %v of shape %v", with(1), t.Labels, with(1, len(t.Labels)))
	if len(t.Regions) > 1 {
		words += fmt.Sprintf(", or booleans for the regions of shape %v", with(1, len(t.Regions)))
	}
	return words
}
