package e2e

import (
	"os"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/link"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
	"github.com/tallyboard/tallyboard/internal/protocol/wire/wireconnect"
)

// awaitVoteOf waits until one member holds a vote from another at a height.
func (c *cluster) awaitVoteOf(voter, holder *local.Node, height uint64) {
	c.t.Helper()
	l, err := link.Dial(c.keyOf(voter), c.cardOf(holder), link.Routes{})
	ok(c.t, err)
	defer l.CloseIdleConnections()
	c.await(func() error {
		var last cmtproto.Vote
		if held, _ := wireconnect.NewRecoveryServiceClient(l, l.URL).GetLastVotes(c.ctx, new(wire.Empty)); len(held.GetVotes()) > 0 {
			ok(c.t, last.Unmarshal(held.Votes[0]))
		}
		return atLeast(int(height), int(last.Height), "is the height of the last vote")
	})
}

// Nobody lies here. All stop in the middle of a round, as in a power cut, and one comes back on an empty disk.
// A peer that is starting too says that it holds no vote from that member, though it has one on its disk.
func TestAMemberThatLostItsDiskSignsNothingTwiceWhenAllRestart(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	height, order := c.atRest()
	proposer, away, holder, wiped := order[0], order[1], order[2], order[3]
	proposer.Kill()
	away.Kill()
	invited := make(chan error, 1)
	holder.Pause() // so that it votes second, and its own vote takes the other to its disk
	go func() { invited <- c.inviteWithin(2 * goesOnWithin) }()
	c.offerAt(wiped)
	c.awaitVoteOf(wiped, wiped, height)
	holder.Resume()
	c.awaitVoteOf(wiped, holder, height)
	c.awaitVoteOf(holder, holder, height)
	holder.Kill()
	wiped.Kill()
	ok(t, os.RemoveAll(wiped.Data()))

	c.restart(wiped, holder, proposer)
	c.awaitStopped(wiped)
	c.restart(away)
	ok(t, <-invited)
	c.grow(4)
	time.Sleep(watchFor)
	if lie, err := c.Client.Lie(c.ctx, 1); err == nil {
		t.Errorf("%s is on record as a liar: double votes %v", lie.Liar.Name, lie.DoubleSigning.GetVotes())
	}
}

// Nobody lies here either. The only peer that heard a member's vote is away while that member comes back on an empty disk.
func TestAMemberThatLostItsDiskSignsNothingTwiceWhileItsOnlyWitnessIsAway(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	height, order := c.atRest()
	proposer, away, holder, wiped := order[0], order[1], order[2], order[3]
	proposer.Kill()
	away.Kill()
	c.offerAt(wiped)
	c.awaitVoteOf(wiped, holder, height)
	holder.Pause()
	wiped.Kill()
	ok(t, os.RemoveAll(wiped.Data()))

	c.restart(wiped, away, proposer)
	c.awaitStopped(wiped)
	holder.Resume()
	ok(t, c.inviteWithin(2*goesOnWithin))
	c.grow(4)
	time.Sleep(watchFor)
	if lie, err := c.Client.Lie(c.ctx, 1); err == nil {
		t.Errorf("%s is on record as a liar", lie.Liar.Name)
	}
}

// A liar fills the logs of votes, so that they drop what follows, the members' own votes too.
// After a restart each member is in round 0, and its signer refuses to sign there.
func TestMembersWhoseLogsALiarFilledGoOnAfterARestart(t *testing.T) {
	for name, megabytes := range map[string]int{"not filled": 0, "filled": 140} {
		t.Run(name, func(t *testing.T) {
			c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
			height, order := c.atRest()
			late, others := order[1], order[2:]
			liar := c.takeOverHonestly(order[0], height, others...)
			late.Kill()

			block := liar.block()
			_, proposal := liar.proposal(0, block, liar.encode(block))
			_, large := liar.proposal(0, block, paddedTo(65_000, liar.encode(block)))
			ignored := *large[1].(*cmtconsensus.BlockPartMessage)
			ignored.Height++
			for range megabytes << 20 / 65_000 {
				liar.send(others, &ignored)
			}
			liar.send(others, proposal...)
			for _, n := range others {
				liar.voteOf(n, 0, prevote)
			}
			liar.send(others, liar.vote(0, prevote, noBlock), liar.vote(0, precommit, noBlock))
			for _, n := range others {
				liar.voteOf(n, 1, prevote)
			}
			liar.leave()

			each(others, (*local.Node).Stop)
			c.restart(order[1:]...)
			ok(t, c.inviteWithin(goesOnWithin))
		})
	}
}
