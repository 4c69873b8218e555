package identity_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A trust file that parses must found a ledger, and be the same consortium when it is written again.
func FuzzParseTrust(f *testing.F) {
	c, path := lt.New(4), filepath.Join(f.TempDir(), "trust.json")
	c.Change(c.Replacement(0, 4))
	for _, trust := range []*identity.Trust{c.Trust, lt.Must(c.Trust.Extend(lt.Must(c.View().Handovers())))} {
		lt.Must(0, identityfile.WriteTrust(trust, path))
		f.Add(lt.Must(os.ReadFile(path)))
	}
	f.Add([]byte(`{"name": "x", "threshold": 1, "members": [{}], "handovers": [{}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		trust, err := identity.ParseTrust(data)
		if err != nil {
			return
		}
		lt.Must(ledger.Genesis(trust))
		lt.Must(0, identityfile.WriteTrust(trust, path))
		if again := lt.Must(identity.ReadTrust(path)); !bytes.Equal(again.ID, trust.ID) || !proto.Equal(again.Latest(), trust.Latest()) {
			t.Errorf("%v came back as %v", trust.Genesis, again.Genesis)
		}
	})
}

func FuzzReadCard(f *testing.F) {
	key, path := identity.NewKey(), filepath.Join(f.TempDir(), "x.card")
	for _, card := range []*wire.Card{key.Card("h0"), key.TeamCard("ada"), key.MemberCard("m0", "localhost:1", "[::1]:2")} {
		lt.Must(0, identityfile.WriteCard(path, card))
		f.Add(lt.Must(os.ReadFile(path)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		lt.Must(0, os.WriteFile(path, data, 0o600))
		card, err := identity.ReadCard(path)
		if err != nil {
			return
		}
		if plain, team, member := identity.CheckCard(card) == nil, identity.CheckTeamCard(card) == nil, identity.CheckMemberCard(card) == nil; plain && team || member && (plain || team) {
			t.Errorf("%v passes in two roles", card)
		}
		lt.Must(0, identityfile.WriteCard(path, card))
		if again := lt.Must(identity.ReadCard(path)); !proto.Equal(again, card) {
			t.Errorf("%v came back as %v", card, again)
		}
	})
}
