package hospital

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestOnlyAnOperatorsOwnWordLiftsAnApproval(t *testing.T) {
	const lifted = "any team"
	for name, c := range map[string]struct {
		lines    string
		mayBeOld bool
		want     []string
	}{
		"silence":                {"", false, []string{"owls"}},
		"false":                  {"require_approval = false", false, []string{lifted}},
		"false in an old copy":   {"require_approval = false", true, []string{"owls"}},
		"a new team":             {"require_approval = true\napproved_teams = ['larks']", false, []string{"larks"}},
		"a team in an old copy":  {"require_approval = true\napproved_teams = ['larks', 'owls']", true, []string{"owls"}},
		"a team less at a start": {"require_approval = true", true, nil},
	} {
		path := filepath.Join(t.TempDir(), "hospital.toml")
		lt.Must(0, os.WriteFile(path, []byte("name = 'h0'\nkey = 'k'\ntrust = 't'\ndata = 'd'\n[[challenge]]\nname = 'sepsis'\nrecords = 'r'\n"+c.lines), 0o600))
		st := &standing{
			listing: lt.Must(listings(lt.Must(ReadConfig(path)).joined()))[0],
			consent: &wire.Consent{Policy: &wire.Policy{RequiresApproval: true, Teams: []string{"owls"}}},
		}
		policy, _ := st.policyToPost(c.mayBeOld)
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
	for want, set := range map[string]*recordSet{
		errUnenrolled.Error(): setOf(t, "second", "3,well", "4,ill"),
		"report = false":      setOf(t, "second", "3,well", "2,ill"),
	} {
		// The new history has forgotten that the first was ever enrolled.
		old := &standing{listing: listing{path: "old.csv", retired: true}, set: setOf(t, "first", "1,well", "2,ill"), problem: errRetired}
		next := &standing{listing: listing{path: "new.csv"}, set: set}
		judge([]*standing{old, next})
		wantError(t, next.problem, want)
	}
}
