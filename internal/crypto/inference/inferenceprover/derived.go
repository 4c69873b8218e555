package inferenceprover

import (
	"context"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/scalars"
)

// Derive returns the set that opens what [inference.Enrolment.Derive] gives, if the models' proofs were for these outcomes, on these subjects, which need no model.
// The outcomes are by record and then by model, and are kept. The blinders follow from them, so nothing of those proofs need have been kept.
func (t *TestSet) Derive(ctx context.Context, schema inference.Schema, subjects []inference.Subject, outcomes []int32, workers int) (*TestSet, error) {
	models, tables, pages := len(subjects), len(schema.Rows), len(t.Pages)
	if t.Tables() != 1 || schema.DerivedPages != t.PageSize || models != len(schema.Features) || len(outcomes) != models*t.Records {
		return nil, ErrWitness
	}
	rows := make([]int, t.Records*tables)
	for place, record := range t.recordAt {
		for table := range tables {
			rows[int(record)*tables+table] = int(t.rows[place])
		}
	}
	return enrol(ctx, nil, schema, outcomes, rows, t.seed, workers, func(derived *TestSet) []group.Scalar {
		ofPacks, column := make([]group.Scalar, derived.Packs()*pages), make([]uint16, t.Records)
		for model, value := range derived.PlaceValues() {
			for place, record := range t.recordAt {
				column[place] = uint16(outcomes[int(record)*models+model])
			}
			scalars.AddScaled(ofPacks[derived.Positions[model].Pack*pages:][:pages], &value, t.outcomeBlinders(subjects[model], column))
		}
		return append(ofPacks, slices.Repeat(t.blinders[len(t.blinders)-pages:], tables)...)
	})
}
