package ledger_test

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
)

// playLines runs commands of the scenario language, and returns all that they print.
func playLines(s *scenario, commands ...string) string {
	s.out.Reset()
	for _, command := range commands {
		s.out.WriteString("> " + command + "\n")
		s.run(command)
	}
	return s.out.String()
}

// A score that left hospitals out is scored again once they are back, unless the budget has none to spare.
// Here it has none when they return, and plenty a little later, since a full cohort costs less than its share.
func TestAScoreIsScoredAgainOnceTheBudgetHasSomeToSpare(t *testing.T) {
	if bugtest.StillOpen(t, "S4") {
		return
	}
	s := new(scenario)
	played := playLines(s, "members 4", "launch sepsis 20 noise=2x10",
		"offer 0-2 ada sepsis 1", "report 0-2 1 0-11", "wait 12s", "decrypted 0-2 1 1,2,3,4 coin=a",
		"working 12-19",
		"offer 0-2 ada sepsis 2-10", "report 0-2 2-10 0-19",
		"wait 2s working=0-19", "account sepsis/test")
	// 7.7 of 21 shares are spent, and bob may still ask for 10. That leaves 3 to spare.
	if !strings.Contains(played, "again") {
		t.Fatalf("tally 1 was never scored again:\n%s", played)
	}
}

// Each team has a fixed number of scores. An outage during another team's submissions must not take any of them.
func TestAnOutageCostsNoTeamItsScores(t *testing.T) {
	if bugtest.StillOpen(t, "S1") {
		return
	}
	s := new(scenario)
	before := playLines(s, "members 4", "launch sepsis 20 noise=2x10",
		"offer 0-2 ada sepsis 1-10", "report 0-2 1-10 0-11", "wait 12s", "working 12-19",
		"offer 0-2 bob sepsis 1-8")
	after := playLines(s, "check bob sepsis 9", "offer 0-2 bob sepsis 9", "check bob sepsis 10")
	if strings.Contains(after, "BUDGET") {
		t.Fatalf("bob is refused before it has had its 10 scores:\n%s%s", before, after)
	}
}
