package recovery

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/proto"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/consensus/consensustest"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// begin runs the first stage in the background.
func (s *testStart) begin() (done chan struct{}) {
	done = make(chan struct{})
	go func() {
		defer close(done)
		lt.Must(0, s.FetchLastVotes(s.life))
	}()
	return done
}

// handedOver returns member 0 just after the block in which member 4 has replaced member 3, and that block.
func handedOver(t *testing.T, c *lt.Consortium) (*membertest.Member, *wire.Decision) {
	change := c.Replacement(3, 4)
	c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.Approve(m, lt.ChangeMotion(change)) })...)
	c.Reshare()
	c.Accept(lt.Each(c.Quorum(), func(m uint32) []byte { return c.HandOver(m, change) })...)
	m := membertest.New(t, c)
	lt.Must(0, consensustest.Decide(m.Replica.DB, c.Trust, []*identity.Key{c.Member(0), c.Member(1), c.Member(2), c.Member(3)}, c.At))
	return m, lt.Must(consensus.DecisionAt(m.Replica.DB, c.At.Height))
}

// Member 0 decides the block after the handover with member 1 and with member 3, which leaves, and votes for the next.
// Then it loses its disk, and member 1 is slow. Member 2 and the newcomer have heard nothing of that, and nobody lies.
func TestAStartDuringAReplacementHearsTheMembersWhoStillVote(t *testing.T) {
	for _, disk := range []string{"a copy", "empty"} {
		t.Run(disk, func(t *testing.T) {
			c := lt.New(4)
			before := c.Clone()
			m, last := handedOver(t, c)
			forgotten := newStart(t, m, t.TempDir()).prevoteIn(c.At.Height+2, 0)
			if disk == "empty" {
				before.Trust = lt.Must(c.Trust.Extend(m.Replica.Membership().Handovers))
				m = membertest.New(t, before)
			}
			key := c.Member(3).VoteKey()
			hash := wire.Hash([]byte("the block after the handover"))
			lock := &cmtproto.Vote{
				Type: cmtproto.PrecommitType, Height: int64(c.At.Height + 1), Timestamp: time.Now(), ValidatorAddress: cmted25519.PrivKey(key).PubKey().Address(),
				BlockID: cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}},
			}
			lock.Signature = lt.Must(cmted25519.PrivKey(key).Sign(types.VoteSignBytes(ledger.ChainID(c.Trust.ID), lock)))
			synctest.Test(t, func(t *testing.T) {
				s, unaware := newStart(t, m, t.TempDir()), &wire.LastVotes{Height: c.At.Height, Last: last}
				s.peers.Answer(2, unaware)
				s.peers.Answer(4, unaware)
				done := s.begin()
				time.Sleep(time.Hour)
				s.peers.Answer(3, &wire.LastVotes{Height: c.At.Height, Heard: [][]byte{lt.Must(lock.Marshal())}})
				time.Sleep(time.Minute)
				if !wait.Closed(done) {
					t.Fatal("it waits though a quorum of those who vote is up")
				}
				s.Signer.Resume()
				if again := s.prevoteIn(c.At.Height+2, 0); again != nil && !slices.Equal(again, forgotten) {
					t.Error("it signs a second prevote in one round")
				}
			})
		})
	}
}

// The member that left may be dead. Once it has voted for the last time, the newcomer counts in its place.
func TestAStartAfterAReplacementDoesNotWaitForTheMemberThatLeft(t *testing.T) {
	c := lt.New(4)
	m, _ := handedOver(t, c)
	c.Block()
	m.CatchUp()
	synctest.Test(t, func(t *testing.T) {
		s := newStart(t, m, t.TempDir())
		s.peers.Answer(2, &wire.LastVotes{Height: c.At.Height})
		s.peers.Answer(4, &wire.LastVotes{Height: c.At.Height})
		done := s.begin()
		time.Sleep(time.Minute)
		if !wait.Closed(done) {
			t.Error("it waits for a member that votes no longer")
		}
	})
}

