package site

import (
	"errors"
	"path/filepath"
	"testing"

	ht "github.com/tallyboard/tallyboard/internal/hospital/hospitaltest"
	"github.com/tallyboard/tallyboard/internal/hospital/settings"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/version/datafolder"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// X190: only the node looked at the folder's version, and the commands beside it write there too.
func TestACommandLeavesANewerDataFolderAlone(t *testing.T) {
	dir := t.TempDir()
	trust := lt.Must(identity.NewTrust(&wire.Genesis{Name: "solo", Threshold: 1, Members: []*wire.Card{identity.NewKey().MemberCard("first", "localhost:1", "localhost:2")}}))
	cfg := &settings.Config{Name: "north", Key: filepath.Join(dir, "key"), Trust: filepath.Join(dir, "trust"), Data: filepath.Join(dir, "data")}
	ht.WantError(t, errors.Join(identityfile.WriteTrust(trust, cfg.Trust), identityfile.WriteKey(ht.Key, cfg.Key), datafolder.Mark(cfg.Data, version.HospitalData+1)), "")
	s, err := Open(cfg)
	if err == nil {
		s.Close()
	}
	ht.WantError(t, err, "left untouched")
}
