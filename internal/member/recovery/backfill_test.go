package recovery

import (
	"context"
	"testing"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
)

// X191: it waited for a peer to say that it lacked nothing.
func TestAMemberWithNoPeerComesToHoldEveryBlock(t *testing.T) {
	r := &Recovery{Config: Config{Dir: t.TempDir(), Peers: new(membertest.Peers)}}
	r.Replica, _ = membertest.Replica(t, lt.Found(4, 3), 0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // against a hang
	defer cancel()
	r.backfill(ctx)
	if ctx.Err() != nil {
		t.Error("it is still fetching, with no gap to fill")
	}
}
