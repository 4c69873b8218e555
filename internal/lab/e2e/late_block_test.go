package e2e

import (
	"crypto/ed25519"
	"errors"
	"os"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/lab/local"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/recovery"
	"github.com/tallyboard/tallyboard/internal/member/statedb"
	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// F790. No test can time a block to come just as operators sign, so these lay out the folders that it leaves.

func TestAMemberGoesBackFromARecoveryThatALateBlockHasOvertaken(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	base := c.rewindAfterMoreBlocks(c.Members[:1])
	c.enter(c.Members[0], &wire.RecoveryPlan{Base: base, NothingLost: true})
	for _, n := range c.Members[1:] {
		ok(t, original.Unstamp(n.Data()))
	}
	c.restart(c.Members...)
	c.recoverAll()
	c.Members[3].Kill() // so that the ledger needs the one that went back
	c.scoreOver(5, c.submit(k.linear(0)))
	c.audit()
}

func TestAnAttendeeThatTookALateBlockFollowsTheRecovery(t *testing.T) {
	k := newTask("sepsis", 5)
	c := start(t, setup{tasks: []*task{k}})
	late, plan := c.Members[3], &wire.RecoveryPlan{Base: c.rewindAfterMoreBlocks(c.Members[:3]), NothingLost: true}
	ok(t, original.Unstamp(late.Data()))
	withLedger(t, late, func(db *statedb.DB) error { return db.Put("certificate", nil) })
	c.restart(late)
	c.await(func() error {
		standing, err := c.recoveryOf(3).GetStanding(c.ctx, new(wire.Empty))
		plan.Attendees = []*wire.Attendee{{Member: 3, Ticket: standing.GetTicket()}}
		return err
	})
	for _, n := range c.Members[:3] {
		c.enter(n, plan)
	}
	c.restart(c.Members[:3]...)
	c.awaitReady(late)
	c.Members[0].Kill()
	c.scoreOver(5, c.submit(k.linear(0)))
	doors, first := c.doors(nil), &wire.BlocksRequest{From: 1, To: plan.Base.Height + 2}
	c.await(func() error {
		blocks, err := doors[3].GetBlocks(c.ctx, first)
		if err == nil && !proto.Equal(blocks, lt.Must(doors[1].GetBlocks(c.ctx, first))) {
			t.Fatal("it keeps a block that was given up")
		}
		return err
	})
}

// rewindAfterMoreBlocks stops the members, with some of them at an earlier checkpoint, which it returns. Nobody else sees the later blocks.
func (c *cluster) rewindAfterMoreBlocks(rewound []*local.Node) (base *wire.Checkpoint) {
	each(c.Hospitals, (*local.Node).Stop)
	for level := false; !level; {
		each(c.Members, (*local.Node).Stop)
		heads := map[uint64]bool{}
		for _, n := range c.Members {
			base = headOf(c.t, n)
			heads[base.Height] = true
		}
		level = len(heads) == 1
		for _, n := range rewound {
			ok(c.t, errors.Join(os.RemoveAll(n.Data()+"-backup"), os.CopyFS(n.Data()+"-backup", os.DirFS(n.Data()))))
		}
		c.restart(c.Members...)
		each(c.Members, c.awaitReady)
	}
	c.inviteNewTeam("late")
	c.forgetHistory()
	each(c.Members, c.awaitReady)
	each(c.Members, (*local.Node).Stop)
	for _, n := range rewound {
		ok(c.t, errors.Join(os.RemoveAll(n.Data()), os.Rename(n.Data()+"-backup", n.Data())))
	}
	c.restart(c.Hospitals...)
	return base
}

// enter puts a stopped member in the generation of a plan, as one that may vote there.
func (c *cluster) enter(n *local.Node, plan *wire.RecoveryPlan) {
	signed, id := &wire.Recovery{Plan: plan}, checkpoint.PlanID(plan)
	for i, signer := range c.Members[:3] {
		signed.Endorsements = append(signed.Endorsements, &wire.Endorsement{Member: uint32(i), Signature: ed25519.Sign(c.keyOf(signer).Signer(), id)})
	}
	withLedger(c.t, n, func(db *statedb.DB) error {
		return errors.Join(consensus.BeginGeneration(db, checkpoint.Generation{signed}), db.Put("intact in", id), original.Stamp(n.Data()))
	})
}

func withLedger(t testing.TB, n *local.Node, use func(*statedb.DB) error) {
	db := lt.Must(recovery.OpenLedger(n.Data()))
	ok(t, errors.Join(use(db), db.Close()))
	db.Wait()
}

func headOf(t testing.TB, n *local.Node) (head *wire.Checkpoint) {
	withLedger(t, n, func(db *statedb.DB) error {
		_, stored, err := db.Head()
		head = lt.Must(wire.Decode[wire.Checkpoint](stored))
		return err
	})
	return head
}
