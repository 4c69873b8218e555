package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	cmtstate "github.com/cometbft/cometbft/proto/tendermint/state"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

func TestOneSurvivorBringsBackMembersOnEmptyDisks(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		k := newTask("sepsis", 5)
		c := start(t, setup{tasks: []*task{k}})
		early := c.submit(k.linear(0))
		c.scoreOver(5, early)
		c.grow(140)
		c.receiptFrom(c.doors(nil)[0], early)
		// From here on every certificate needs the survivor, so its disk holds all that anyone has been told.
		c.Members[3].Kill()
		c.grow(1)

		each(c.Members[:3], (*local.Node).Kill)
		for _, n := range c.Members[1:] {
			ok(t, os.RemoveAll(n.Data()))
		}
		ok(t, c.Members[0].Start())
		c.await(func() error { _, err := c.recoveryOf(0).GetLastVotes(c.ctx, new(wire.Empty)); return err })
		c.restart(c.Members[1:]...)
		c.recover()
		for i, n := range c.Members[1:] {
			c.receiptFrom(c.doors(nil)[i+1], early)
			c.expectInLog(n, "the snapshot is restored")
		}
		c.scoreOver(5, c.submit(k.linear(1)))
		c.audit()
	})
}

// The backups are too near for a snapshot to be worth while, but the survivor has no votes for the blocks that follow them.
func TestASurvivorThatCameFromASnapshotBringsBackRecentBackups(t *testing.T) {
	exactAndOnDefaults(t, func(t *testing.T, newTask taskMaker) {
		k := newTask("sepsis", 5)
		c := start(t, setup{tasks: []*task{k}})
		c.grow(140)
		backups, survivor := t.TempDir(), c.Members[0]
		each(c.Members[1:], (*local.Node).Kill)
		for _, n := range c.Members[1:] {
			ok(t, os.CopyFS(filepath.Join(backups, n.Name), os.DirFS(n.Data())))
		}
		c.restart(c.Members[1:]...)
		late := c.submit(k.linear(0))
		c.scoreOver(5, late)
		whole := timesInLog(survivor, "fully replicated")
		c.wipe(survivor)
		c.receiptFrom(c.doors(nil)[0], late)
		c.await(func() error {
			return atLeast(whole+1, timesInLog(survivor, "fully replicated"), "starts have become whole")
		})
		c.Members[3].Kill()
		c.grow(2)

		each(c.Members[:3], (*local.Node).Kill)
		for _, n := range c.Members[1:] {
			ok(t, os.RemoveAll(n.Data()))
			ok(t, os.CopyFS(n.Data(), os.DirFS(filepath.Join(backups, n.Name))))
		}
		ok(t, survivor.Start())
		c.await(func() error { _, err := c.recoveryOf(0).GetLastVotes(c.ctx, new(wire.Empty)); return err })
		c.restart(c.Members[1:]...)
		c.recover()
		c.receiptFrom(c.doors(nil)[1], late)
		c.scoreOver(5, c.submit(k.linear(1)))
		c.audit()
	})
}

// recoveryOf calls a member as itself.
func (c *cluster) recoveryOf(member int) wireconnect.RecoveryServiceClient {
	l, err := link.Dial(c.keyOf(c.Members[member]), c.Trust.Genesis.Members[member], link.Routes{})
	ok(c.t, err)
	c.t.Cleanup(l.CloseIdleConnections)
	return wireconnect.NewRecoveryServiceClient(l, l.URL)
}

// checkAlone makes the checks of a member that takes the state of consensus from one peer.
func (c *cluster) checkAlone(trust *identity.Trust, given *wire.BootstrapState) error {
	return errors.Join(consensus.CheckBootstrapState(trust, nil, given.Checkpoint, given), consensus.CheckTurns(c.roster(), given))
}

func TestOneMemberCannotGiveAFalseStateOfConsensus(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	c.grow(1)
	var good *wire.BootstrapState
	c.await(func() (err error) {
		good, err = c.recoveryOf(0).GetBootstrapState(c.ctx, &wire.Moment{Height: c.Client.Height()})
		return err
	})
	ok(t, c.checkAlone(c.Trust, good))
	for name, spoil := range map[string]func(*cmtstate.State){
		"another chain":         func(s *cmtstate.State) { s.ChainID += "x" },
		"another last block":    func(s *cmtstate.State) { s.LastBlockID.Hash[0] ^= 1 },
		"another time":          func(s *cmtstate.State) { s.LastBlockTime = s.LastBlockTime.Add(time.Hour) },
		"other results":         func(s *cmtstate.State) { s.LastResultsHash[0] ^= 1 },
		"smaller blocks":        func(s *cmtstate.State) { s.ConsensusParams.Block.MaxBytes /= 2 },
		"other last voters":     func(s *cmtstate.State) { s.LastValidators.Validators[0].VotingPower = 100 },
		"other voters":          func(s *cmtstate.State) { s.Validators.Validators[0].VotingPower = 100 },
		"other voters after it": func(s *cmtstate.State) { s.NextValidators.Validators[0].VotingPower = 100 },
		"other turns":           passTurn,
	} {
		var (
			s   cmtstate.State
			err error
			lie = proto.CloneOf(good)
		)
		ok(t, s.Unmarshal(lie.State))
		spoil(&s)
		lie.State, err = s.Marshal()
		ok(t, err)
		if c.checkAlone(c.Trust, lie) == nil {
			t.Errorf("it took a state with %s", name)
		}
	}
}

// passTurn swaps two members' turns to propose. A member that goes by that rejects their proposals from then on.
func passTurn(s *cmtstate.State) {
	a, b := s.NextValidators.Validators[0], s.NextValidators.Validators[1]
	if a.ProposerPriority == b.ProposerPriority+1 { // the swap would then change nothing
		a, b = b, a
	}
	a.ProposerPriority, b.ProposerPriority = b.ProposerPriority+1, a.ProposerPriority-1
}

// The turns then depend on the height of each replacement, which only the ledger's state names.
func TestOneMemberCannotGiveFalseTurnsAfterAReplacement(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	newcomer, card, err := c.Newcomer("newcomer")
	ok(t, err)
	c.Members[3].Kill()
	c.restart(newcomer)
	ok(t, c.Change(c.ctx, &wire.Change{Threshold: 3, Retire: c.Members[3].Name, Admit: card}))
	c.grow(2)
	var lie *wire.BootstrapState
	c.await(func() (err error) {
		lie, err = c.recoveryOf(0).GetBootstrapState(c.ctx, &wire.Moment{Height: c.Client.Height()})
		return err
	})
	own, err := c.recoveryOf(0).GetLastVotes(c.ctx, new(wire.Empty))
	ok(t, err)
	trust, err := c.Trust.Extend(own.Handovers)
	ok(t, err)
	ok(t, c.checkAlone(trust, lie))

	var s cmtstate.State
	ok(t, s.Unmarshal(lie.State))
	passTurn(&s)
	lie.State, err = s.Marshal()
	ok(t, err)
	if c.checkAlone(trust, lie) == nil {
		t.Error("it took a state with other turns")
	}
}
