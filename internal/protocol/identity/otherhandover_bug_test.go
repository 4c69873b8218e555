package identity

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"github.com/tallyboard/tallyboard/internal/host/bugtest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Any three of four members make a good handover, so one change has several.
func TestAHandoverWithOtherSignersIsTheSameHandover(t *testing.T) {
	if bugtest.StillOpen(t, "L6") {
		return
	}
	var keys []*Key
	genesis := &wire.Genesis{Name: "test", Threshold: 3}
	for i := range 4 {
		keys = append(keys, NewKey())
		genesis.Members = append(genesis.Members, keys[i].MemberCard(fmt.Sprint("member-", i), fmt.Sprint("127.0.0.1:", 1000+i), fmt.Sprint("127.0.0.1:", 2000+i)))
	}
	founding, err := NewTrust(genesis)
	if err != nil {
		t.Fatal(err)
	}
	signedBy := func(ids ...uint32) []*wire.Handover {
		h := &wire.Handover{Change: &wire.Change{Threshold: 2}}
		for _, id := range ids {
			h.Endorsements = append(h.Endorsements, &wire.Endorsement{Member: id, Signature: ed25519.Sign(keys[id].Signer(), HandoverDigest(founding.ID, h.Change))})
		}
		return []*wire.Handover{h}
	}
	trust, err := founding.Extend(signedBy(0, 1, 3))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := trust.Extend(signedBy(0, 1, 2)); err != nil {
		t.Error(err)
	}
	forged := signedBy(0, 1, 2)
	forged[0].Endorsements[0].Signature[0]++
	if _, err := trust.Extend(forged); err == nil {
		t.Error("a handover with a false signature was taken")
	}
}
