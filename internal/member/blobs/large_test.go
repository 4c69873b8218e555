package blobs

import (
	"testing"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestALargeModelIsKeptButNotFoundUnderAnotherSize(t *testing.T) {
	c, file := newConsortium(t, lt.New(4)), make([]byte, link.MaxRequest+1)
	lt.Must(0, c.keepers[1].PutModel(file))
	k, ref := c.keepers[0], ModelIn(&wire.Submission{Model: wire.Hash(file), ModelBytes: uint32(len(file))})
	if err := k.Keep(t.Context(), ref); err != nil || !k.Holds(ref) {
		t.Fatalf("it was not kept: %v", err)
	}
	if _, err := k.Find(t.Context(), Model(wire.Hash(file))); err != ErrOtherModel {
		t.Errorf("an offer that gave no size got %v", err)
	}
}
