package checker

import (
	"slices"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Three teams have scores, and the spare budget is for fewer than three. The team's last score left hospitals out, and is never scored again.
func TestATeamsBestMaySpendTheBudgetThatIsKeptBack(t *testing.T) {
	for name, c := range map[string]struct {
		scoresPerTeam uint32 // a twentieth of all the teams' is spare
		hasAWholeOne  bool
		onlyItProved  bool
		isDue         bool
	}{
		"its only score":                     {scoresPerTeam: 10, isDue: true},
		"with nothing to spare":              {scoresPerTeam: 6},
		"beside one over everyone":           {scoresPerTeam: 10, hasAWholeOne: true},
		"beside one that is not proved":      {scoresPerTeam: 10, hasAWholeOne: true, onlyItProved: true, isDue: true},
		"with a score to spare for everyone": {scoresPerTeam: 30, hasAWholeOne: true, isDue: true},
	} {
		s := newScene()
		s.panel.Spec.Noise = &wire.Noise{Budget: 1e9, Teams: 3, ScoresPerTeam: c.scoresPerTeam}
		s.score(1, 2, 3, everyone).Team = "second"
		s.score(1, 2, 3, everyone).Team = "third"
		if c.hasAWholeOne {
			s.score(1, 2, 3, everyone)
		}
		if c.onlyItProved {
			s.proof = new(wire.ProofDue)
		}
		s.narrow()
		s.Ledger.Top = s.checkpoint(sceneLength)
		if isBroken := slices.ContainsFunc(s.Check(), func(f Finding) bool { return f.Promise == RescoredSoon }); isBroken != c.isDue {
			t.Errorf("%s: promise 114 is found broken: %v", name, isBroken)
		}
	}
}
