package challenge

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Input is one named array that each patient has.
type Input struct {
	Name string `toml:"name" json:"name"`
	// Shape has the greatest that each side can be, and MinShape the least, which is by default the same.
	Shape       []uint32 `toml:"shape" json:"shape"`
	MinShape    []uint32 `toml:"min_shape,omitempty" json:"min_shape,omitempty"`
	Integers    bool     `toml:"integers,omitempty" json:"integers,omitempty"`
	Missing     bool     `toml:"missing,omitempty" json:"missing,omitempty"`
	Description string   `toml:"description,omitempty" json:"description,omitempty"`
	// Channels name the places along one side. ChannelSide counts from 1, and is by default the last.
	Channels    []string `toml:"channels,omitempty" json:"channels,omitempty"`
	ChannelSide uint32   `toml:"channel_side,omitzero" json:"channel_side,omitempty"`
}

// Mask says what a model must outline in an input, and how that is scored.
type Mask struct {
	Input string `toml:"input" json:"input"`
	Axes  uint32 `toml:"axes" json:"axes"`
	// Labels are by default 0 and those of the regions, and Regions one for each label but 0. With neither, the labels are 0 and 1.
	Labels  []uint32 `toml:"labels,omitempty" json:"labels"`
	Regions []Region `toml:"regions,omitempty" json:"regions"`
	// Tolerance asks for surface Dice, in each region that has none of its own. HD95Cap asks for HD95.
	Tolerance *float64 `toml:"tolerance" json:"-"`
	HD95Cap   float64  `toml:"hd95_cap,omitzero" json:"hd95_cap,omitempty"`
}

// Region is the voxels of a mask that have any of some labels.
type Region struct {
	Name      string   `toml:"name" json:"name"`
	Labels    []uint32 `toml:"labels" json:"labels"`
	Tolerance *float64 `toml:"tolerance" json:"tolerance,omitempty"`
}

func (f *File) inputs() (inputs []*wire.Input) {
	for _, in := range f.Inputs {
		if len(in.Channels) > 0 && in.ChannelSide == 0 {
			in.ChannelSide = uint32(len(in.Shape))
		}
		inputs = append(inputs, &wire.Input{
			Name: in.Name, Shape: in.Shape, MinShape: in.MinShape, Integers: in.Integers, Missing: in.Missing, Description: in.Description,
			Channels: in.Channels, ChannelSide: in.ChannelSide,
		})
	}
	return inputs
}

func inputsOf(spec *wire.ChallengeSpec) (inputs []Input) {
	for _, in := range spec.Inputs {
		inputs = append(inputs, Input{in.Name, in.Shape, in.MinShape, in.Integers, in.Missing, in.Description, in.Channels, in.ChannelSide})
	}
	return inputs
}

// withMask completes a target that has what else its file gives, which the ledger refuses if that is for another kind.
func (t Target) withMask(made *wire.Target) (*wire.Target, error) {
	if t.Min != nil || t.Max != nil || t.Steps != 0 || t.Resolution != nil || t.ErrorDecimals != nil || t.Clipped != nil || t.ClosedGrid != nil {
		return nil, errors.New("a mask has none of the settings of a time or a number")
	}
	given := t.Mask
	m := &wire.Mask{Input: given.Input, Axes: given.Axes, Labels: given.Labels, Hd95Cap: given.HD95Cap}
	if m.Labels == nil {
		m.Labels = []uint32{0}
		for _, region := range given.Regions {
			m.Labels = append(m.Labels, region.Labels...)
		}
		if given.Regions == nil {
			m.Labels = append(m.Labels, 1)
		}
		m.Labels = slices.Compact(slices.Sorted(slices.Values(m.Labels)))
	}
	regions := given.Regions
	for _, label := range m.Labels {
		if given.Regions == nil && label != 0 {
			regions = append(regions, Region{Name: strconv.Itoa(int(label)), Labels: []uint32{label}})
		}
	}
	for _, region := range regions {
		m.Regions = append(m.Regions, &wire.Region{Name: region.Name, Labels: region.Labels})
		if tolerance := cmp.Or(region.Tolerance, given.Tolerance); tolerance != nil {
			m.Tolerances = append(m.Tolerances, *tolerance)
		}
	}
	made.Mask, made.Bins = m, *cmp.Or(t.Bins, new(uint32))
	return made, nil
}

func maskOf(m *wire.Mask) *Mask {
	if m == nil {
		return nil
	}
	written := &Mask{Input: m.Input, Axes: m.Axes, Labels: m.Labels, HD95Cap: m.Hd95Cap}
	for i, region := range m.Regions {
		written.Regions = append(written.Regions, Region{Name: region.Name, Labels: region.Labels})
		if len(m.Tolerances) > 0 {
			written.Regions[i].Tolerance = new(m.Tolerances[i])
		}
	}
	return written
}

// Given describes a patient's named inputs to people, as a model gets them. It is nil if a record is a row or one image.
func Given(spec *wire.ChallengeSpec) (entries []Entry) {
	for i, in := range bundle.InputsOf(spec) {
		e := Entry{Name: in.Name, Values: "float32", Description: "The features, in order."}
		if in.Integers {
			e.Values = "int64"
		}
		if i < len(spec.Inputs) {
			e.Description = spec.Inputs[i].Description
		}
		e.Values += " of shape " + forOnePatient(in.Most, in.Most)
		if in.Varies() {
			e.Values += ", padded with zeros from " + forOnePatient(in.Least, in.Most)
		}
		if in.Missing {
			e.Values += ", with NaN for a gap"
		}
		if len(in.Channels) > 0 { // axes count from 0, and a model's has one more in front
			e.Values += fmt.Sprintf(", whose axis %d has the channels %s", spec.Inputs[i].ChannelSide, strings.Join(in.Channels, ", "))
		}
		entries = append(entries, e)
		if in.Varies() {
			entries = append(entries, Entry{
				Name: in.ValidName(), Values: "numbers or booleans of shape " + forOnePatient(in.ValidShape(), in.ValidShape()),
				Description: fmt.Sprintf("1 where %s has the patient's values, and 0 on its padding.", in.Name),
			})
		}
	}
	return entries
}

func forOnePatient(least, most []int) string {
	return bundle.Input{Least: append([]int{1}, least...), Most: append([]int{1}, most...)}.Sides()
}

// maskAsked is the entry of [Asked] for a mask.
func maskAsked(spec *wire.ChallengeSpec, t *wire.Target) Entry {
	m := t.Mask
	e := Entry{Name: t.Label, Values: fmt.Sprintf("a mask of the last %d sides of %s, with the labels %v", m.Axes, m.Input, m.Labels)}
	e.Description = fmt.Sprintf("A model must %s.", bundle.MasksIn([]*wire.Target{t}, bundle.InputsOf(spec))[0].Wanted())
	for i, region := range m.Regions {
		e.Description += fmt.Sprintf(" The region %q has the labels %v", region.Name, region.Labels)
		if len(m.Tolerances) > 0 {
			e.Description += fmt.Sprintf(", and a tolerance of %v", m.Tolerances[i])
		}
		e.Description += "."
	}
	if m.Hd95Cap > 0 {
		e.Description += fmt.Sprintf(" HD95 counts as at most %v.", m.Hd95Cap)
	}
	if target.HasDistances(t) {
		e.Description += fmt.Sprintf(" Distances are in %s, by each patient's %s.", cmp.Or(t.Unit, "mm"), target.SpacingColumn(t))
	}
	return e
}
