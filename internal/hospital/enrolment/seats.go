package enrolment

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A Seat is an enrolment that the hospital has the records for. It is immutable.
type Seat struct {
	Set    *recordset.Set
	Form   form.Form    // with no tally filled in
	Policy *wire.Policy // the operator's, on a training panel
	// Withdrawn has the places of the records whose patients have withdrawn, rising.
	Withdrawn []int
	// Frozen means that the form was read after the challenge opened. One from before might since
	// have been revised by another process, and a report on it would go on record as a lie.
	Frozen bool
	// vetted means that it was found under settings that require approval of teams, or after the hospital's first report in the challenge.
	vetted bool
	// surveyedUnder are the limits against which its records were last checked.
	surveyedUnder settings.Limits
	// roster is the one against which its key was.
	roster uint32
}

// Allows reports whether a report may leave out just the records at these places. The seat may be nil.
func (s *Seat) Allows(withdrawn []int) bool { return s != nil && slices.Equal(s.Withdrawn, withdrawn) }

// Seats are kept by panel.
type Seats map[string]*Seat

// Ready returns the seat from which the hospital can report on a panel, or nil.
func (s Seats) Ready(panel string) *Seat {
	if found := s[panel]; found != nil && found.Frozen {
		return found
	}
	return nil
}

// MayTakeBack reports whether s could rule out any part in a tally that earlier seats allowed.
func (s Seats) MayTakeBack(earlier Seats) bool {
	for panel := range earlier {
		was, is := earlier.Ready(panel), s.Ready(panel)
		if was != nil && (is == nil || !proto.Equal(was.Policy, is.Policy)) {
			return true
		}
	}
	return false
}

// HasWithdrawals reports whether s leaves out other patients than earlier seats did.
func (s Seats) HasWithdrawals(earlier Seats) bool {
	for panel := range earlier {
		if was := earlier.Ready(panel); was != nil && !s.Ready(panel).Allows(was.Withdrawn) {
			return true
		}
	}
	return false
}

// Stall returns the shortest time without a delivery that makes this hospital absent anywhere.
func (s Seats) Stall() time.Duration {
	shortest := time.Hour
	for _, seat := range s {
		shortest = min(shortest, time.Duration(seat.Form.Spec.StallMs)*time.Millisecond)
	}
	return shortest
}

// SignOfLife returns the shortest silence that calls for one, among the challenges that the hospital can
// report on. It is 0 if there are none: to say "working" would then only keep everybody waiting.
func (s Seats) SignOfLife() (shortest time.Duration) {
	for _, seat := range s {
		allowed := time.Duration(ledger.SignOfLifeMs(seat.Form.Spec)) * time.Millisecond
		if seat.Frozen && (shortest == 0 || allowed < shortest) {
			shortest = allowed
		}
	}
	return shortest
}

// MayProve reports whether any report can need a proof of inference.
func (s Seats) MayProve() bool {
	return s.have(func(seat *Seat) bool { return seat.Set.Integers != nil })
}

// TestSets returns the sets on which models are scored.
func (s Seats) TestSets() (sets []*recordset.Set) {
	for panel, seat := range s {
		if panel != form.TrainingPanel(seat.Form.Spec.Name) {
			sets = append(sets, seat.Set)
		}
	}
	return sets
}

// allowWithdrawals reports whether the terms and the size of any set that is ready let a patient withdraw. Those are public.
func (s Seats) allowWithdrawals() bool {
	return s.have(func(seat *Seat) bool { return seat.Frozen && seat.Set.MostWithdrawn() > 0 })
}

func (s Seats) anyIsDamaged() bool {
	return s.have(func(seat *Seat) bool { return seat.Set.IsDamaged() })
}

func (s Seats) have(isWanted func(*Seat) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s)), isWanted)
}
