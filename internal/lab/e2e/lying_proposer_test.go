package e2e

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	cmtconsensus "github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallyboard/tallyboard/internal/lab/local"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// In each of these tests one member of four lies, and all the others are honest.

// goesOnWithin is how long three honest members get for one block.
const goesOnWithin = 30 * time.Second

// paddedTo adds a field that no decoder knows to an encoded block, which leaves its hash as it is.
func paddedTo(size int, data []byte) []byte {
	data = protowire.AppendTag(slices.Clone(data), 15, protowire.BytesType)
	return protowire.AppendBytes(data, make([]byte, size-len(data)-3))
}

// expectAlive fails the test for each member that has stopped, and starts it again, as a service manager would. It does that three times.
func (c *cluster) expectAlive(members ...*local.Node) {
	c.t.Helper()
	for start := range 3 {
		time.Sleep(watchFor)
		for _, n := range members {
			if n.PID() == 0 {
				c.t.Errorf("%s has stopped, after %d restarts", n.Name, start)
				c.restart(n)
			}
		}
	}
}

// A vote is stamped a millisecond after the proposed block, even one that is invalid. The year 10000 cannot be encoded.
func TestAProposalWithAWildTimeStopsNoMember(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}, mayStop: true})
	height, order := c.atRest()
	honest := order[1:]
	liar := c.takeOver(order[0], height, honest...)

	block := liar.block()
	block.Time = time.Date(9999, 12, 31, 23, 59, 59, 999_999_999, time.UTC)
	_, proposal := liar.proposal(0, block, paddedTo(int(types.BlockPartSizeBytes), liar.encode(block)))
	// Fifteen parts that are ignored make the real one fill a page of the log of votes, which is then written to disk.
	ignored := *proposal[1].(*cmtconsensus.BlockPartMessage)
	ignored.Height++
	liar.send(honest, slices.Repeat([]cmtconsensus.Message{&ignored}, 15)...)
	liar.send(honest, proposal...)
	time.Sleep(time.Second)
	liar.leave()

	c.expectAlive(honest...)
	ok(t, c.inviteWithin(goesOnWithin))
}

// Votes name a block's hash and the hash of its parts. One member holds the right block in other parts.
func TestOneBlockInTwoEncodingsStopsNoMember(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}, mayStop: true})
	height, order := c.atRest()
	honest, victim, others := order[1:], order[1:2], order[2:]
	liar := c.takeOver(order[0], height, honest...)

	block := liar.block()
	id, plain := liar.proposal(0, block, liar.encode(block))
	_, padded := liar.proposal(0, block, paddedTo(30_000, liar.encode(block)))
	liar.send(victim, padded[0])
	liar.send(others, plain[0])
	liar.send(victim, padded[1:]...)
	time.Sleep(300 * time.Millisecond)
	liar.send(others, plain[1:]...)
	liar.send(others, liar.vote(0, prevote, id))
	liar.send(honest, liar.vote(0, precommit, id))
	time.Sleep(time.Second)
	liar.leave()

	c.expectAlive(honest...)
	ok(t, c.inviteWithin(goesOnWithin))
}

// cutOffAtTurn returns a cluster at rest, and a cable to the member who is last in the order of proposers.
func cutOffAtTurn(t *testing.T) (c *cluster, cut *cable, height uint64, order []*local.Node) {
	cut = &cable{t: t, member: 3}
	c = start(t, setup{tasks: []*task{newTask("sepsis", 5)}, configure: cut.route})
	for height, order = c.atRest(); slices.Index(order, c.Members[cut.member]) < 2; height, order = c.atRest() {
		ok(t, c.inviteWithin(goesOnWithin)) // two blocks
	}
	if order[2] == c.Members[cut.member] {
		order[2], order[3] = order[3], order[2] // no test comes to their rounds
	}
	return c, cut, height, order
}

