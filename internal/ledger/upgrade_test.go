package ledger_test

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestSavedWorkIsScoredOnEveryWayToVersion3(t *testing.T) {
	for _, way := range [][]uint32{{1, 3}, {1, 2, 3}, {2, 3}} {
		c := lt.NewUnder(way[0], 4)
		c.Launch(c.Spec("sepsis"), equalSets(5, 100), "ada")
		saved := c.Save("ada", "sepsis", "first")
		for i, rules := range way[1:] {
			c.SwitchRules(rules)
			c.Collect(saved)
			c.Publish(saved)
			model := strings.Repeat("next", i+1)
			if _, err := c.View().CheckSubmission(c.Submission("ada", "sepsis", model, ledger.Day(c.At.TimeMs))); err != nil || c.At.Rules != rules {
				t.Fatalf("on the way %v, the rules are at version %d and a submission gets %v", way, c.At.Rules, err)
			}
			saved = c.Save("ada", "sepsis", model)
		}
	}
}

func TestVersion2KeepsItsFieldsWithHighNumbers(t *testing.T) {
	c := lt.NewUnder(2, 4)
	for field, set := range map[string]func(*wire.ChallengeSpec){
		"inputs":  func(spec *wire.ChallengeSpec) { spec.Inputs = []*wire.Input{{}} },
		"encoder": func(spec *wire.ChallengeSpec) { spec.Encoder = new(wire.Encoder) },
		"mask":    func(spec *wire.ChallengeSpec) { spec.Targets = []*wire.Target{{Mask: new(wire.Mask)}} },
	} {
		spec := c.Spec("sepsis")
		set(spec)
		if err := c.Block(c.Approve(0, lt.ChallengeMotion(spec))).Verdicts[0]; err != nil && strings.Contains(err.Error(), "newer rules") {
			t.Errorf("%s: %v", field, err)
		}
	}
}

func TestAFinalAfterTheSwitchHasTheNewFigures(t *testing.T) {
	s := &stage{Consortium: lt.NewUnder(2, 4)}
	spec := s.Spec("sepsis")
	closesInAnHour(spec)
	spec.FinalPatienceMs = spec.StallMs
	s.Launch(spec, equalSets(5, 100), "ada")
	first := s.save("ada")
	s.SwitchRules(3)
	s.close()
	if before, after := s.Tally(first).Figures, s.Tally(first+1).Figures; before != 2 || after != 3 {
		t.Errorf("the submission has figures of version %d, and its finalist %d", before, after)
	}
}
