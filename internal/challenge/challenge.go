// Package challenge reads and writes the one file in which an organiser describes a challenge.
//
// [Template] is a file to start from, and [Read] turns it into the spec that members admit.
// [Task] and [Schema] say what a spec asks of a model and of a hospital's records.
package challenge

import (
	_ "embed"

	"github.com/tallyboard/tallyboard/internal/model"
	"github.com/tallyboard/tallyboard/internal/records"
	"github.com/tallyboard/tallyboard/internal/wire"
)

// Template is a challenge file with every setting explained.
//
//go:embed template.toml
var Template string

// Task returns what the challenge asks of a model.
func Task(spec *wire.ChallengeSpec) model.Task {
	task := model.Task{Classes: len(spec.Classes), MaxBytes: int(spec.MaxModelBytes), MaxCost: spec.MaxModelCost}
	for _, side := range spec.Shape {
		task.Shape = append(task.Shape, int(side))
	}
	if len(task.Shape) == 0 {
		task.Shape = []int{len(spec.Features)}
	}
	return task
}

// Schema returns the columns that the challenge's records must have.
func Schema(spec *wire.ChallengeSpec) records.Schema {
	return records.Schema{Features: spec.Features, Label: spec.Label, Classes: spec.Classes}
}
