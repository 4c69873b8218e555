package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func tryAdding(c *lt.Consortium, members int, exposed ...string) error {
	change := c.Addition(members)
	change.Exposed = exposed
	return ledger.Try(c.Store, c.At, c.Approve(0, lt.ChangeMotion(change)))
}

// P480.
func TestNoLiarsOfALargerRosterCanUseAnOpenChallengesKey(t *testing.T) {
	c := openAmongFour().Clone()
	if err := tryAdding(c, 6); err == nil || !strings.Contains(err.Error(), "over 9 members") || !strings.Contains(err.Error(), "--expose sepsis") {
		t.Errorf("from four to ten: %v", err)
	}
	if tryAdding(c, 6, "stroke") == nil || tryAdding(c, 6, "sepsis", "stroke") == nil || tryAdding(c, 5, "sepsis") == nil {
		t.Error("a change may name what it does not expose")
	}
	if err := tryAdding(c, 6, "sepsis"); err != nil {
		t.Errorf("with the challenge named: %v", err)
	}
	c.Change(c.Addition(5))
	if least := lt.Must(c.View().LeastThreshold(lt.Must(c.View().Challenge("sepsis")).KeyEpoch)); least <= c.Faulty() || tryAdding(c, 1) == nil {
		t.Errorf("%d founders can decrypt a new report, and %d members may lie, or a tenth can join", least, c.Faulty())
	}
}

func TestGrowthWaitsForTheLastScoreOfAClosedChallenge(t *testing.T) {
	s := &stage{Consortium: lt.New(4)}
	spec := s.Spec("sepsis")
	closesInAnHour(spec)
	s.Launch(spec, equalSets(5, 100), "ada")
	s.save("ada")
	s.close()
	if tryAdding(s.Consortium, 6) == nil {
		t.Error("ten members can take over a tally that is collecting")
	}
	s.serve(nil, firstSeats(5)...)
	if tryAdding(s.Consortium, 6) == nil || tryAdding(s.Consortium, 6, "sepsis") != nil {
		t.Error("its stored reports must be named")
	}
}

// P480. Each walk takes whatever changes the rules accept by default, and overrules some. The test keeps its own list of thresholds.
func TestNoChangeThatIsAcceptedByDefaultPutsAThresholdWithinF(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	type step struct {
		size      int
		overruled bool
	}
	for _, walk := range [][]step{{{size: 4}, {size: 7}, {size: 10}}, {{size: 10}, {4, true}}, {{size: 7}, {4, true}, {size: 10}}, {{size: 7}, {size: 4}, {size: 10}}} {
		for _, hasReports := range []bool{true, false} {
			s := &stage{Consortium: lt.New(walk[0].size)}
			if spec := s.Spec("sepsis"); hasReports {
				closesInAnHour(spec)
				s.Launch(spec, equalSets(5, 10), "ada")
				s.Pretend("ada", "sepsis", "model")
				s.close()
			}
			least := len(s.Quorum())
			for _, next := range walk[1:] {
				change := s.Removal(s.Everyone()[min(next.size, len(s.Everyone())):]...)
				if more := next.size - len(s.Everyone()); more > 0 {
					change = s.Addition(more)
				}
				switch approvals := lt.Each(s.Quorum(), func(m uint32) []byte { return s.Approve(m, lt.ChangeMotion(change)) }); {
				case ledger.Try(s.Store, s.At, approvals[0]) != nil:
					continue
				case next.overruled:
					s.Accept(approvals...)
					s.Change(&wire.Change{Roster: change.Roster, Threshold: s.Roster().Threshold})
				default:
					s.Change(change)
				}
				if hasReports || !next.overruled {
					least = min(least, int(change.Threshold))
				}
				if least <= s.Faulty() {
					t.Errorf("%v, with reports: %t; %d members could decrypt or sign, and %d may lie", walk, hasReports, least, s.Faulty())
				}
			}
		}
	}
}

func TestNoChallengeOpensOnAKeyThatARemovalHasUndercut(t *testing.T) {
	c := lt.New(10)
	c.Pass(lt.ChallengeMotion(c.Spec("sepsis")))
	for _, change := range []*wire.Change{c.Removal(4, 5, 6, 7, 8, 9), {Threshold: 7}} {
		c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, lt.ChangeMotion(change)) })...)
		if err := c.Block(c.Open("sepsis")).Verdicts[0]; wire.ReasonOf(err) != wire.Reason_REASON_NOT_OPEN {
			t.Errorf("while the change to a threshold of %d is under way: %v", change.Threshold, err)
		}
	}
}

func TestNoChallengeOpensOnAKeyThatIsBeingOutgrown(t *testing.T) {
	c := lt.New(4)
	timed := c.Spec("stroke")
	timed.OpensMs = c.At.TimeMs + time.Hour.Milliseconds()
	c.Pass(lt.ChallengeMotion(c.Spec("sepsis")))
	c.Pass(lt.ChallengeMotion(timed))
	c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, lt.ChangeMotion(c.Exposing(c.Addition(6)))) })...)
	err := c.BlockAt(timed.OpensMs, c.NextProposer(), c.Open("sepsis")).Verdicts[0]
	if wire.ReasonOf(err) != wire.Reason_REASON_NOT_OPEN || lt.Must(c.View().Challenge("stroke")).Open {
		t.Errorf("a challenge has opened on the founders' key: %v", err)
	}
}

// P802. A round that is being decrypted is not collecting, and its result begins the next.
func TestGrowthWaitsForAJobBetweenItsRounds(t *testing.T) {
	c := lt.New(4)
	spec := c.Spec("sepsis")
	spec.ClosesMs = c.At.TimeMs + time.Hour.Milliseconds()
	c.LaunchTraining(spec, 10, tenRounds(), "ada")
	id := c.Start("ada", titled("", 5))
	c.Collect(c.LatestRound(id))
	c.BlockAt(spec.ClosesMs, c.NextProposer())
	if c.Job(id).Ended != nil || !lt.Must(c.View().Challenge("sepsis")).Closed {
		t.Fatal("the job must outlast the close")
	}
	if tryAdding(c, 6) == nil {
		c.Change(c.Addition(6))
		c.Publish(c.LatestRound(id))
		c.PlayRounds(id, 2)
		t.Errorf("ten members have run %d rounds on the founders' key", c.Job(id).Finished)
	}
}

// P960. A closed challenge with nothing queued passes for ended. But if a hospital that was gone returns, its scores are made again.
func TestNoSecondScoreIsReportedUnderAKeyThatWasOutgrownAfterTheClose(t *testing.T) {
	s := newStage(10, closesInAnHour)
	first := s.saveWithout(10, 9)
	s.wait(time.Minute, s.sealed(first))
	s.serve(nil, firstSeats(9)...)
	s.Rest((6 * time.Minute).Milliseconds())
	s.close()
	s.wait(10*time.Second, nil)
	s.Change(s.Exposing(s.Addition(6)))
	s.Accept(s.signOfLife(9, 0))
	s.report(first, 9)
	s.wait(10*time.Second, nil, 9)
	if again := s.status(first).RescoredAs; again != 0 {
		t.Errorf("hospitals owe reports on tally %d, under a key that the %d who may lie can use", again, s.Faulty())
	}
}
