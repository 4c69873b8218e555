package membercmd

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/cli"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
)

// W1201.
func TestAnOperatorIsToldTheErrorOnTheRecordsThatAChallengeExpects(t *testing.T) {
	const terms = "name = 'sepsis'\norganiser_key = '3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29'\n" +
		"features = ['x']\nlabel = 'died'\nclasses = ['no', 'yes']\nnoise = { epsilon = 8, teams = 10, scores_per_team = 20 }\n"
	for line, want := range map[string]string{
		"":                         "On 100000 records with a prevalence of 0.1, that is an error of",
		"# nor is one assumed":     "It does not say how many records it expects",
		"expected_records = 20000": "On 20000 records with a prevalence of 0.1, that is an error of",
		"expected_records = 200":   "On 200 records with a prevalence of 0.1, that swamps",
	} {
		path, said := filepath.Join(t.TempDir(), "sepsis.toml"), new(strings.Builder)
		lt.Must(0, os.WriteFile(path, []byte(terms+line), 0o600))
		lt.Must((&app{&cli.App{Stderr: said}}).readChallenge(path))
		if !strings.Contains(said.String(), want) {
			t.Errorf("with %q it says: %s", line, said)
		}
	}
}