// Among 3f+1 members, all the witnesses in the first quorum to answer may be liars.
func TestAStartOnALostDiskWaitsAWhileForAnHonestWitness(t *testing.T) {
	for name, c := range map[string]struct {
		members  int
		original bool
		late     time.Duration // the last answer
		heard    bool
	}{
		"a slow witness":                   {4, false, 2 * time.Second, true},
		"a member that is dead":            {4, false, time.Hour, false},
		"its own folder":                   {4, true, 2 * time.Second, false},
		"any quorum has an honest witness": {12, false, 2 * time.Second, false},
	} {
		m := decided(t, lt.New(c.members))
		next, current, dir := m.At.Height+1, &wire.LastVotes{Height: m.At.Height}, t.TempDir()
		forgotten := newStart(t, m, t.TempDir()).prevoteIn(next, 8)
		synctest.Test(t, func(t *testing.T) {
			s := newStart(t, m, dir)
			s.disaster.copied = !c.original
			for id := 1; id < identity.Quorum(c.members); id++ {
				s.peers.Answer(uint32(id), current)
			}
			done := s.begin()
			time.Sleep(min(c.late, 5*time.Second))
			s.peers.Answer(uint32(c.members-1), &wire.LastVotes{Height: m.At.Height, Votes: [][]byte{forgotten}})
			<-done
			s.Signer.Resume()
			if heard := s.prevoteIn(next, 8) == nil; heard != c.heard {
				t.Errorf("%s: the last answer was awaited: %t", name, heard)
			}
		})
	}
}

// The member that left and member 1 are gone for good. Member 2 is starting too, and only the newcomer has a block from after their last.
func TestAStartStopsWaitingForTheFormerVotersOnceTheNewcomerProvesABlock(t *testing.T) {
	c := lt.New(4)
	before := c.Clone()
	m, last := handedOver(t, c)
	before.Trust = lt.Must(c.Trust.Extend(m.Replica.Membership().Handovers))
	newer, at := *c.Trust, proto.CloneOf(c.At)
	newer.Genesis, at.Height = proto.CloneOf(newer.Genesis), at.Height+consensus.Lag
	newer.Genesis.Members = before.Trust.Cards()
	db := membertest.New(t, lt.New(4)).Replica.DB
	lt.Must(0, consensustest.Decide(db, &newer, []*identity.Key{c.Member(0), c.Member(1), c.Member(2), c.Member(4)}, at))
	unaware, ahead := &wire.LastVotes{Height: c.At.Height, Last: last}, &wire.LastVotes{Height: at.Height, Last: lt.Must(consensus.DecisionAt(db, at.Height))}
	for disk, m := range map[string]*membertest.Member{"its own": m, "an empty": membertest.New(t, before)} {
		for when, first := range map[string]*wire.LastVotes{"at once": ahead, "later": unaware} {
			synctest.Test(t, func(t *testing.T) {
				s := newStart(t, m, t.TempDir())
				s.peers.Answer(2, unaware)
				s.peers.Answer(4, first)
				done := make(chan error, 1)
				go func() { done <- s.FetchLastVotes(s.life) }()
				time.Sleep(time.Minute)
				s.peers.Answer(4, ahead)
				select {
				case err := <-done:
					lt.Must(0, err)
				case <-time.After(time.Hour):
					t.Errorf("on %s disk it waits for members that vote no longer, though the newcomer shows that %s", disk, when)
				}
			})
		}
	}
}

// As TestAStartWaitsForAQuorumThatKnowsIt, but on a copy of the folder.
func TestAStartOnACopyWaitsForAQuorumAndThenOnlyThreeSecondsMore(t *testing.T) {
	m := decided(t, lt.New(4))
	synctest.Test(t, func(t *testing.T) {
		s, current := newStart(t, m, t.TempDir()), &wire.LastVotes{Height: m.At.Height}
		s.disaster.copied = true
		s.peers.Answer(1, current)
		s.peers.Answer(2, &wire.LastVotes{Stranger: true})
		done := s.begin()
		time.Sleep(time.Hour)
		if wait.Closed(done) {
			t.Fatal("it went on with one peer, and another that took it for a stranger")
		}
		s.peers.Answer(2, current)
		time.Sleep(time.Second + 3*time.Second)
		if !wait.Closed(done) {
			t.Fatal("it still waits for the last peer")
		}
	})
}