// A member that is locked on one block stamps its precommit for that block after another, invalid one that it was sent.
// The liar only has to reach that member before the others do.
func TestOneLiarCannotMoveTheLedgersTime(t *testing.T) {
	for name, years := range map[string]int{"by 50 years": 50, "by 200 years": 200} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The attack needs honest members to beat their timeouts. If they do not, its outcome is checked all the same, and it is made again.
			for try, landed := 0, false; !landed && !t.Failed(); try++ {
				if try == 12 {
					t.Fatal("the attack never came in time, so nothing was tested")
				}
				t.Run(fmt.Sprint("try ", try), func(t *testing.T) { // which waits for the parallel test within it
					t.Run("attack", func(t *testing.T) { landed = tryToMoveTheTime(t, years) })
				})
			}
		})
	}
}

func tryToMoveTheTime(t *testing.T, years int) (landed bool) {
	c, cut, height, order := cutOffAtTurn(t)
	a, b, slow := order[0], order[2], order[3]
	liar := c.takeOverHonestly(order[1], height, a, b, slow) // a lost link would have it wait for a vote for good
	cut.Lock()
	mend := sync.OnceFunc(cut.Unlock)
	defer mend()
	time.Sleep(watchFor)

	c.offerAt(a)
	landed = liar.stampWildly(a, b, slow, years)
	t.Logf("every step of the attack came in time: %v", landed)
	liar.leave()
	mend()

	invited := c.inviteWithin(goesOnWithin)
	view, err := c.Client.Consortium(c.ctx)
	ok(t, err)
	if at := time.UnixMilli(view.At().TimeMs); time.Until(at) > time.Minute {
		t.Fatalf("the ledger's time is %v", at.UTC())
	}
	ok(t, invited)
	return landed
}

// stampWildly gives up if a member votes for no block, as it does when a message comes too late.
func (s *scripted) stampWildly(a, b, slow *local.Node, years int) (landed bool) {
	// Round 0 has an honest block, on which only the slow member locks.
	proposal := awaitHeard(s, "the proposal", func(*cmtconsensus.ProposalMessage) bool { return true })
	part := awaitHeard(s, "its part", func(*cmtconsensus.BlockPartMessage) bool { return true })
	id := proposal.Proposal.BlockID
	s.send(to(slow), proposal, part)
	if !s.votedFor(id, 0, prevote, a, b, slow) {
		return false
	}
	s.send(to(slow), s.voteOf(a, 0, prevote), s.voteOf(b, 0, prevote))
	s.voteOf(slow, 0, precommit)
	s.send(to(a, b), s.vote(0, prevote, noBlock), s.vote(0, precommit, noBlock))

	// In round 1 the liar proposes that block again, and to the slow member one with a wild time.
	s.awaitRound(a, 1)
	s.awaitRound(b, 1)
	s.send(to(a, b), s.proposalOf(1, id), part)
	wild := s.block()
	wild.Time = time.Now().AddDate(years, 0, 0).UTC()
	_, wildProposal := s.proposal(1, wild, s.encode(wild))
	if !s.votedFor(id, 1, prevote, a, b) {
		return false
	}
	s.send(to(slow), s.voteOf(a, 1, prevote), s.voteOf(b, 1, prevote), s.vote(1, prevote, id))
	s.awaitRound(slow, 1)
	s.send(to(slow), wildProposal...)
	if !s.votedFor(id, 1, precommit, slow) {
		return false
	}
	honestVote := s.voteOf(slow, 1, precommit)
	s.c.t.Logf("%s, which is honest, signed %v", slow.Name, honestVote.Vote)
	s.send(to(a, b, slow), honestVote, s.voteAt(wild.Time, 1, precommit, id))
	time.Sleep(100 * time.Millisecond)
	s.send(to(a, b), s.vote(1, prevote, id))
	s.awaitDecided(a)
	s.awaitDecided(b)
	return true
}

