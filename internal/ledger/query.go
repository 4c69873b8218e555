package ledger

import "github.com/tallyboard/tallyboard/internal/protocol/wire"

// Answer reads every record that answers a query. A member runs it over a merkle.Recorder and
// proves what it read; the client can then call, on the state proof, the methods named here:
//
//	consortium  Roster, Reconfiguration, Directory, Agenda, and Key for the roster's epoch
//	challenge   Challenge, Suspension, Key, Board, SettledCohort, and Panel and Account for its test panel; if it has a final, also Final, with its Panel, Account and Board
//	sample_part SamplePart
//	hospital    Hospital, and for each duty Enrolment, Consent, Challenge and Key
//	team        Team, Party
//	team_name   TeamNamed
//	code        Code
//	allowance   Allowance
//	submission  Submission, Status
//	tally       Tally, Status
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
	defer catch(&err)
	var t *wire.Tally
	switch about := query.GetAbout().(type) {
	case *wire.Query_Consortium:
		directories.get(v, only)
		agendas.get(v, only)
		reconfigurations.get(v, only)
		restores.get(v, only)
		keys.get(v, numberID(rosters.must(v, only).KeyEpoch))
	case *wire.Query_Challenge:
		err = v.readChallenge(about.Challenge)
	case *wire.Query_SamplePart:
		_, err = v.SamplePart(about.SamplePart.GetChallenge(), about.SamplePart.GetIndex())
	case *wire.Query_Hospital:
		for _, duty := range hospitals.get(v, about.Hospital).GetDuties() {
			v.readKey(ChallengeOf(duty.Panel))
			enrolments.get(v, pairID(duty.Panel, about.Hospital))
			consents.get(v, pairID(duty.Panel, about.Hospital))
		}
	case *wire.Query_Team:
		_, err = v.Team(about.Team)
	case *wire.Query_Teams:
		for _, key := range about.Teams.GetKeys()[:min(len(about.Teams.GetKeys()), MaxInvited)] {
			_, absent := v.Team(key)
			_ = rethrow(absent) // the reader sees for itself which are absent
		}
	case *wire.Query_Code:
		_, _, err = v.Code(about.Code)
	case *wire.Query_TeamName:
		teams.get(v, about.TeamName)
	case *wire.Query_Allowance:
		err = v.readAllowance(about.Allowance.GetTeam(), about.Allowance.GetChallenge())
	case *wire.Query_Submission:
		t, err = v.Submission(about.Submission)
	case *wire.Query_Tally:
		t, err = v.Tally(about.Tally)
	case *wire.Query_Job:
		_, err = v.JobStatus(about.Job)
	case *wire.Query_Motion:
		ballots.get(v, bytesID(about.Motion))
		rosters.get(v, only)
	case *wire.Query_Lie:
		lies.get(v, numberID(about.Lie))
	case *wire.Query_Sequence:
		v.nextSequence(about.Sequence.GetKey(), about.Sequence.GetSubject())
		_, err = v.Team(about.Sequence.GetKey())
	default:
		err = wire.Refuse(wire.Reason_REASON_MALFORMED, "this query is empty")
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
	v.readPanel(TestPanel(name))
	boards.get(v, name)
	v.settledCohort(TestPanel(name))
	accounts.get(v, TestPanel(name))
	if PhaseOf(challenge) == Open && panels.must(v, TestPanel(name)).SharedHistory != "" { // for [View.Suspension]
		v.cohortsOn(TestPanel(name))
	}
	if HasFinal(challenge.Spec) {
		v.readPanel(FinalPanel(name))
		boards.get(v, FinalPanel(name))
		accounts.get(v, FinalPanel(name))
		finals.get(v, name)
	}
	if !challenge.Open && !challenge.Closed && challenge.Spec.SameRecordsAs != "" { // for [View.Foresee]
		v.cohortsOn(TestPanel(name))
		if HasFinal(challenge.Spec) {
			v.cohortsOn(FinalPanel(name))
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
	v.readKey(panels.must(v, name).Challenge)
}

func (v *View) readKey(challenge string) {
	keys.get(v, numberID(challenges.must(v, challenge).KeyEpoch))
}
