package enrolment

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset"
	"github.com/tallyboard/tallyboard/internal/hospital/recordset/recordsettest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestOnlyAnOperatorsOwnWordLiftsAnApproval(t *testing.T) {
	const lifted = "any team"
	for name, c := range map[string]struct {
		lines string
		want  []string
	}{
		"silence":    {"", []string{"owls"}},
		"false":      {"require_approval = false", []string{lifted}},
		"a new team": {"require_approval = true\napproved_teams = ['larks']", []string{"larks"}},
	} {
		path := filepath.Join(t.TempDir(), "hospital.toml")
		lt.Must(0, os.WriteFile(path, []byte("name = 'h0'\nkey = 'k'\ntrust = 't'\ndata = 'd'\n[[challenge]]\nname = 'sepsis'\nrecords = 'r'\n"+c.lines), 0o600))
		st := &standing{
			Listing: lt.Must(settings.Listings(lt.Must(settings.ReadConfig(path)).Joined()))[0],
			consent: &wire.Consent{Policy: &wire.Policy{RequiresApproval: true, Teams: []string{"owls"}}},
		}
		policy := st.policyToPost()
		got := policy.GetTeams()
		if !policy.GetRequiresApproval() {
			got = []string{lifted}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s lets in %q, and not %q", name, got, c.want)
		}
	}
}

func TestRecordsThatAreListedWithoutReportingServeNoOtherChallenge(t *testing.T) {
	for want, set := range map[string]*recordset.Set{
		errUnenrolled.Error(): recordsettest.Of(t, "second", "3,well", "4,ill"),
		"report = false":      recordsettest.Of(t, "second", "3,well", "2,ill"),
	} {
		// The new history has forgotten that the first was ever enrolled.
		old := &standing{Listing: settings.Listing{Path: "old.csv", Retired: true}, set: recordsettest.Of(t, "first", "1,well", "2,ill"), problem: errRetired}
		next := &standing{Listing: settings.Listing{Path: "new.csv"}, set: set}
		judge([]*standing{old, next})
		ht.WantError(t, next.problem, want)
	}
}
