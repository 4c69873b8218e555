package replica_test

import (
	"strings"
	"testing"

	"github.com/tallyboard/tallyboard/internal/crypto/merkle"
	"github.com/tallyboard/tallyboard/internal/crypto/merkle/merkletree"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Each of these leaves every checksum good.
func TestAScrubFindsWhatTheDatabaseHasSilentlyLost(t *testing.T) {
	c := membertest.Backlog(3)
	for name, test := range map[string]struct {
		block uint64
		write merkle.Write
	}{
		"a block":          {block: 2},
		"the last block":   {block: c.At.Height},
		"a record":         {write: merkle.Write{Key: []byte(merkletree.ValuePrefix + "tally/2")}},
		"a record's value": {write: merkle.Write{Key: []byte(merkletree.ValuePrefix + "tally/2"), Value: []byte("an older one")}},
		"a node":           {write: merkle.Write{Key: []byte(merkletree.NodePrefix + "\x00")}},
		"the root":         {write: merkle.Write{Key: []byte(merkletree.NodePrefix)}},
	} {
		r, _ := membertest.Replica(t, c, 0)
		if err := r.Scrub(t.Context()); err != nil {
			t.Fatalf("with nothing lost: %v", err)
		}
		if test.block != 0 {
			lt.Must(0, r.DB.Archive(test.block, [][]byte{nil}))
		} else {
			lt.Must(0, r.DB.Commit(c.At.Height, wire.Encode(c.At), nil, []merkle.Write{test.write}))
		}
		if err := r.Scrub(t.Context()); err == nil || !strings.Contains(err.Error(), "delete the folder") {
			t.Errorf("with %s lost: %v", name, err)
		}
	}
}
