package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAStatusNamesTheHospitalsThatHoldAScore(t *testing.T) {
	s := newStage(6, nil)
	say := func(retired ...string) {
		working := &wire.Working{SeenHeight: s.At.Height, Memo: make([]byte, ledger.MemoBytes), Retired: retired}
		s.Accept(s.Entry("h5", &wire.Entry{Step: &wire.Entry_Working{Working: working}}))
	}
	say("sepsis")
	number := s.saveWithout(6, 5)
	s.wait(15*time.Second, nil)
	if held := s.status(number).Held; !strings.Contains(held, "operators of h5; this challenge is retired at h5") {
		t.Error(held)
	}
	say()
	if held := s.status(number).Held; !strings.HasSuffix(held, "operators of h5") {
		t.Error(held)
	}
}

// The team that is refused keeps no place, and those that have room try to take it again as they free it.
func TestAFewTeamsJobsKeepNoOtherTeamOut(t *testing.T) {
	c, holders := lt.New(4), strings.Fields("ada bob cyd dan eve fay gus hal ida jon kim lee max ned")
	c.LaunchTraining(c.Spec("sepsis"), 60, &wire.Policy{AnyTeam: true, Budget: 40 * roundCost}, append(holders, "zoe")...)
	large := func(title string) *wire.JobSpec {
		job := titled(title, 1)
		job.Architecture, job.Hidden = wire.Architecture_ARCHITECTURE_NETWORK, 666
		return job
	}
	running := map[string][]byte{}
	for _, team := range holders {
		running[team] = c.Start(team, large("first"))
	}
	var refusal error
	for _, team := range holders {
		refusal = c.Block(c.Train("zoe", large("first"))).Verdicts[0]
		if refusal == nil {
			return
		}
		if !strings.Contains(refusal.Error(), "room in the members' memory") {
			t.Fatal(refusal)
		}
		if err := c.Block(c.Stop(team, running[team]), c.Train(team, large("second"))).Verdicts[0]; err != nil {
			t.Fatal(err)
		}
	}
	t.Error("the other teams have begun second jobs since zoe asked, and zoe's first is still refused:", refusal)
}
