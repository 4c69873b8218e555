package ledger

import (
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/ledger/state"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Answer reads every record that answers a query. A member runs it over a merkletree.Recorder and
// proves what it read; the client can then call, on the state proof, the methods named here:
//
//	consortium  Roster, Reconfiguration, Directory, Agenda, and Key for the roster's epoch
//	challenge   Challenge, Suspension, Key, Board, EpochsOf, and Panel and Account for its test panel; if it has a final, also Final and CentredRound, with its Panel, Account and Board
//	sample_part SamplePart
//	hospital    Hospital, and for each duty Enrolment, Consent, Challenge and Key
//	team        Team, Party
//	team_name   TeamNamed
//	code        Code
//	allowance   Allowance
//	submission  Submission, Status
//	tally       Tally, Status, and for a step its Final, and Tally for each finalist
//	job         Job, JobStatus
//	motion      Ballot, Roster
//	lie         Lie
//	sequence    NextSequence, Team
//
// That something does not exist is an answer too, and no error.
func (v *View) Answer(query *wire.Query) error {
	err := v.answer(query)
	if wire.ReasonOf(err) == wire.Reason_REASON_NOT_FOUND {
		return nil
	}
	return err
}

func (v *View) answer(query *wire.Query) (err error) {
	defer state.Catch(&err)
	var t *wire.Tally
	switch about := query.GetAbout().(type) {
	case *wire.Query_Consortium:
		state.Directories.Get(v, state.Only)
		state.Agendas.Get(v, state.Only)
		state.Reconfigurations.Get(v, state.Only)
		state.Restores.Get(v, state.Only)
		state.Keys.Get(v, state.NumberID(state.Rosters.Must(v, state.Only).KeyEpoch))
	case *wire.Query_Challenge:
		err = v.readChallenge(about.Challenge)
	case *wire.Query_Base:
		state.EpochBases.Get(v, state.PairID(form.TestPanel(about.Base.GetChallenge()), state.NumberID(about.Base.GetEpoch())))
	case *wire.Query_SamplePart:
		_, err = v.SamplePart(about.SamplePart.GetChallenge(), about.SamplePart.GetIndex())
	case *wire.Query_Hospital:
		for _, duty := range state.Hospitals.Get(v, about.Hospital).GetDuties() {
			v.readKey(form.ChallengeOf(duty.Panel))
			state.Enrolments.Get(v, state.PairID(duty.Panel, about.Hospital))
			state.Consents.Get(v, state.PairID(duty.Panel, about.Hospital))
		}
	case *wire.Query_Team:
		_, err = v.Team(about.Team)
	case *wire.Query_Teams:
		for _, key := range about.Teams.GetKeys()[:min(len(about.Teams.GetKeys()), MaxInvited)] {
			_, absent := v.Team(key)
			_ = state.Rethrow(absent) // the reader sees for itself which are absent
		}
	case *wire.Query_Code:
		_, _, err = v.Code(about.Code)
	case *wire.Query_TeamName:
		state.Teams.Get(v, about.TeamName)
	case *wire.Query_Allowance:
		err = v.readAllowance(about.Allowance.GetTeam(), about.Allowance.GetChallenge())
	case *wire.Query_Submission:
		t, err = v.Submission(about.Submission)
	case *wire.Query_Alike:
		t, err = v.LatestAlike(about.Alike.GetTeam(), about.Alike.GetLikeness())
	case *wire.Query_Tally:
		t, err = v.Tally(about.Tally)
	case *wire.Query_Job:
		_, err = v.JobStatus(about.Job)
	case *wire.Query_Motion:
		state.Ballots.Get(v, state.BytesID(about.Motion))
		state.Rosters.Get(v, state.Only)
	case *wire.Query_Lie:
		state.Lies.Get(v, state.NumberID(about.Lie))
	case *wire.Query_Sequence:
		v.nextSequence(about.Sequence.GetKey(), about.Sequence.GetSubject())
		_, err = v.Team(about.Sequence.GetKey())
	default:
		err = wire.Refuse(wire.Reason_REASON_MALFORMED, "this query is empty")
	}
	if t.GetStep() != nil {
		v.unsealed(v.finalOn(t.Panel)) // which reads every finalist
	}
	if t != nil {
		_, err = v.Status(t)
	}
	return err
}

func (v *View) readChallenge(name string) error {
	challenge, err := v.Challenge(name)
	if err != nil {
		return err
	}
	v.readPanel(form.TestPanel(name))
	state.Boards.Get(v, name)
	state.Epochs.Get(v, form.TestPanel(name))
	state.Accounts.Get(v, form.TestPanel(name))
	if _, err := v.Suspension(name); err != nil {
		return err
	}
	if form.HasFinal(challenge.Spec) {
		v.readPanel(form.PanelOfFinal(challenge.Spec))
		state.Boards.Get(v, form.FinalPanel(name))
		state.Accounts.Get(v, form.PanelOfFinal(challenge.Spec))
		state.Finals.Get(v, name)
		v.centredRound(name)
	}
	if !challenge.Open && !challenge.Closed && challenge.Spec.SameRecordsAs != "" { // for [View.Foresee]
		v.cohortsOn(form.TestPanel(name))
		if form.HasFinal(challenge.Spec) {
			v.cohortsOn(form.PanelOfFinal(challenge.Spec))
		}
	}
	return nil
}

// readAllowance takes a day on which the team has used no quota, since that reads the most.
func (v *View) readAllowance(team, challenge string) error {
	_, err := v.Allowance(team, challenge, 0)
	return err
}

func (v *View) readPanel(name string) {
	v.readKey(state.Panels.Must(v, name).Challenge)
}

func (v *View) readKey(challenge string) {
	state.Keys.Get(v, state.NumberID(state.Challenges.Must(v, challenge).KeyEpoch))
}