// The rule on absence counts blocks from f+1 proposers, so one member must not be able to propose in the others' names.
func TestAProposerCannotPassForAnother(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	height, order := c.atRest()
	honest, framed := order[1:], order[3]
	liar := c.takeOver(order[0], height, honest...)
	block := liar.block()
	block.ProposerAddress = liar.addressOf(framed)
	_, proposal := liar.proposal(0, block, liar.encode(block))
	liar.send(honest, proposal...)
	time.Sleep(time.Second)
	liar.leave()
	ok(t, c.inviteWithin(goesOnWithin))

	id := slices.Index(c.Members, framed)
	page, err := c.doors(nil)[id].GetBlocks(c.ctx, &wire.BlocksRequest{From: height, To: height})
	ok(t, err)
	decided, err := wire.Decode[wire.Block](page.Blocks[0])
	ok(t, err)
	if int(decided.Proposer) == id && decided.TimeMs == block.Time.UnixMilli() {
		t.Errorf("%s proposed block %d, and the ledger says that %s did", order[0].Name, height, framed.Name)
	}
}

// CometBFT also accepts its former median, which among 2f+1 votes is the fth earliest.
func TestABlocksTimeIsNotBeforeEveryHonestVote(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	height, order := c.atRest()
	honest := order[1:]
	liar := c.takeOver(order[0], height, honest...)

	// Its last commit has two honest votes, and its own, stamped just after the last block.
	early, earliest, kept := liar.state.LastBlockTime.Add(time.Nanosecond), time.Now(), 0
	liar.height--
	own := liar.voteAt(early, liar.last.Round, precommit, liar.last.BlockID).Vote
	liar.height++
	for i, signature := range liar.last.Signatures {
		if signature.BlockIDFlag == types.BlockIDFlagCommit && signature.Timestamp.Before(earliest) {
			earliest = signature.Timestamp // all were cast honestly, and another proposer may go by any three
		}
		if i == int(own.ValidatorIndex) {
			liar.last.Signatures[i] = own.CommitSig()
		} else if signature.BlockIDFlag == types.BlockIDFlagCommit && kept < 2 {
			kept++
		} else {
			liar.last.Signatures[i] = types.NewCommitSigAbsent()
		}
	}
	block := liar.block()
	block.Time = early
	_, proposal := liar.proposal(0, block, liar.encode(block))
	liar.send(honest, proposal...)
	time.Sleep(time.Second)
	liar.leave()
	ok(t, c.inviteWithin(goesOnWithin))

	page, err := c.doors(nil)[slices.Index(c.Members, honest[0])].GetBlocks(c.ctx, &wire.BlocksRequest{From: height, To: height})
	ok(t, err)
	decided, err := wire.Decode[wire.Block](page.Blocks[0])
	ok(t, err)
	if decided.TimeMs < earliest.UnixMilli() {
		t.Errorf("block %d has the liar's time, %d ms before any honest vote", height, earliest.UnixMilli()-decided.TimeMs)
	}
}

// No member gets both of the liar's precommits before it decides. The next block holds one, and one member has had the other.
func TestALiarThatGivesEachMemberOneVoteGoesOnRecord(t *testing.T) {
	c := start(t, setup{tasks: []*task{newTask("sepsis", 5)}})
	height, order := c.atRest()
	honest, told := order[1:], order[3]
	liar := c.takeOver(order[0], height, honest...)
	block := liar.block()
	id, proposal := liar.proposal(0, block, liar.encode(block))
	liar.send(honest, liar.vote(0, precommit, id))
	for _, n := range honest { // so that whoever proposes the next block has it
		c.awaitVoteOf(order[0], n, height)
	}
	liar.send(honest, proposal...)
	liar.awaitDecided(told)
	c.grow(4)

	c.await(func() error {
		liar.dial(told)
		liar.send(to(told), liar.vote(0, precommit, noBlock))
		_, err := c.Client.Lie(c.ctx, 1)
		return err
	})
	if lie, _ := c.Client.Lie(c.ctx, 1); lie.Liar.Name != order[0].Name || !lie.DoubleSigning.GetVotes() {
		t.Errorf("the lie on record is %v", lie)
	}
}
