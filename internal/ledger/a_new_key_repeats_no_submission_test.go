package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// S213: the same model with the same bins counts once for a team, whichever of its keys sends it.
func TestATeamsNewKeyPaysForNoModelTwice(t *testing.T) {
	s := newStage(10, nil)
	saved, setAside := s.Save("ada", "sepsis", "saved"), s.Save("ada", "sepsis", "set aside")
	s.Pass(lt.SetAsideMotion(s.Tally(setAside).Id, wire.Grounds_GROUNDS_REQUESTED))
	s.Pass(lt.RevocationMotion(s.Key("ada").Public(), s.Key("second").Public()))
	s.Pass(lt.RevocationMotion(s.Key("second").Public(), s.Key("third").Public()))

	again := s.Submission("third", "sepsis", "saved", ledger.Day(s.At.TimeMs))
	_, err := s.View().CheckSubmission(again)
	if wire.ReasonOf(err) != wire.Reason_REASON_CONFLICT || !strings.Contains(err.Error(), fmt.Sprint("submission ", saved)) {
		t.Errorf("the same model gets %v", err)
	}
	s.Block(s.Vouches(s.Everyone(), &wire.Vouch{Offers: []*wire.OfferRef{{Submission: again}}, ClockMs: s.At.TimeMs})...)
	if used := lt.Must(s.View().TeamNamed("ada")).Used; used != 2 {
		t.Fatalf("two models have taken %d of the quota", used)
	}

	// A thief's copy that was set aside has no score, and bars nothing. Nor does another team's.
	s.Save("third", "sepsis", "set aside")
	s.Save("bob", "sepsis", "saved")
}

// S215, against promise 114. The hospital comes back while the team has no key.
func TestATeamThatIsBackUnderANewKeyHasItsScoresMadeAgain(t *testing.T) {
	s := newSplitStage("sepsis", "stroke")
	numbers := slices.Concat(s.seal(10), s.seal(10))
	s.Accept(renouncing(s.Consortium, "ada"))
	for _, number := range numbers {
		s.PretendToPublish(number)
	}
	s.comeBack(10)
	s.settle()
	for _, number := range numbers {
		if status := s.status(number); status.RescoredAs != 0 || status.Standing == ledger.AgainDue {
			t.Fatalf("submission %d of a revoked team is scored again", number)
		}
	}

	s.Pass(lt.RevocationMotion(s.Key("ada").Public(), s.Key("second").Public()))
	s.settle()
	for _, number := range numbers {
		if cohort := s.rankedCohort(number); len(cohort) != 20 {
			t.Errorf("submission %d is ranked over %v", number, cohort)
		}
	}

	before := lt.Must(s.View().Agenda()).Tallies
	s.Pass(lt.RevocationMotion(s.Key("second").Public(), s.Key("third").Public()))
	s.settle()
	if now := lt.Must(s.View().Agenda()).Tallies; now != before {
		t.Errorf("a further key began %d tallies", now-before)
	}
}
