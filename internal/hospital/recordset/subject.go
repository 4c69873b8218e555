package recordset

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/eval/proving"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Subject is the model that a report is about. It is either sandboxed or proved.
type Subject struct {
	Layout    counts.Layout // with the submission's bins
	Sandboxed *model.Model
	// An integer model is data and no program, so it needs no sandbox.
	Proved *proving.Model
}

// Admit repeats the members' admission, which the hospital does not take on trust.
func Admit(spec *wire.ChallengeSpec, t *wire.Tally, file []byte) (Subject, error) {
	return AdmitWith(proving.ModelOf, spec, t, file)
}

// AdmitWith is [Admit] within the limits of modelOf.
func AdmitWith(modelOf func(*wire.ChallengeSpec, *wire.Tally, []byte) (*proving.Model, error), spec *wire.ChallengeSpec, t *wire.Tally, file []byte) (m Subject, err error) {
	m.Layout, err = ledger.LayoutOf(spec, t)
	if err != nil {
		return Subject{}, err
	}
	if t.Proof != nil {
		m.Proved, err = modelOf(spec, t, file)
	} else {
		m.Sandboxed, err = model.Admit(file, model.TaskOf(spec))
		if err == nil {
			m.Sandboxed = m.Sandboxed.OnlyToRun()
		}
	}
	if err != nil {
		return Subject{}, fmt.Errorf("refusing a model that the members admitted; check that all run the same version: %w", err)
	}
	return m, nil
}
