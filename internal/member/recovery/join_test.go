package recovery

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Every peer answers, and none recalls a vote. They may all have lost their disks too, or lie.
func TestNoWaitLetsAMemberVoteOnAnEmptyOrCopiedFolder(t *testing.T) {
	m := decided(t, lt.New(4))
	dir, current, joinedAt := t.TempDir(), &wire.LastVotes{Height: m.At.Height}, m.At.Height+2
	synctest.Test(t, func(t *testing.T) {
		s := startIn(t, m, dir)
		s.OrderNonce = func(context.Context) (uint64, bool) {
			time.Sleep(time.Minute)
			return 0, false
		}
		lt.Must(0, s.hearFrom(current, current, current))
		month, cancel := context.WithTimeout(s.life, 30*24*time.Hour)
		defer cancel()
		if s.Join(month) == nil || s.prevote(m.At.Height+1) != nil {
			t.Error("it votes, though no block holds its nonce")
		}
	})
	s := startIn(t, m, dir)
	if s.Intact() {
		t.Error("a restart ended the wait")
	}
	s.OrderNonce = func(context.Context) (uint64, bool) { return joinedAt, true }
	lt.Must(0, s.Join(s.life))
	s = startIn(t, m, dir)
	if !s.Intact() || s.prevote(joinedAt) != nil || s.prevote(joinedAt+1) == nil {
		t.Error("after a restart it must vote above the block of its nonce, and only there")
	}
}

func TestOnlyAFolderWithNoBlocksIsFounded(t *testing.T) {
	dir := t.TempDir()
	lt.Must(0, Found(dir))
	if !original.Is(dir) {
		t.Error("a founder's folder is not its own")
	}
	db := lt.Must(OpenLedger(dir))
	lt.Must(0, errors.Join(db.Commit(1, []byte("a checkpoint"), nil, nil), db.Close(), original.Unstamp(dir)))
	db.Wait()
	if Found(dir) == nil || original.Is(dir) {
		t.Error("a backup was made a founder's folder")
	}
}

// K15. Until a block holds its nonce, one more lost disk can stop the ledger.
func TestAMemberSendsItsNonceBeforeItHasCaughtUp(t *testing.T) {
	m := decided(t, lt.New(4))
	synctest.Test(t, func(t *testing.T) {
		s, ahead, sent := startIn(t, m, t.TempDir()), &wire.LastVotes{Height: m.At.Height + 50}, make(chan struct{})
		s.OrderNonce = func(context.Context) (uint64, bool) {
			close(sent)
			return 0, false
		}
		lt.Must(0, s.hearFrom(ahead, ahead, ahead))
		second, cancel := context.WithTimeout(s.life, time.Second)
		defer cancel()
		if s.Join(second) == nil || !wait.Closed(sent) {
			t.Error("it has joined without the blocks, or sends nothing until it has them")
		}
	})
}

// F681. It may have signed a certificate for any block below its nonce's, and forgotten that.
func TestAMemberThatJoinsAheadOfItsBlocksConfirmsNoOlderRead(t *testing.T) {
	m := decided(t, lt.New(4))
	s, current, joinedAt := startIn(t, m, t.TempDir()), &wire.LastVotes{Height: m.At.Height}, m.At.Height+2
	s.OrderNonce = func(context.Context) (uint64, bool) { return joinedAt, true }
	lt.Must(0, s.hearFrom(current, current, current))
	lt.Must(0, s.Join(s.life))
	m.Replica.Pinged(1, &wire.ReadIndex{Nonce: 7})
	sent, _ := m.Sent()
	answer := sent[slices.IndexFunc(sent, func(message *wire.GossipMessage) bool { return message.GetPong() != nil })].GetPong()
	if answer.Height != joinedAt {
		t.Errorf("it has joined above %d, and answers a poll with %d", joinedAt, answer.Height)
	}
}
