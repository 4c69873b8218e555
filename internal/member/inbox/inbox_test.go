package inbox

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/ledger/target"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

var (
	consortium = []byte("consortium")
	members    = []*identity.Key{identity.NewKey(), identity.NewKey()}
	roster     = &wire.Roster{Members: []*wire.Member{{Card: members[0].Card("north")}, {Id: 1, Card: members[1].Card("south")}}}
)

// parts are what a request is made of.
type parts struct {
	inviter, signer *identity.Key
	grant           *wire.Grant
	request         *wire.JoinRequest
	sample          []byte
}

func hospital() *parts {
	key, code := identity.NewKey(), identity.NewKey().Public()
	return &parts{inviter: members[0], signer: key, grant: &wire.Grant{Code: code, ExpiresMs: time.Now().Add(time.Hour).UnixMilli()},
		request: &wire.JoinRequest{Code: code, Admit: &wire.JoinRequest_Hospital{Hospital: key.Card("riverside")}}}
}

func (p *parts) withChallenge(sampleBytes int) *parts {
	p.sample = make([]byte, sampleBytes)
	p.request.Admit = &wire.JoinRequest_Challenge{Challenge: &wire.ChallengeSpec{
		Name: "sepsis", Organiser: p.signer.Public(), Features: []string{"x"}, Targets: []*wire.Target{target.Numbered(2, 0)}, MinHospitals: 5,
		SilenceMs: 10_000, StallMs: 60_000, MaxModelBytes: 1 << 20, MaxModelCost: 1000, RankBy: "accuracy", Sample: ledger.SampleOf("sample.csv", p.sample),
	}}
	return p
}

func (p *parts) check() (*Request, error) {
	return Check(consortium, roster, &wire.AskRequest{Grant: p.inviter.Sign(consortium, p.grant), Request: p.signer.Sign(consortium, p.request), Sample: p.sample})
}

func TestARequestWithOneFlawIsRefused(t *testing.T) {
	for want, spoil := range map[string]func(*parts){
		"not from a present member":      func(p *parts) { p.inviter = identity.NewKey() },
		"key in this request":            func(p *parts) { p.signer = identity.NewKey() },
		"has not asked":                  func(p *parts) { p.request.Code = identity.NewKey().Public() },
		"to use this code":               func(p *parts) { p.withChallenge(9).signer = identity.NewKey() },
		"a contact may have":             func(p *parts) { p.request.Contact = strings.Repeat("x", maxContactBytes+1) },
		"not the sample":                 func(p *parts) { p.withChallenge(9).sample[3] = 1 },
		"sample that the request names":  func(p *parts) { p.sample = []byte("for no challenge") },
		"sample's name must be one of":   func(p *parts) { p.withChallenge(9).request.GetChallenge().Sample.Name = "../member.toml" },
		"name":                           func(p *parts) { p.request.Admit = nil },
		"a challenge's terms may have 2": func(p *parts) { p.request.Contact = strings.Repeat("x", form.MaxEntryBytes) },
	} {
		p := hospital()
		spoil(p)
		if _, err := p.check(); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("want %q, and got %v", want, err)
		}
	}
	if _, err := Check(consortium, roster, nil); err == nil {
		t.Error("an empty request passes")
	}
}

func TestACodeHoldsOneKeysRequest(t *testing.T) {
	data, p := t.TempDir(), hospital()
	in := lt.Must(Open(data))
	for _, p.request.Contact = range []string{"first", "corrected"} {
		if err := in.Put(lt.Must(p.check())); err != nil {
			t.Fatal(err)
		}
	}
	thief := hospital()
	thief.grant, thief.request.Code = p.grant, p.grant.Code
	if err := lt.Must(Open(data)).Put(lt.Must(thief.check())); wire.ReasonOf(err) != wire.Reason_REASON_CONFLICT {
		t.Errorf("another key: %v", err)
	}
	if err := os.WriteFile(filepath.Join(data, folder, "0-torn"+requestSuffix), []byte("torn"), 0o600); err != nil {
		t.Fatal(err)
	}
	if all := lt.Must(List(data, consortium, roster)); len(all) != 1 || all[0].Contact != "corrected" {
		t.Errorf("the list is %v", all)
	}
	if all := lt.Must(List(data, consortium, &wire.Roster{Members: roster.Members[1:]})); len(all) != 0 {
		t.Errorf("once its inviter has left, the list is %v", all)
	}
}

func TestAMemberCrowdsOutOnlyItsOwnRequestsAndOldOnesMakeRoom(t *testing.T) {
	in := lt.Must(Open(t.TempDir()))
	put := func(inviter int, age time.Duration) error {
		p := hospital().withChallenge(form.MaxSampleBytes)
		p.inviter, p.grant.ExpiresMs = members[inviter], time.Now().Add(-age).UnixMilli()
		return in.Put(lt.Must(p.check()))
	}
	const fit = mostBytes/form.MaxSampleBytes - 1
	for i := range fit + 2 {
		age := time.Duration(max(2-i, 0)) * (keptFor + time.Hour)
		if err := put(0, age); err != nil {
			t.Fatal(i, err)
		}
	}
	if over, other := put(0, 0), put(1, 0); wire.ReasonOf(over) != wire.Reason_REASON_QUOTA || other != nil {
		t.Errorf("one more gives %v, and another member's %v", over, other)
	}
}
