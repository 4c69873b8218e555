package consensus

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
)

// CometBFT reads this machine's clock by itself, so the founding is moved in its place. To this member, the others' clocks are a year ahead.
func TestAMemberWhoseClockIsBeforeTheFoundingStartsAndVotes(t *testing.T) {
	agreed := func() time.Time { return time.Now().AddDate(1, 0, 0) }
	c := ledgertest.Found(1, 1)
	c.Trust.Genesis.FoundedMs = agreed().UnixMilli()
	db := ledgertest.Must(statedb.Open(t.TempDir()))
	defer db.Close()
	config := Config{
		DB: db, Dir: t.TempDir(), Listen: "127.0.0.1:0", Key: c.Member(0), Signer: ledgertest.Must(OpenSigner(db, c.Member(0), c.Trust)), Trust: c.Trust,
		Log: slog.New(slog.DiscardHandler), Now: agreed, Fail: func(err error) { t.Error(err) }, rest: 100 * time.Millisecond,
	}
	machine := &idle{trust: c.Trust}
	machine.head.Store(ledgertest.Must(ledger.Genesis(c.Trust)).Checkpoint)
	started := make(chan *Node, 1)
	go func() { started <- ledgertest.Must(Start(config, machine)) }()
	select {
	case node := <-started:
		defer node.Stop()
	case <-time.After(30 * time.Second):
		t.Fatal("consensus has not started")
	}
	for began := time.Now(); machine.Head().Height < 3; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 3*time.Minute {
			t.Fatalf("the ledger stands at block %d", machine.Head().Height)
		}
	}
}
