package target

import (
	"math"

	"github.com/tallyboard/tallyboard/internal/ledger/scale"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Paired returns the tables in which two models are counted together, given those of [Counted] for each alone.
// They have the same rows, so they are tied to the same enrolments.
//
//   - A table of classes or of risk becomes [Joint]. With n columns alone, a record that the models put in a and b is in a·n + b.
//   - One of errors, or of a high digit, becomes a [Gap]. Its columns are ranges of the first model's loss less the second's.
//   - A [Region] stays one, and has the totals of both.
//   - Any other is [Idle], with every record in the first of the two columns that a proof needs.
func Paired(alone []Table) []Table {
	tables := make([]Table, len(alone))
	for i, t := range alone {
		t.Alone = &alone[i]
		switch {
		case t.Kind == Region:
		case t.HasClasses():
			t.Kind, t.Columns = Joint, t.Columns*t.Columns
		case t.ReadsTruth() && !t.IsLow:
			t.Kind, t.Columns = Gap, len(ErrorCuts(t.GapScale()))+1
		default:
			t.Kind, t.Columns = Idle, 2
		}
		tables[i] = t
	}
	return tables
}

// GapScale returns the scale whose [ErrorCuts] are those of a [Gap]. It runs from 0 to the most that a model's loss counts as, in whole steps.
func (t Table) GapScale() *wire.Scale {
	s := t.ErrorScale
	switch {
	case s == nil:
		return &wire.Scale{High: int32(t.Loss.Steps)}
	case t.Loss == nil:
		return &wire.Scale{High: s.High - s.Low}
	}
	return &wire.Scale{High: int32(math.Round(t.Loss.Clip / scale.Value(s, 1)))}
}
