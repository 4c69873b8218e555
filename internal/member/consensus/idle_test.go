package consensus

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/ledger"
	"github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// idle is the machine of a consortium of one, whose state no block changes.
type idle struct {
	trust      *identity.Trust
	head, next atomic.Pointer[wire.Checkpoint]
}

func (m *idle) Head() *wire.Checkpoint { return m.head.Load() }
func (m *idle) Roster() *wire.Roster   { return m.trust.Latest() }
func (m *idle) Commit() error          { m.head.Store(m.next.Load()); return nil }

func (m *idle) Execute(block *wire.Block) (*ledger.Outcome, error) {
	next := proto.CloneOf(m.Head())
	next.Height, next.TimeMs = block.Height, block.TimeMs
	m.next.Store(next)
	return &ledger.Outcome{Checkpoint: next, Roster: m.Roster()}, nil
}

func TestAnIdleLedgersTimeGoesOn(t *testing.T) {
	c := ledgertest.Found(1, 1)
	c.Trust.Genesis.FoundedMs = time.Now().UnixMilli()
	db := ledgertest.Must(statedb.Open(t.TempDir()))
	defer db.Close()
	config := Config{
		DB: db, Dir: t.TempDir(), Listen: "127.0.0.1:0", Key: c.Member(0), Signer: ledgertest.Must(OpenSigner(db, c.Member(0), c.Trust)), Trust: c.Trust,
		Log: slog.New(slog.DiscardHandler), Now: time.Now, Fail: func(err error) { t.Error(err) },
	}
	// A block bears the time of the one before, so the ledger's time lags by up to two rests.
	if rest := ledgertest.Must(newSettings(config)).Consensus.CreateEmptyBlocksInterval; rest <= 0 || 2*rest.Milliseconds() > ledger.RequestLifeMs {
		t.Errorf("an idle ledger rests for %v", rest)
	}

	config.rest = 100 * time.Millisecond
	machine := &idle{trust: c.Trust}
	machine.head.Store(ledgertest.Must(ledger.Genesis(c.Trust)).Checkpoint)
	node := ledgertest.Must(Start(config, machine))
	defer node.Stop()
	for began := time.Now(); machine.Head().Height < 5 || machine.Head().TimeMs <= began.UnixMilli(); time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > 3*time.Minute {
			t.Fatalf("the ledger stands at block %d", machine.Head().Height)
		}
	}
}
