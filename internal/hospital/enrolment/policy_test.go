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
			Listing: lt.Must(settings.Listings(lt.Must(settings.ReadConfig(path)).Joined()))[0],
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

// The operator has since taken a team off the list, lowered the budget and turned exact sums off.
func TestOldSettingsAllowNoMoreTrainingThanTheLedgerHas(t *testing.T) {
	job, other := wire.Hash(nil), wire.Hash([]byte("other"))
	now := &wire.Policy{Teams: []string{"owls"}, Jobs: [][]byte{job}, Budget: 5}
	open := &wire.Policy{AnyTeam: true, Teams: []string{"owls"}, Budget: 9, ExactSums: true}
	for name, c := range map[string]struct {
		posted, settings, want *wire.Policy
	}{
		"the same":           {now, now, now},
		"the same, for all":  {open, open, open},
		"any team":           {now, open, now},
		"more names":         {now, &wire.Policy{Teams: []string{"larks", "owls"}, Jobs: [][]byte{other, job}, Budget: 5}, now},
		"less":               {open, now, now},
		"no training":        {now, nil, nil},
		"after a withdrawal": {nil, open, nil},
	} {
		st := &standing{
			Listing: settings.Listing{Challenge: "sepsis", Panel: "sepsis/training", Policy: c.settings},
			consent: &wire.Consent{Revision: 2, Policy: c.posted},
		}
		same := func(a, b *wire.Policy) bool { return slices.Equal(wire.Encode(a), wire.Encode(b)) }
		if got, stricter := st.policyToPost(true); !same(got, c.want) || stricter == same(c.want, c.settings) {
			t.Errorf("%s: at a start it posts %v, and stricter is %v", name, got, stricter)
		}
		if got, _ := st.policyToPost(false); !same(got, c.settings) {
			t.Errorf("%s: on the operator's word it posts %v", name, got)
		}
		st.consent = new(wire.Consent)
		if got, _ := st.policyToPost(true); !same(got, c.settings) {
			t.Errorf("%s: its first policy is %v", name, got)
		}
	}
}
