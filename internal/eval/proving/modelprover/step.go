package modelprover

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// ForStep returns the set on which a step of a centred round is committed and proved, with its [proving.StepModel].
// The bins are by record and then by finalist, as those were committed, and are kept. Each of the form's finalists must have the strides of that commitment.
func (t *TestSet) ForStep(ctx context.Context, f *form.Form, m *proving.Model, bins []int32, cores int) (*TestSet, error) {
	subjects := lists.Map(f.Finalists, func(finalist *wire.Tally) inference.Subject {
		return proving.SubjectOf(f.OfFinalist(finalist), m, t.enrolled.Enrolment())
	})
	derived, err := t.enrolled.Derive(ctx, m.Circuit.Schema, subjects, bins, cores)
	return &TestSet{enrolled: derived, features: bins, kinds: t.kinds}, err
}

// Commitment returns the bytes with which the proof of these results starts.
func (r *Results) Commitment() []byte { return r.commitment.Bytes() }

// count sets the counts, given the outcomes.
func (r *Results) count() (err error) {
	if r.form.Tally.Step != nil {
		r.Counts = form.RoundOf(r.form.Spec, r.form.Tally).Sum(r.model.Losses, r.set.kinds, r.Outcomes, lists.UpTo[int](len(r.set.kinds)))
		return nil
	}
	r.Counts, err = r.model.Layout.CountOutcomes(r.set.kinds, r.Outcomes)
	return err
}
