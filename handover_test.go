package tallyboard

import (
	"context"
	"errors"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
)

// The first run is killed after a call, and so never closes its team.
func TestTheNextRunTakesNoWordFromMembersWhoHaveHandedOver(t *testing.T) {
	c, path := lt.New(4), filepath.Join(t.TempDir(), "trust.json")
	must(0, identityfile.WriteTrust(c.Trust, path))
	old := c.Clone()
	c.Change(c.Replacement(3, 4))
	for old.At.Height <= c.At.Height {
		old.Block()
	}
	first := must(NewTeam(must(ReadTrust(path)), "teams/team-1.key"))
	defer first.Close()
	must(0, first.client.Verifier().Certificate(c.Certify(c.At)))
	ended, end := context.WithCancel(t.Context())
	end()
	if _, err := first.Submit(ended, Entry{Challenge: "sepsis"}); err == nil {
		t.Fatal("a call with no time succeeded")
	}

	next := must(NewTeam(must(ReadTrust(path)), "teams/team-1.key"))
	defer next.Close()
	if _, _, err := next.client.Verifier().Fresh(old.StateProof(func(*ledger.View) {})); !errors.Is(err, checkpoint.ErrHandedOver) {
		t.Errorf("the old members' word got %v", err)
	}
}
