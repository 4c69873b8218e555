package membercmd

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/cli"
	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/inbox"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestAnOperatorIsToldTheSameErrorOfARequestAsOfItsFile(t *testing.T) {
	if bugtest.StillOpen(t, "K7") {
		return
	}
	const terms = "name = 'sepsis'\norganiser_key = '3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29'\nexpected_records = 200\n" +
		"features = ['x']\nlabel = 'died'\nclasses = ['no', 'yes']\nnoise = { epsilon = 8, teams = 10, scores_per_team = 20 }\n"
	const want = "On 200 records"
	path, said := filepath.Join(t.TempDir(), "sepsis.toml"), new(strings.Builder)
	if err := os.WriteFile(path, []byte(terms), 0o600); err != nil {
		bugtest.SetUpFailed(t, err)
	}
	a := &app{&cli.App{Stderr: said}}
	ofFile, err := a.readChallenge(path)
	if err != nil || !strings.Contains(said.String(), want) {
		bugtest.SetUpFailed(t, []any{err, said})
	}
	said.Reset()
	c := lt.New(4)
	spec, organiser, code := ofFile.motion.GetAdmitChallenge(), c.Key("organiser"), c.Key("code").Public()
	spec.Organiser = organiser.Public()
	request, err := inbox.Check(c.Trust.ID, c.Trust.Latest(), &wire.AskRequest{
		Grant:   c.Member(0).Sign(c.Trust.ID, &wire.Grant{Code: code, ExpiresMs: c.At.TimeMs}),
		Request: organiser.Sign(c.Trust.ID, &wire.JoinRequest{Code: code, Admit: &wire.JoinRequest_Challenge{Challenge: spec}}),
	})
	if err == nil {
		_, err = a.approvalOf(request)
	}
	if err != nil {
		bugtest.SetUpFailed(t, err)
	}
	if !strings.Contains(said.String(), want) {
		t.Errorf("of a request that expects 200 records it says: %s", said)
	}
}
