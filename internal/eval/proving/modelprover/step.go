package modelprover

import (
	"context"

	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// CommitStep is [TestSet.Commit] for a step of a centred round, with its [proving.StepModel], and without the records at some places.
// The bins are by record and then by finalist, as those were committed, and are kept. Each of the form's finalists must have the strides of that commitment.
func (t *TestSet) CommitStep(ctx context.Context, f *form.Form, m *proving.Model, bins []int32, withdrawn []int, cores int) (*Results, error) {
	subjects := lists.Map(f.Finalists, func(finalist *wire.Tally) inference.Subject {
		return proving.SubjectOf(f.OfFinalist(finalist), m, t.enrolled.Enrolment())
	})
	derived, err := t.enrolled.Derive(ctx, m.Circuit.Schema, subjects, bins, cores)
	if err != nil {
		return nil, err
	}
	r := Results{set: &TestSet{enrolled: derived, kinds: t.kinds}, form: f, model: m, subject: proving.SubjectOf(f, m, derived.Enrolment()), prove: inferenceprover.ProveIn}
	return r.with(ctx, form.RoundOf(f.Spec, f.Tally).Outcomes(m.Losses, bins, withdrawn), cores)
}

// with returns the results of committing to some outcomes.
func (r Results) with(ctx context.Context, outcomes []uint16, cores int) (_ *Results, err error) {
	r.Outcomes = outcomes
	r.commitment, err = r.set.enrolled.CommitTo(ctx, r.subject, outcomes, cores)
	if err != nil {
		return nil, err
	}
	return &r, r.count()
}

// Commitment returns the bytes with which the proof of these results starts.
func (r *Results) Commitment() []byte { return r.commitment.Bytes() }

// count sets the counts, given the outcomes.
func (r *Results) count() (err error) {
	if r.form.Tally.Step != nil {
		r.Counts = form.RoundOf(r.form.Spec, r.form.Tally).Sum(r.model.Losses, r.set.kinds, r.Outcomes)
		return nil
	}
	r.Counts, err = r.model.Layout.CountOutcomes(r.set.kinds, r.Outcomes)
	return err
}
