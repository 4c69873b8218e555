package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// Each test ends by making the member that came back one of exactly a quorum. So the next score
// needs its vote, its vouches and its key share.

func TestAMemberComesBackFromASnapshot(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	early := c.submitAll(k.linears(0, 3)...)
	c.scoreOver(5, early...)
	c.grow(150)

	wiped, d := c.Members[3], c.doors(nil)[3]
	wiped.Kill()
	ok(t, os.RemoveAll(wiped.Data()))
	c.restart(wiped)
	for _, s := range early {
		c.await(func() error {
			reports, shareSets := c.onDisk(wiped, s)
			return atLeast(6, reports+shareSets, "blobs are on its disk")
		})
	}
	c.expectInLog(wiped, "the snapshot is restored")
	c.await(func() error {
		page, err := d.GetBlocks(c.ctx, &wire.BlocksRequest{From: 1, To: 100})
		if err != nil {
			return err
		}
		return atLeast(100, len(page.Blocks), "early blocks are back")
	})

	c.Members[0].Kill()
	c.scoreOver(5, c.submit(k.linear(3)))
	wiped.Kill()
	c.restart(wiped)
	c.scoreOver(5, c.submit(k.linear(4)))
}

func TestAMemberOnAnOldOrEmptyDiskComesBackWhenTheLedgerNeedsIt(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	victim, backup := c.Members[3], filepath.Join(c.Dir, "backup")
	victim.Kill()
	ok(t, os.CopyFS(backup, os.DirFS(victim.Data())))
	c.restart(victim)
	c.Members[0].Kill()

	for round, disk := range []string{backup, t.TempDir()} {
		before := c.submit(k.linear(2 * round))
		c.scoreOver(5, before)
		victim.Kill()
		ok(t, os.RemoveAll(victim.Data()))
		ok(t, os.CopyFS(victim.Data(), os.DirFS(disk)))
		c.restart(victim)
		c.helpToJoin(victim, c.Members[0])

		// Its very first answer already has the score.
		var stateProof *wire.StateProof
		d := c.doors(nil)[3]
		c.await(func() (err error) {
			stateProof, err = d.Read(c.ctx, &wire.ReadRequest{Query: about(before)})
			return err
		})
		if tally, err := c.view(stateProof).Submission(before.id); tally.GetResult() == nil {
			t.Fatalf("round %d: the member answered before it had caught up: %v", round, err)
		}
		c.scoreOver(5, c.submit(k.linear(2*round+1)))
	}
	c.expectInLog(victim, "old or empty")
}

func TestAMemberThatWasPausedForLongCatchesUp(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	c.Members[3].Pause()
	c.grow(60)
	c.Members[3].Resume()
	c.Members[0].Kill()
	c.scoreOver(5, c.submit(k.linear(0)))
}

func TestDamagedBlobsAreFetchedAgain(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	s := c.submit(k.linear(0))
	c.scoreOver(5, s)
	victim, d := c.Members[3], c.doors(c.keyOf(c.Hospitals[0]))[3]
	c.receiptFrom(d, s)

	damaged := 0
	for _, store := range []string{"models", "evidence"} {
		ok(t, filepath.WalkDir(filepath.Join(victim.Data(), store), func(path string, entry os.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			data, err := os.ReadFile(path)
			for i := 100; i < len(data); i += 200 {
				data[i] ^= 1
			}
			damaged++
			ok(t, err)
			return os.WriteFile(path, data, 0o600)
		}))
	}
	ok(t, atLeast(2, damaged, "packs were found"))
	c.receiptFrom(d, s)
	if blob, err := d.hospital.GetModel(c.ctx, &wire.Number{Tally: s.tally}); err != nil || !bytes.Equal(blob.Data, s.file) {
		t.Errorf("it gave no model, or a damaged one: %v", err)
	}
}

// grow makes the ledger longer by at least so many blocks.
func (c *cluster) grow(blocks uint64) {
	c.t.Helper()
	height := func() uint64 {
		v, err := c.Client.Read(c.ctx, &wire.Query{About: &wire.Query_Consortium{Consortium: new(wire.Empty)}})
		ok(c.t, err)
		return v.At().Height
	}
	for goal := height() + blocks; height() < goal; {
		key := identity.NewKey()
		card := key.TeamCard(fmt.Sprintf("team-%x", key.Public()[:8]))
		err := c.Client.Post(c.ctx, &wire.Entry{Step: &wire.Entry_Invite{Invite: &wire.Invite{Challenge: c.Challenges[0].Name, Team: card}}})
		if wire.ReasonOf(err) == wire.Reason_REASON_REPLAYED { // true only if a copy of this very call got it in
			_, err = c.Client.Team(c.ctx, key.Public())
		}
		ok(c.t, err)
	}
}

func (c *cluster) expectInLog(n *local.Node, text string) {
	c.t.Helper()
	if log, _ := os.ReadFile(n.Log()); !bytes.Contains(log, []byte(text)) {
		c.t.Errorf("the log of %s never says %q", n.Name, text)
	}
}

// The others hold its prevote and wait for its precommit. It hears every prevote, its own too, before
// its turn to give one, and CometBFT moves on from that step only when a new vote comes.
func TestAMemberThatLostItsDiskInMidRoundEndsTheRound(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	time.Sleep(watchFor) // until the ledger is at rest
	view, err := c.Client.Consortium(c.ctx)
	ok(t, err)
	height := view.At().Height + 1
	order := consensus.Proposers(c.Trust, height)
	proposer, slow, stateProof, victim := c.Members[order[0]], c.Members[order[1]], c.Members[order[2]], c.Members[order[3]]
	awaitStep := func(n *local.Node, step cmtproto.SignedMsgType) {
		l, err := link.Dial(c.keyOf(n), c.Trust.Genesis.Members[slices.Index(c.Members, n)], link.Routes{})
		ok(t, err)
		defer l.CloseIdleConnections()
		c.await(func() error {
			var last cmtproto.Vote
			if own, _ := wireconnect.NewRecoveryServiceClient(l, l.URL).GetLastVotes(c.ctx, new(wire.Empty)); len(own.GetVotes()) > 0 {
				ok(t, last.Unmarshal(own.Votes[0]))
			}
			return atLeast(int(height)*2+int(step), int(last.Height)*2+int(last.Type), "steps are signed")
		})
	}
	proposer.Kill()
	slow.Pause()
	invited := make(chan error, 1)
	// Client.Invite would first read the ledger, which takes a quorum.
	invite := &wire.Invite{Challenge: k.file.Name, Team: identity.NewKey().TeamCard("guest")}
	go func() { invited <- c.Client.Post(c.ctx, &wire.Entry{Step: &wire.Entry_Invite{Invite: invite}}) }()
	awaitStep(victim, cmtproto.PrevoteType)
	awaitStep(stateProof, cmtproto.PrevoteType)
	time.Sleep(watchFor) // for its prevote to reach the state proof
	victim.Kill()
	ok(t, os.RemoveAll(victim.Data()))
	slow.Resume()
	awaitStep(slow, cmtproto.PrecommitType)
	c.restart(victim)
	c.awaitStopped(victim)
	c.restart(proposer)
	ok(t, <-invited)
	c.awaitReady(victim)
	proposer.Kill()
	c.scoreOver(5, c.submit(k.linear(0)))
}
