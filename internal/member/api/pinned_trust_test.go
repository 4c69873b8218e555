package api

import (
	"bytes"
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/inbox"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A member's code pins its trust file with the handovers so far. This member made no code, or has lost its folder since.
func TestEveryMemberServesTheTrustFileAsOfEachHandover(t *testing.T) {
	c := lt.New(4)
	c.Change(c.Addition(1))
	c.Change(c.Addition(1))
	r, _ := membertest.Replica(t, c, 0)
	api, handovers := publicAPI{New(Config{Replica: r, Inbox: lt.Must(inbox.Open(t.TempDir()))})}, lt.Must(c.View().Handovers())
	for known := range 3 {
		pinned := wire.Encode(lt.Must(c.Trust.Extend(handovers[:known])).Genesis)
		if file, err := api.GetTrust(t.Context(), &wire.TrustRequest{Hash: wire.Hash(pinned)}); !bytes.Equal(file.GetGenesis(), pinned) {
			t.Errorf("after %d handovers: %v", known, err)
		}
	}
}
