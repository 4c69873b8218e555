// Package challenge reads and writes the one file in which an organiser describes a challenge.
//
// [Plan.Template] gives a file to start from, and [Read] turns it into the spec that members admit. [NewForecast] says how well that will rank.
// [Schema] says what a spec asks of a hospital's records.
package challenge

import (
	"github.com/tallyboard/tallyboard/internal/eval/bundle"
	"github.com/tallyboard/tallyboard/internal/eval/records"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Schema returns the columns that the challenge's records must have.
func Schema(spec *wire.ChallengeSpec) records.Schema {
	schema := records.Schema{Features: spec.Features, Targets: spec.Targets, Shape: bundle.Ints(spec.Shape), Inputs: bundle.InputsOf(spec)}
	for _, c := range spec.Columns {
		lists.Put(&schema.Columns, c.Name, records.Column{Missing: c.Missing, Categories: c.Categories})
	}
	for _, g := range spec.Groupings {
		schema.Groupings = append(schema.Groupings, records.Grouping{Column: g.Column, Values: g.Values, Cuts: g.Cuts})
	}
	return schema
}

// SchemaOn is Schema for the records on one of the challenge's panels. A training set needs no subgroups.
func SchemaOn(panel string, spec *wire.ChallengeSpec) records.Schema {
	schema := Schema(spec)
	if panel == form.TrainingPanel(spec.Name) {
		schema.Groupings = nil
	}
	if ledger.HasFeatureCommitments(panel, spec) && !schema.IsStored() {
		schema.Scales = spec.Scales
	}
	return schema
}
