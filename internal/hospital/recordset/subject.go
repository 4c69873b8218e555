package recordset

import (
	"context"
	"errors"
	"fmt"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/pairfile"
	"github.com/tallyboard/tallyboard/internal/eval/sandbox"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Subject is an unproved model that a report is about. Package prover has the integer models.
type Subject struct {
	Layout    counts.Layout // with the submission's bins
	Sandboxed *model.Model
	// Second is set for a pair.
	Second *model.Model

	earlier *[]counts.Answers // of the runs so far in one attempt
}

// Runs returns a subject for each model, to run in turn for one attempt at a report. The last one's run gives the counts.
func (m Subject) Runs() []Subject {
	if m.Second == nil {
		return []Subject{m}
	}
	earlier := new([]counts.Answers)
	return []Subject{{Layout: m.Layout, Sandboxed: m.Sandboxed, earlier: earlier}, {Layout: m.Layout, Sandboxed: m.Second, earlier: earlier}}
}

// Admit repeats the members' admission, which the hospital does not take on trust. It does so in a sandbox.
func Admit(ctx context.Context, pool *sandbox.Pool, spec *wire.ChallengeSpec, t *wire.Tally, file []byte) (m Subject, err error) {
	m.Layout, err = form.LayoutOf(spec, t)
	if err != nil {
		return Subject{}, err
	}
	task := model.TaskOf(spec)
	if t.Figures <= 1 { // a finalist and a second score keep their submission's
		task = model.TaskOfVersion1(spec)
	}
	var models [2]*model.Model
	for i, own := range pairfile.Split(file) {
		models[i], err = pool.Admit(ctx, own, task)
		if refusal, isRefused := errors.AsType[sandbox.Refusal](err); isRefused {
			err = fmt.Errorf("refusing a model that the members admitted; check that all run the same version: %w", refusal)
		}
		if err != nil {
			return Subject{}, err
		}
	}
	m.Sandboxed, m.Second = models[0], models[1]
	return m, nil
}
