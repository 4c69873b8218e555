package local

import (
	"os"
	"path/filepath"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// F341, F510
func TestZerosThatEarlierVersionsWroteAreTakenOut(t *testing.T) {
	c := &Consortium{Dir: t.TempDir()}
	path := filepath.Join(c.Dir, challengesFolder, "mortality.toml")
	lt.Must(0, os.Mkdir(filepath.Dir(path), 0o700))
	for written, want := range map[string]string{
		"delta = 0, teams = 2, scores_per_team = 0":                  "teams = 2",
		"delta = 0, teams = 2, scores_per_team = 0, withdrawals = 3": "teams = 2, withdrawals = 3",
		"delta = 0, teams = 2, scores_per_team = 10":                 "teams = 2, scores_per_team = 10",
		"delta = 0.0001, teams = 2, scores_per_team = 0":             "delta = 0.0001, teams = 2",
	} {
		lt.Must(0, os.WriteFile(path, []byte("noise = { epsilon = 4, "+written+" }\n"), 0o600))
		lt.Must(0, c.migrateChallenges())
		if got := string(lt.Must(os.ReadFile(path))); got != "noise = { epsilon = 4, "+want+" }\n" {
			t.Errorf("%s becomes %s", written, got)
		}
	}
}
