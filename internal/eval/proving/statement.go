package proving

import (
	"slices"

	inference "github.com/tallyboard/tallyboard/internal/crypto/exact"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/intmodel"
	"github.com/tallyboard/tallyboard/internal/crypto/tally"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// schemaOf gives each kind of record a row of its own, so that subgroups' counts are proved too.
func schemaOf(spec *wire.ChallengeSpec) inference.Schema {
	schema := inference.Schema{Features: scale.Ranges(spec.Scales)}
	for kind := range ledger.Layout(spec).Kinds() {
		schema.RowClasses = append(schema.RowClasses, kind%len(spec.Classes))
	}
	return schema
}

// columnsStatement says that every record's features are on their scales, and that it is of one kind.
func columnsStatement(consortium []byte, spec *wire.ChallengeSpec, e *wire.Enrolment, commitment []byte) *inference.Statement {
	return &inference.Statement{
		Context: ledger.ColumnsID(consortium, spec.Name, e), Schema: schemaOf(spec), Records: int(e.Records), Commitment: commitment,
	}
}

// reportStatement says that a report's ciphertexts hold m's counts on the committed records.
// row is the form's own statement, and proved is the report's ciphertexts and row proof.
func reportStatement(form *ledger.Form, row *tally.Statement, m *Model, commitment, proved []byte) *inference.Statement {
	counted := len(row.Bounds) - ledger.Layout(form.Spec).Noised() // noise comes last, and is no part of this proof
	return &inference.Statement{
		Context: row.Context, Key: form.Key.Collective(),
		Schema: schemaOf(form.Spec), Records: int(form.Enrolment.Records), Commitment: commitment,
		Model: m.Integer, Counts: m.counts, Lanes: counted - len(m.counts),
		Ciphertexts: proved[:min(len(proved), counted*group.CiphertextSize)],
	}
}

// countsOf says which records each of a report's opened counts is the number of.
func countsOf(layout counts.Layout, m *intmodel.Model) []inference.Count {
	counts := make([]inference.Count, layout.Decrypted())
	for kind := range layout.Kinds() {
		for outcome := range m.Outcomes() {
			for _, place := range layout.Places(kind, m.Class(outcome), outcome) {
				counts[place].Rows = insert(counts[place].Rows, kind)
				counts[place].Outcomes = insert(counts[place].Outcomes, outcome)
			}
		}
	}
	return counts
}

func insert(set []int, item int) []int {
	if at, found := slices.BinarySearch(set, item); !found {
		return slices.Insert(set, at, item)
	}
	return set
}
