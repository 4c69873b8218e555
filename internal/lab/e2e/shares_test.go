package e2e

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/ledger/form"
	"github.com/tallyboard/tallyboard/internal/member/blobs/packs"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

func TestFourHospitalsReleaseNoShare(t *testing.T) {
	k := newTask("sepsis", 5)
	k.file.Silence = "2s"
	c := start(t, setup{tasks: []*task{k}})
	c.Hospitals[4].Kill()
	first := c.submit(k.linear(1))
	c.held(first, "4 of 5 hospitals")
	c.awaitReports(c.Members, first, 4)

	// Shares pass from member to member, so the second try has a listener in one's place.
	heard := c.listenAs(3)
	second := c.submit(k.linear(2))
	c.held(second, "4 of 5 hospitals")
	c.await(func() error {
		return atLeast(len(c.Members)-1, int(heard.streams.Load()), "members talk to the listener")
	})
	time.Sleep(watchFor)

	if n := heard.shares.Load(); n != 0 {
		t.Errorf("members sent %d shares", n)
	}
	if n, unread := c.sharesOnLedger(); n != 0 || unread != 0 {
		t.Errorf("the blocks speak of %d shares or decryptions, and %d of their entries cannot be read", n, unread)
	}
	for _, s := range []submission{first, second} {
		c.held(s, "4 of 5 hospitals")
		for _, n := range c.Members {
			if _, others := c.onDisk(n, s); others != 0 {
				t.Errorf("%s holds %d blobs for tally %d that are not reports", n.Name, others, s.tally)
			}
		}
		if _, err := c.Client.Receipt(c.ctx, s.id); wire.ReasonOf(err) == wire.Reason_REASON_UNSPECIFIED {
			t.Errorf("asking for the receipt of a pending score gave %v", err)
		}
	}
	c.noScores(k)

	// The fifth ends the wait, and each way of looking must then find shares.
	c.restart(c.Hospitals[4])
	c.scoreOver(5, first, second)
	c.await(func() error { return atLeast(1, int(heard.shares.Load()), "shares have reached the listener") })
	mentions, _ := c.sharesOnLedger()
	if _, others := c.onDisk(c.Members[0], second); others == 0 || mentions == 0 {
		t.Error("this test cannot see shares even after a score")
	}
}

func (c *cluster) noScores(k *task) {
	c.t.Helper()
	board, err := c.Client.Leaderboard(c.ctx, k.file.Name)
	ok(c.t, err)
	if len(board.Scores) != 0 {
		c.t.Errorf("the leaderboard has %d scores", len(board.Scores))
	}
}

func atLeast(want, got int, what string) error {
	if got < want {
		return fmt.Errorf("only %d of %d %s", got, want, what)
	}
	return nil
}

// onDisk counts the blobs that a member keeps for a submission: hospitals' reports, and all else.
func (c *cluster) onDisk(n *local.Node, s submission) (reports, others int) {
	c.t.Helper()
	name := hex.EncodeToString(s.id)
	pack, err := os.ReadFile(filepath.Join(n.Data(), "evidence", name))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, 0
	}
	ok(c.t, err)
	// A store has one user at a time, so this reads a copy.
	folder := c.t.TempDir()
	ok(c.t, os.WriteFile(filepath.Join(folder, name), pack, 0o600))
	store, err := packs.Open(folder)
	ok(c.t, err)
	defer store.Close()
	hashes, err := store.Index(packs.Hash(s.id))
	ok(c.t, err)
	for _, hash := range hashes {
		blob, err := store.Get(packs.Hash(s.id), hash)
		ok(c.t, err)
		if _, _, err := form.ParseReport(c.Trust.ID, blob); err == nil {
			reports++
		}
	}
	return reports, len(hashes) - reports
}

func (c *cluster) awaitReports(members []*local.Node, s submission, want int) {
	c.t.Helper()
	for _, n := range members {
		c.await(func() error {
			reports, _ := c.onDisk(n, s)
			return atLeast(want, reports, "reports are on the disk of "+n.Name)
		})
	}
}

// sharesOnLedger counts every mention of a share or a decryption in every block, accepted or not.
// It also counts the entries that it cannot read, since one of those could hide a mention.
func (c *cluster) sharesOnLedger() (mentions, unread int) {
	c.t.Helper()
	c.eachWholeBlock(func(block *wire.Block) {
		for _, data := range block.Entries {
			entry, _, err := identity.Parse[wire.Entry](c.Trust.ID, data)
			if err != nil {
				unread++
			}
			mentions += len(entry.GetVouch().GetShared()) + len(entry.GetVouch().GetDecryptions())
		}
	})
	return mentions, unread
}

// listener counts what the other members send to one whose place it has taken.
type listener struct {
	life            context.Context
	streams, shares atomic.Int64
}

func (l *listener) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	stream, err := link.Accept(w, r, link.MaxRequest, nil)
	if err != nil {
		return
	}
	defer stream.Close()
	defer context.AfterFunc(l.life, func() { stream.Close() })()
	l.streams.Add(1)
	defer l.streams.Add(-1)
	for batch := new(wire.GossipMessages); stream.Receive(batch) == nil; {
		for _, message := range batch.Messages {
			if message.GetShare() != nil {
				l.shares.Add(1)
			}
		}
	}
}

// listenAs puts a listener in a member's place.
func (c *cluster) listenAs(member int) *listener {
	c.t.Helper()
	l, mux := &listener{life: c.ctx}, http.NewServeMux()
	mux.Handle(link.GossipStream, l)
	c.serveAs(member, mux)
	return l
}
