package hospital

import (
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A seat is an enrolment that the hospital has the records for. It is immutable.
type seat struct {
	set    *recordSet
	form   ledger.Form  // with no tally filled in
	policy *wire.Policy // the operator's, on a training panel
	// frozen means that the form was read after the challenge opened. One from before might since
	// have been revised by another process, and a report on it would go on record as a lie.
	frozen bool
	// vetted means that it was found under settings that require approval of teams, or after the hospital's first report in the challenge.
	vetted bool
}

// seats are kept by panel.
type seats map[string]*seat

// ready returns the seat from which the hospital can report on a panel, or nil.
func (s seats) ready(panel string) *seat {
	if found := s[panel]; found != nil && found.frozen {
		return found
	}
	return nil
}
