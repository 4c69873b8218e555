package member_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/identity/identityfile"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// F4
func TestNoConsortiumIsFoundedInTheFuture(t *testing.T) {
	for ahead, isFounded := range map[time.Duration]bool{-24 * time.Hour: true, time.Second: true, 24 * time.Hour: false} {
		dir, genesis := t.TempDir(), &wire.Genesis{Name: "test", FoundedMs: time.Now().Add(ahead).UnixMilli(), Threshold: 3}
		for id := range 4 {
			key := identity.NewKey()
			genesis.Members = append(genesis.Members, key.MemberCard(fmt.Sprint("m", id), "localhost:1", "localhost:2"))
			lt.Must(0, identityfile.WriteWithCard(key, dir, genesis.Members[id]))
		}
		config := &member.Config{Key: filepath.Join(dir, "m0.key"), Trust: filepath.Join(dir, "trust.json"), Data: filepath.Join(dir, "data")}
		lt.Must(0, identityfile.WriteTrust(lt.Must(identity.NewTrust(genesis)), config.Trust))
		if err := member.Found(config); (err == nil) != isFounded {
			t.Errorf("%v ahead: %v", ahead, err)
		}
	}
}
