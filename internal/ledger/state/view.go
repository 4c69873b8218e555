package state

import (
	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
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

// NewView returns a view of state, which is a merkletree.Tree or a merkle.Partial.
func NewView(at *wire.Checkpoint, state merkle.Reader) *View {
	return &View{at: at, state: state, records: map[string]*record{}}
}

// Fresh returns a view of the same state that has read nothing, for a scan that must not keep every record.
func (v *View) Fresh() *View { return NewView(v.at, v.state) }

// MoveTo returns a view of a later state, in which only the records with these keys differ.
// It takes over what v has read of the others, so v must not be used again.
func (v *View) MoveTo(at *wire.Checkpoint, state merkle.Reader, changed []string) *View {
	for _, key := range changed {
		delete(v.records, key)
	}
	return &View{at: at, state: state, records: v.records}
}

// Scratch returns a copy whose changes are thrown away.
func (v *View) Scratch() *View { return &View{at: v.at, records: map[string]*record{}, under: v} }

// A Viewer is a [View], or embeds one.
type Viewer interface{ view() *View }

func (v *View) view() *View { return v }

// At returns the checkpoint whose state this is.
func (v *View) At() *wire.Checkpoint { return v.at }

// Roster returns the members.
func (v *View) Roster() (_ *wire.Roster, err error) {
	defer Catch(&err)
	return Rosters.Must(v, Only), nil
}

// Directory returns the names of hospitals and challenges.
func (v *View) Directory() (_ *wire.Directory, err error) {
	defer Catch(&err)
	return Directories.Edit(v, Only), nil
}

// Agenda returns the ledger's unfinished business.
func (v *View) Agenda() (_ *wire.Agenda, err error) {
	defer Catch(&err)
	return Agendas.Edit(v, Only), nil
}

// Party returns the owner of a key.
func (v *View) Party(key []byte) (*wire.Party, error) {
	return Parties.Find(v, BytesID(key), "this key is unknown to the consortium")
}

// HospitalName returns the name of the hospital that has a key. It takes a revoked key too,
// since a seal may hold a report from before the revocation.
func (v *View) HospitalName(key []byte) (string, error) {
	party, err := v.Party(key)
	if err != nil && wire.ReasonOf(err) != wire.Reason_REASON_NOT_FOUND {
		return "", err
	}
	if party.GetRole() != wire.Role_ROLE_HOSPITAL {
		return "", wire.Refuse(wire.Reason_REASON_NOT_ALLOWED, "this key is not an admitted hospital's; send its card to the members")
	}
	return party.Name, nil
}

// Hospital returns an admitted hospital.
func (v *View) Hospital(name string) (*wire.Hospital, error) {
	return Hospitals.Find(v, name, "no hospital named %.60q has been admitted; ask the members, or if that is done, wait for them", name)
}

// Team returns the team that owns a key.
func (v *View) Team(key []byte) (_ *wire.Team, err error) {
	defer Catch(&err)
	party := Parties.Get(v, BytesID(key))
	if party.GetRole() != wire.Role_ROLE_TEAM {
		return nil, wire.Refuse(wire.Reason_REASON_NOT_FOUND, "unknown team; send your card to a challenge's organiser and ask to be invited")
	}
	return Teams.Must(v, party.Name), nil
}

// Challenge returns an admitted challenge.
func (v *View) Challenge(name string) (*wire.Challenge, error) {
	return Challenges.Find(v, name, "there is no challenge named %.60q; \"tallyboard challenge list\" shows them", name)
}

// Panel returns the hospitals enrolled under a panel's name.
func (v *View) Panel(name string) (*wire.Panel, error) {
	return Panels.Find(v, name, "there is no panel %.80q; check that its challenge has been admitted", name)
}

// Enrolment returns what a hospital committed to on a panel.
func (v *View) Enrolment(panel, hospital string) (*wire.Enrolment, error) {
	return Enrolments.Find(v, PairID(panel, hospital), "%.60s has not enrolled in %.80s", hospital, panel)
}

// Tally returns a tally by its number.
func (v *View) Tally(number uint64) (*wire.Tally, error) {
	return Tallies.Find(v, NumberID(number), "there is no tally %d", number)
}

// Submission returns the tally of a saved submission.
func (v *View) Submission(id []byte) (*wire.Tally, error) {
	number, err := Submissions.Find(v, BytesID(id), "no submission %.32x is saved; check the id, or send it again", id)
	if err != nil {
		return nil, err
	}
	return v.Tally(number.Tally)
}

// Progress returns the vouching on a tally. It is empty once the tally is published.
func (v *View) Progress(number uint64) (_ *wire.Progress, err error) {
	defer Catch(&err)
	return Progresses.Edit(v, NumberID(number)), nil
}

// Lie returns recorded misconduct. Lies are numbered from 1 to the directory's count.
func (v *View) Lie(number uint64) (*wire.Lie, error) {
	return Lies.Find(v, NumberID(number), "there is no lie %d on record", number)
}

// Find is Get, with a refusal in these words where there is no record.
func (t Table[T, P]) Find(v Viewer, id, notFound string, args ...any) (m P, err error) {
	defer Catch(&err)
	m = t.Get(v, id)
	if m == nil {
		return nil, wire.Refuse(wire.Reason_REASON_NOT_FOUND, notFound, args...)
	}
	return m, nil
}

// SpecOf returns the terms of a panel's challenge.
func (v *View) SpecOf(panel string) *wire.ChallengeSpec {
	return Challenges.Must(v, form.ChallengeOf(panel)).Spec
}

// Final returns a challenge's final. It has no tallies before the close.
func (v *View) Final(challenge string) (_ *wire.Final, err error) {
	defer Catch(&err)
	admitted, err := v.Challenge(challenge)
	if err != nil {
		return nil, err
	}
	if !form.HasFinal(admitted.Spec) {
		return nil, wire.Refuse(wire.Reason_REASON_NOT_FOUND, "%s has no final; its leaderboard is its result", challenge)
	}
	return Finals.Edit(v, challenge), nil
}

// FeatureCommitments returns those that a hospital enrolled on a panel.
func (v *View) FeatureCommitments(panel, hospital string) ([]byte, error) {
	found, err := Features.Find(v, PairID(panel, hospital), "the hospital has enrolled no feature commitments there")
	return found.GetPoints(), err
}

// Board returns the length and the end of the chain of a board.
func (v *View) Board(name string) (_ *wire.Board, err error) {
	defer Catch(&err)
	return Boards.Edit(v, name), nil
}

// EncodedRow returns a row of a board, counted from 0, as it was hashed.
func (v *View) EncodedRow(name string, n uint64) ([]byte, error) {
	return v.state.Get([]byte(Rows.prefix + PairID(name, NumberID(n))))
}
