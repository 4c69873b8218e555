package challenge

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

type field struct {
	Name        string `json:"name"`
	Type        string `json:"type"`
	Description string `json:"description,omitempty"`
	Constraints struct {
		Required bool     `json:"required"`
		Enum     []string `json:"enum,omitempty"`
	} `json:"constraints"`

	// These are our own.
	Role      string    `json:"role"` // feature, input, channels, label, event, mask, spacing or subgroup
	Unit      string    `json:"unit,omitempty"`
	Subgroups []string  `json:"subgroups,omitempty"`
	Cuts      []float32 `json:"cuts,omitempty"`
}

// TableSchema describes a challenge's records as a Frictionless Table Schema, in JSON. The features come
// first, in the order in which a model gets them. It follows from the spec alone, so the ledger fixes it.
func TableSchema(spec *wire.ChallengeSpec) []byte {
	var fields []field
	add := func(name, role string, values []string) {
		f := field{Name: name, Type: "number", Role: role}
		f.Constraints.Required, f.Constraints.Enum = true, values
		if values != nil {
			f.Type = "string"
		}
		fields = append(fields, f)
	}
	for i, c := range form.Dictionary(spec) {
		add(c.Name, "feature", c.Categories)
		fields[i].Constraints.Required, fields[i].Unit, fields[i].Description = !c.Missing, c.Unit, c.Description
	}
	addText := func(name, role, description string) {
		add(name, role, nil)
		fields[len(fields)-1].Type, fields[len(fields)-1].Description = "string", description
	}
	for _, in := range spec.Inputs {
		addText(in.Name, "input", in.Description)
		fields[len(fields)-1].Constraints.Required = !in.Missing
		if len(in.Channels) > 0 {
			add(bundle.ChannelsColumn(in.Name), "channels", []string{strings.Join(in.Channels, "|")})
			fields[len(fields)-1].Constraints.Required = !in.Missing
		}
	}
	for _, t := range spec.Targets {
		if t.Mask != nil {
			addText(t.Label, "mask", "")
			if target.HasDistances(t) {
				addText(target.SpacingColumn(t), "spacing", "")
			}
			continue
		}
		add(t.Label, "label", t.Classes)
		fields[len(fields)-1].Unit = t.Unit
		if target.TypeOf(t) == target.TimeToEvent {
			add(t.Event, "event", nil)
		}
	}
	for _, g := range spec.Groupings {
		i := slices.Index(spec.Features, g.Column)
		if i < 0 {
			i = len(fields)
			if g.Cuts == nil {
				add(g.Column, "subgroup", g.Values)
			} else {
				add(g.Column, "subgroup", nil)
			}
		}
		fields[i].Subgroups, fields[i].Cuts = g.Values, g.Cuts
	}
	data, err := json.MarshalIndent(struct {
		Challenge string  `json:"challenge"`
		Shape     []int   `json:"shape"` // of one record, as a model gets it
		Inputs    []Input `json:"inputs,omitempty"`
		Fields    []field `json:"fields"`
	}{spec.Name, model.TaskOf(spec).Shape, inputsOf(spec), fields}, "", "  ")
	if err != nil {
		panic(err) // a checked spec has finite cuts
	}
	return append(data, '\n')
}
