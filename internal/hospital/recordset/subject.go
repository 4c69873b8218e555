package recordset

import (
	"fmt"

	"github.com/tallyboard/tallyboard/internal/eval/model"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/counts"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Subject is an unproved model that a report is about. Package prover has the integer models.
type Subject struct {
	Layout    counts.Layout // with the submission's bins
	Sandboxed *model.Model
}

// Admit repeats the members' admission, which the hospital does not take on trust.
func Admit(spec *wire.ChallengeSpec, t *wire.Tally, file []byte) (m Subject, err error) {
	m.Layout, err = ledger.LayoutOf(spec, t)
	if err != nil {
		return Subject{}, err
	}
	m.Sandboxed, err = model.Admit(file, model.TaskOf(spec))
	if err != nil {
		return Subject{}, fmt.Errorf("refusing a model that the members admitted; check that all run the same version: %w", err)
	}
	m.Sandboxed = m.Sandboxed.OnlyToRun()
	return m, nil
}
