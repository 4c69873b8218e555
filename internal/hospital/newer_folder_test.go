package hospital

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/version"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// X190: only the node looked at the folder's version, and the commands beside it write there too.
func TestACommandLeavesANewerDataFolderAlone(t *testing.T) {
	dir := t.TempDir()
	trust := must(identity.NewTrust(&wire.Genesis{Name: "solo", Threshold: 1, Members: []*wire.Card{identity.NewKey().MemberCard("first", "localhost:1", "localhost:2")}}))
	cfg := &Config{Name: "north", Key: filepath.Join(dir, "key"), Trust: filepath.Join(dir, "trust"), Data: filepath.Join(dir, "data")}
	wantError(t, errors.Join(trust.Write(cfg.Trust), testKey.Write(cfg.Key), version.MarkFolder(cfg.Data, version.HospitalData+1)), "")
	s, err := openSite(cfg)
	if err == nil {
		s.close()
	}
	wantError(t, err, "left untouched")
}
