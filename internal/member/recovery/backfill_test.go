package recovery

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallyboard/tallyboard/internal/host/original"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/member/replica"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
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

// L260: a newcomer may go without only those blocks which it has asked for.
func TestAMemberSaysWhenItHasAskedEveryPeerInVain(t *testing.T) {
	c := lt.Found(4, 3)
	source, catchUp := membertest.Replica(t, c, 0)
	c.Block()
	catchUp()
	ctx, stop := context.WithCancelCause(t.Context())
	guard := time.AfterFunc(time.Minute, func() { stop(nil) })
	defer guard.Stop()
	r := &Recovery{Config: Config{Dir: t.TempDir(), Peers: new(membertest.Peers), Log: slog.New(slog.DiscardHandler), Replicated: stop}}
	restoreInto(r.path(restoredDir, stateDir), source)
	db := lt.Must(OpenLedger(r.Dir))
	defer func() { db.Close(); db.Wait() }()
	r.Replica = lt.Must(replica.Open(replica.Config{DB: db, Key: c.Member(1), Trust: c.Trust, Peers: membertest.NoPeers{}, Committed: func(*wire.Block, []error) {}}))
	defer r.Replica.Close()
	r.backfill(ctx)
	if err := context.Cause(ctx); !errors.Is(err, ErrBlocksLacking) {
		t.Errorf("it said %v", err)
	}
}

type failingSource struct {
	Peers // nil: it carries no gossip
	wireconnect.PublicServiceClient
	err error
}

func (s failingSource) GetBlocks(context.Context, *wire.BlocksRequest) (*wire.Blocks, error) {
	return nil, s.err
}

func (s failingSource) Sources(*wire.Roster) []mesh.Source {
	return []mesh.Source{{ID: 0, PublicServiceClient: s}, {ID: 2, PublicServiceClient: failingSource{err: connect.NewWireError(connect.CodeUnavailable, replica.ErrGap)}}}
}

// L260
func TestBlocksAreNotLackingWhileARunningPeerIsOnlySlow(t *testing.T) {
	c := lt.New(4)
	source, _ := membertest.Replica(t, c, 0)
	for name, test := range map[string]struct {
		answer  error
		running bool
		want    error
	}{
		"is slow":     {context.DeadlineExceeded, true, ErrBlocksUnread},
		"is starting": {connect.NewWireError(connect.CodeUnavailable, ErrStarting), true, ErrBlocksUnread},
		"lacks them":  {connect.NewWireError(connect.CodeUnavailable, replica.ErrGap), true, ErrBlocksLacking},
		"is down":     {context.DeadlineExceeded, false, ErrBlocksLacking},
	} {
		ctx, stop := context.WithCancelCause(t.Context())
		r := &Recovery{Config: Config{Dir: t.TempDir(), Peers: failingSource{err: test.answer}, Log: slog.New(slog.DiscardHandler), Replicated: stop}}
		restoreInto(r.path(restoredDir, stateDir), source)
		db := lt.Must(OpenLedger(r.Dir))
		r.Replica = lt.Must(replica.Open(replica.Config{DB: db, Key: c.Member(1), Trust: c.Trust, Peers: membertest.NoPeers{}}))
		if test.running {
			r.Replica.Endorsed(0, &wire.SignedCheckpoint{Checkpoint: c.At})
		}
		r.backfill(ctx)
		if err := context.Cause(ctx); err != test.want {
			t.Errorf("beside a peer that %s, it said that %v", name, err)
		}
		r.Replica.Close()
		db.Close()
	}
}

// L261: that is the cure for a damaged database, and takes the member's memory of its votes.
func TestAFolderWhoseLedgerWasDeletedIsNoOriginal(t *testing.T) {
	dir := t.TempDir()
	isOriginalOnceOpened := func() bool {
		db := lt.Must(OpenLedger(dir))
		db.Close()
		db.Wait()
		return original.Is(dir)
	}
	isOriginalOnceOpened()
	lt.Must(0, original.Stamp(dir))
	if !isOriginalOnceOpened() {
		t.Fatal("a restart took the stamp")
	}
	for _, leavesFolder := range []bool{false, true} {
		lt.Must(0, errors.Join(original.Stamp(dir), os.RemoveAll(filepath.Join(dir, ledgerDir))))
		if leavesFolder {
			lt.Must(0, os.MkdirAll(filepath.Join(dir, ledgerDir, stateDir), 0o700))
		}
		if isOriginalOnceOpened() {
			t.Errorf("it still passes for one that has kept its memory; the empty folder was left: %v", leavesFolder)
		}
	}
}

// F46
func TestAScrubIsTriedAgainAfterAFailedRead(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var verdicts []error
	r := &Recovery{Config: Config{Log: slog.New(slog.DiscardHandler), Replicated: func(err error) {
		verdicts = append(verdicts, err)
		if err == nil {
			stop()
		}
	}}}
	r.Replica, _ = membertest.Replica(t, lt.Found(4, 3), 0)
	r.keepScrubbing(ctx, func(context.Context) error { return []error{syscall.EIO, nil}[len(verdicts)] }, time.Millisecond)
	if len(verdicts) != 2 || !errors.Is(verdicts[0], syscall.EIO) {
		t.Errorf("it said %v", verdicts)
	}
}
