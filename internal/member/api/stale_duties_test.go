package api

import (
	"testing"

	"connectrpc.com/connect"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// follow asks for a hospital's duties on a new stream, and returns a function that gives each assignment, or why there are no more.
func (r rig) follow(hospital string, follow *wire.Follow) func() (*wire.Assignment, error) {
	stream := lt.Must(r.dial(r.Key(hospital)).Open(r.t.Context(), link.RequestsStream))
	err := stream.Send(&wire.Request{Is: &wire.Request_Follow{Follow: follow}})
	return func() (*wire.Assignment, error) {
		answers := new(wire.Answers)
		for err == nil && len(answers.Answers) == 0 {
			err = stream.Receive(answers)
		}
		if err != nil {
			return nil, err
		}
		return answers.Answers[0].Assignment, link.ErrorOf(answers.Answers[0].Failure)
	}
}

// The rig's peers speak only at each block, so between blocks this member is cut off.
func TestAMemberThatIsCutOffSendsItsHospitalsOn(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for the member to miss its peers")
	}
	next, states := newRig(t).follow(lt.HospitalName(0), new(wire.Follow)), 0
	_, err := next()
	for ; err == nil && states < 6; states++ { // which take half a minute
		_, err = next()
	}
	if states == 0 || connect.CodeOf(err) != connect.CodeUnavailable {
		t.Errorf("after %d states, the feed ended with: %v", states, err)
	}
}

func TestAHospitalThatHasSeenAnotherHistoryGetsNoDuties(t *testing.T) {
	_, err := newRig(t).follow(lt.HospitalName(0), &wire.Follow{Seen: &wire.Seen{Height: 1, History: wire.Hash(nil)}})()
	if link.Refusal(err).GetReason() != wire.Reason_REASON_FORK {
		t.Errorf("it got: %v", err)
	}
}
