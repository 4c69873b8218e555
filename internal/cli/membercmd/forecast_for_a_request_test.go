package membercmd

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/eval/challenge"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/inbox"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// K7.
func TestAnOperatorIsToldTheSameErrorOfARequestAsOfItsFile(t *testing.T) {
	const terms = "name = 'sepsis'\norganiser_key = '3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29'\nexpected_records = 200\n" +
		"features = ['x']\nlabel = 'died'\nclasses = ['no', 'yes']\nnoise = { epsilon = 8, teams = 10, scores_per_team = 20 }\n"
	path := filepath.Join(t.TempDir(), "sepsis.toml")
	lt.Must(0, os.WriteFile(path, []byte(terms), 0o600))
	c, proposed := lt.New(4), lt.Must(challenge.ReadProposed(path))
	organiser, code := c.Key("organiser"), c.Key("code").Public()
	proposed.Spec.Organiser = organiser.Public()
	for expected, want := range map[uint64]string{0: "It does not say how many records it expects", 200: "On 200 records"} {
		asked, said := proposed.Request(), new(strings.Builder)
		asked.Code, asked.ExpectedRecords = code, min(asked.ExpectedRecords, expected)
		request := lt.Must(inbox.Check(c.Trust.ID, c.Trust.Latest(), &wire.AskRequest{
			Grant:   c.Member(0).Sign(c.Trust.ID, &wire.Grant{Code: code, ExpiresMs: c.At.TimeMs}),
			Request: organiser.Sign(c.Trust.ID, asked),
		}))
		lt.Must((&app{&cli.App{Stderr: said}}).approvalOf(request))
		if !strings.Contains(said.String(), want) {
			t.Errorf("of a request that expects %d records it says: %s", expected, said)
		}
	}
}
