package proving

import (
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
)

// SubjectOf returns all that is fixed before the coin.
func SubjectOf(f *form.Form, m *Model, features *inference.Enrolment) inference.Subject {
	return inference.Subject{Context: f.Context(), Enrolment: features, Model: m.Circuit, Strides: form.Strides(f.Tally.Sampling), Format: form.FormatOf(f.Tally).Inference}
}

// StatementOf says that a report's first ciphertexts hold m's counts on the committed records. It lacks the coin.
// proved is the report's ciphertexts and row proof. That proof ties the others, which are lanes and noise.
func StatementOf(form *form.Form, m *Model, subject inference.Subject, proved []byte) *inference.Statement {
	return &inference.Statement{Subject: subject, Key: form.Key.Collective(), Ciphertexts: proved[:min(len(proved), m.ProvedCounts*group.CiphertextSize)]}
}

// CountsOf says which records each count of a report's matrices and histograms is the number of.
func CountsOf(layout counts.Layout) []inference.Count {
	counts := make([]inference.Count, layout.Decrypted())
	layout.EachPlace(func(table, kind, outcome, place int) {
		counts[place].Table = table
		counts[place].Rows = insert(counts[place].Rows, kind)
		counts[place].Outcomes = insert(counts[place].Outcomes, outcome)
	})
	return counts
}

func insert(set []int, item int) []int {
	if at, found := slices.BinarySearch(set, item); !found {
		return slices.Insert(set, at, item)
	}
	return set
}
