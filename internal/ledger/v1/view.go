package v1

import (
	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// View reads the state at one checkpoint. It is cheap to make, remembers what it has read,
// and is for one goroutine.
//
// A method that finds no such record returns a wire.Refusal with REASON_NOT_FOUND.
// Over a state proof, that absence is proved.
type View struct {
	at      *wire.Checkpoint
	state   merkle.Reader
	records map[string]*record
	under   *View // if set, this view is a scratch copy of that one, and is never written back
}

// NewView returns a view of state, which is a merkle.Tree or a merkle.Partial.
func NewView(at *wire.Checkpoint, state merkle.Reader) *View {
	return &View{at: at, state: state, records: map[string]*record{}}
}

// Team returns the team that owns a key.
func (v *View) Team(key []byte) (_ *wire.Team, err error) {
	defer catch(&err)
	party := parties.get(v, bytesID(key))
	if party.GetRole() != wire.Role_ROLE_TEAM {
		return nil, wire.Refuse(wire.Reason_REASON_NOT_FOUND, "unknown team; send your card to a challenge's organiser and ask to be invited")
	}
	return teams.must(v, party.Name), nil
}

// Challenge returns an admitted challenge.
func (v *View) Challenge(name string) (*wire.Challenge, error) {
	return challenges.find(v, name, "there is no challenge named %.60q; \"tallyboard challenge list\" shows them", name)
}

// Panel returns the hospitals enrolled under a panel's name.
func (v *View) Panel(name string) (*wire.Panel, error) {
	return panels.find(v, name, "there is no panel %.80q; check that its challenge has been admitted", name)
}

// Enrolment returns what a hospital committed to on a panel.
func (v *View) Enrolment(panel, hospital string) (*wire.Enrolment, error) {
	return enrolments.find(v, pairID(panel, hospital), "%.60s has not enrolled in %.80s", hospital, panel)
}

// Tally returns a tally by its number.
func (v *View) Tally(number uint64) (*wire.Tally, error) {
	return tallies.find(v, numberID(number), "there is no tally %d", number)
}

// Submission returns the tally of a saved submission.
func (v *View) Submission(id []byte) (*wire.Tally, error) {
	number, err := submissions.find(v, bytesID(id), "no submission %.32x is saved; check the id, or send it again", id)
	if err != nil {
		return nil, err
	}
	return v.Tally(number.Tally)
}

func (t table[T, P]) find(v *View, id, notFound string, args ...any) (m P, err error) {
	defer catch(&err)
	m = t.get(v, id)
	if m == nil {
		return nil, wire.Refuse(wire.Reason_REASON_NOT_FOUND, notFound, args...)
	}
	return m, nil
}
