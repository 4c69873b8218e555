package replica_test

import (
	"testing"
	"time"

	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// The clocks are an hour ahead of the ledger.
func TestAnEntryIsHeldBackOnlyWhileTheLedgerHasNotSeenItExpire(t *testing.T) {
	c := lt.New(4)
	r := membertest.New(t, c).Replica
	ledgerTime := time.UnixMilli(c.At.TimeMs)
	now := ledgerTime.Add(time.Hour)
	r.Latest = func() time.Time { return now }
	for name, k := range map[string]struct {
		expiresMs int64
		grace     time.Duration
		held      bool
	}{
		"no expiry":                {0, 0, false},
		"its last moment":          {now.UnixMilli(), 0, false},
		"just expired":             {now.UnixMilli() - 1, 0, true},
		"the end of its grace":     {now.Add(-time.Minute).UnixMilli(), time.Minute, false},
		"past its grace":           {now.Add(-time.Minute).UnixMilli() - 1, time.Minute, true},
		"the ledger's last moment": {ledgerTime.UnixMilli(), 0, true},
		"the ledger refuses it":    {ledgerTime.UnixMilli() - 1, 0, false},
	} {
		part := &wire.Entry_Open{Open: &wire.Open{Challenge: string(make([]byte, 1000))}}
		entry := wire.Encode(c.Member(1).SignEntry(c.Trust.ID, &wire.Entry{Step: part, ExpiresMs: k.expiresMs}))
		if held := len(r.InTime([][]byte{entry}, k.grace)) == 0; held != k.held {
			t.Errorf("%s: held back: %t", name, held)
		}
	}
}
