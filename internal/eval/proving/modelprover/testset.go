// Package modelprover makes the proofs that package proving checks, and estimates their [Work].
//
// A hospital makes its feature commitments with [NewTestSet], and enrols them on the ledger. For each model:
//
//  1. [TestSet.Commit] evaluates it on every record, and commits to the results.
//  2. Unless the proof is exact, the hospital sends [Results.Digest] to the members, who toss the coin that picks its sample.
//  3. It encrypts [Results.Counts], and [Results.Prove] shows that those are the totals of the committed results,
//     and that the sampled results are the model's.
package modelprover

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyboard/tallyboard/internal/crypto/coin"
	"github.com/tallyboard/tallyboard/internal/crypto/group"
	"github.com/tallyboard/tallyboard/internal/crypto/inference"
	"github.com/tallyboard/tallyboard/internal/crypto/inference/inferenceprover"
	"github.com/tallyboard/tallyboard/internal/crypto/tally/tallyprover"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A TestSet is a hospital's records as integers, with what it takes to prove things about them. It is immutable.
type TestSet struct {
	enrolled *inferenceprover.TestSet
	features []int32 // by record
	kinds    []int
}

// NewTestSet commits to the features, which must be on the challenge's scales, and to each record's kind in every table.
// It keeps both. Of the enrolment it needs the key, the commitment and the number of records.
//
// The seed must be secret, and the same whenever the hospital starts. Every commitment of the set derives from it,
// so a hospital that has lost its disk can open those that it enrolled, and asks for the same coins again.
// The store is for the packed features, or is nil for the heap.
func NewTestSet(ctx context.Context, store inferenceprover.PackStore, consortium []byte, spec *wire.ChallengeSpec, e *wire.Enrolment, features []int32, kinds []int, seed [32]byte, cores int) (*TestSet, error) {
	enrolled, err := inferenceprover.Enrol(ctx, store, form.Schema(spec), form.FeaturesContext(consortium, spec.Name, e), features, kinds, seed, cores)
	if errors.Is(err, inferenceprover.ErrFront) {
		return nil, fmt.Errorf("the challenge's rare classes may make up %g%% of a hospital's records, and here they make up more; enrol fewer of them, or more of the others",
			float64(spec.RarePerMille)/10)
	}
	if err != nil {
		return nil, err
	}
	return &TestSet{enrolled: enrolled, features: features, kinds: kinds}, nil
}

// FeatureCommitments returns what the hospital enrols.
func (t *TestSet) FeatureCommitments() []byte { return t.enrolled.Enrolment().Bytes() }

// Count returns the counts of a report on m, and commits to nothing.
func (t *TestSet) Count(m *proving.Model) ([]uint64, error) {
	outcomes := make([]uint16, len(t.kinds))
	m.Program.Evaluate(t.features, outcomes)
	return m.Layout.CountOutcomes(t.kinds, outcomes)
}

// Results are what a model made of each record, and the hospital's commitment to that. They are secret.
type Results struct {
	// Counts are those of the report, if nobody has withdrawn.
	Counts []uint64
	// Outcomes has each record's in every table.
	Outcomes []uint16

	set        *TestSet
	form       *form.Form
	model      *proving.Model
	subject    inference.Subject
	commitment *inferenceprover.Commitment
	prove      func(inferenceprover.Runner, *inference.Statement, *inferenceprover.Commitment, []group.Scalar) ([]byte, error)
}

// Commit evaluates a tally's model on every record, and commits to the results. It always gives the same commitment.
func (t *TestSet) Commit(ctx context.Context, form *form.Form, m *proving.Model, cores int) (_ *Results, err error) {
	r := &Results{set: t, form: form, model: m, subject: proving.SubjectOf(form, m, t.enrolled.Enrolment()), prove: inferenceprover.ProveIn}
	r.commitment, err = t.enrolled.Commit(ctx, r.subject, cores)
	if err != nil {
		return nil, err
	}
	r.Outcomes = r.commitment.Outcomes()
	return r, r.count()
}

// Falsified returns the results of a hospital that gives every nth record the next outcome in the last table, and then proves them as well as it can.
// In a step of a centred round only the first record is false, by n outcomes: a class or a bin for 1, and a weight for the number of bins.
// It is for testing members.
func (r Results) Falsified(ctx context.Context, n int) (_ *Results, err error) {
	outcomes := slices.Clone(r.Outcomes)
	tables, by := len(r.model.Program.Outcomes), 1
	if r.form.Tally.Step != nil {
		n, by = len(outcomes), n
	}
	for i := tables - 1; i < len(outcomes); i += n * tables {
		outcomes[i] = uint16((int(outcomes[i]) + by) % r.model.Circuit.Outcomes(tables-1))
	}
	r.prove = inferenceprover.ProveUnchecked
	r.commitment, err = r.set.enrolled.CommitTo(ctx, r.subject, outcomes, 1)
	if err != nil {
		return nil, err
	}
	r.Outcomes = outcomes
	return &r, r.count()
}

// Digest returns what the hospital asks its coin for.
func (r *Results) Digest() []byte {
	digest := r.commitment.Digest()
	return digest[:]
}

// Prove returns the proof of inference for the ciphertexts that tallyprover.SeededReport makes with this seed,
// whichever patients have withdrawn and whatever the noise. An exact proof takes the zero coin.
func (r *Results) Prove(ctx context.Context, sample coin.Value, seed [32]byte, cores int) ([]byte, error) {
	return r.ProveIn(inferenceprover.On(ctx, cores), sample, seed)
}

// Prepare is [inferenceprover.Prepare].
func (r *Results) Prepare() error { return inferenceprover.Prepare(r.subject) }

// ProveIn is [Results.Prove] for a caller that shares its cores among proofs.
func (r *Results) ProveIn(run inferenceprover.Runner, sample coin.Value, seed [32]byte) ([]byte, error) {
	proved, openings := tallyprover.EncryptApart(r.form.Key, r.subject.Context, r.Counts[:r.model.ProvedCounts], seed)
	randomness := make([]group.Scalar, r.model.ProvedCounts)
	for i := range randomness {
		randomness[i] = openings[i].Randomness
	}
	statement := proving.StatementOf(r.form, r.model, r.subject, proved)
	statement.Coin = sample
	return r.prove(run, statement, r.commitment, randomness)
}
