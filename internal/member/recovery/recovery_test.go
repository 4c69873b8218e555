package recovery

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"testing"
	"testing/synctest"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/tallyboard/tallyboard/internal/host/original"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/ledger"
	lt "github.com/tallyboard/tallyboard/internal/ledger/ledgertest"
	"github.com/tallyboard/tallyboard/internal/member/blobs"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/consensus/consensustest"
	"github.com/tallyboard/tallyboard/internal/member/membership"
	"github.com/tallyboard/tallyboard/internal/member/membertest"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A testStart is one start of member 0, on a real replica and signer. The test plays the other members.
type testStart struct {
	*Recovery
	member *membertest.Member
	peers  *membertest.Peers
	life   context.Context
}

// newStart begins a start in a data folder. No block of consensus is on its disk, as if that were empty.
func newStart(t *testing.T, m *membertest.Member, dir string) *testStart {
	lt.Must(0, original.Stamp(dir))
	return startIn(t, m, dir)
}

// startIn takes the folder as it is, so a new one is not intact.
func startIn(t *testing.T, m *membertest.Member, dir string) *testStart {
	life, fail := context.WithCancelCause(t.Context())
	s := &testStart{member: m, peers: new(membertest.Peers), life: life}
	log := slog.New(slog.DiscardHandler)
	s.Recovery = lt.Must(New(Config{
		Dir: dir, Ticket: new(Ticket), Replica: m.Replica, Peers: s.peers, Log: log, Fail: fail,
		Signer:     lt.Must(consensus.OpenSigner(m.Replica.DB, m.Member(0), m.Trust)),
		Membership: lt.Must(membership.Open(membership.Config{Dir: dir, Key: m.Member(0), Replica: m.Replica, Peers: s.peers, Log: log, Fail: fail})),
	}))
	return s
}

// hearFrom runs the first stage, with one answer from each of the first peers.
func (s *testStart) hearFrom(answers ...*wire.LastVotes) error {
	for i, answer := range answers {
		s.peers.Answer(uint32(i+1), answer)
	}
	return s.FetchLastVotes(s.life)
}

// prevote returns the member's signed vote at a height, in a round that it cannot have reached before, or nil if its signer gives none.
func (s *testStart) prevote(height uint64) []byte { return s.prevoteIn(height, 7) }

func (s *testStart) prevoteIn(height uint64, round int32) []byte {
	return s.voteIn(height, round, cmtproto.PrevoteType)
}

func (s *testStart) voteIn(height uint64, round int32, kind cmtproto.SignedMsgType) []byte {
	address := lt.Must(s.Signer.GetPubKey()).Address()
	vote := &cmtproto.Vote{Type: kind, Height: int64(height), Round: round, Timestamp: time.Now(), ValidatorAddress: address}
	if s.Signer.SignVote(ledger.ChainID(s.member.Trust.ID, nil), vote) != nil {
		return nil
	}
	return lt.Must(vote.Marshal())
}

// decided returns member 0 with a disk on which consensus has decided the consortium's last block.
func decided(t *testing.T, c *lt.Consortium) *membertest.Member {
	m := membertest.New(t, c)
	var keys []*identity.Key
	for _, id := range c.Everyone() {
		keys = append(keys, c.Member(id))
	}
	lt.Must(0, consensustest.Decide(m.Replica.DB, c.Trust, keys, c.At))
	return m
}

func TestAStartWaitsForAQuorumThatKnowsIt(t *testing.T) {
	m := decided(t, lt.New(4))
	synctest.Test(t, func(t *testing.T) {
		s, done := newStart(t, m, t.TempDir()), make(chan struct{})
		current := &wire.LastVotes{Height: m.At.Height}
		go func() {
			defer close(done)
			lt.Must(0, s.hearFrom(current, &wire.LastVotes{Stranger: true}))
		}()
		time.Sleep(time.Hour)
		if wait.Closed(done) || !errors.Is(s.CaughtUp(s.life), ErrStarting) {
			t.Fatal("it went on with one peer, and another that took it for a stranger")
		}
		s.peers.Answer(2, current)
		time.Sleep(time.Second)
		if !wait.Closed(done) {
			t.Fatal("it waits for the last peer too")
		}
	})
}

func TestOneLiarCannotKeepACurrentMemberFromVoting(t *testing.T) {
	m := decided(t, lt.New(4))
	s, current := newStart(t, m, t.TempDir()), &wire.LastVotes{Height: m.At.Height}
	lt.Must(0, s.hearFrom(&wire.LastVotes{Height: math.MaxUint64, Votes: [][]byte{[]byte("junk")}}, current, current))
	if s.mustRebuild() || s.prevote(m.At.Height+1) == nil {
		t.Error("it took its disk for an old one")
	}
}

func TestOnePeerThatHoldsAForgottenVoteShowsThatTheDiskIsOld(t *testing.T) {
	m := decided(t, lt.New(4))
	next, dir := m.At.Height+1, t.TempDir()
	forgotten := newStart(t, m, dir).prevote(next) // signed, and never stored
	current := &wire.LastVotes{Height: m.At.Height}
	s := newStart(t, m, dir)
	lt.Must(0, s.hearFrom(current, &wire.LastVotes{Height: m.At.Height, Votes: [][]byte{forgotten}}))
	if s.prevote(next+1) != nil {
		t.Error("it voted before it had rebuilt")
	}

	// The peer has restarted too, so nobody can tell any longer. The mark in the folder must.
	s = startIn(t, m, dir)
	lt.Must(0, s.hearFrom(current, current))
	if s.prevote(next+1) != nil {
		t.Error("a second start voted before it had rebuilt")
	}
}

func TestAMemberOnAnEmptyDiskVotesOnlyOnceItHasThePendingModels(t *testing.T) {
	c := lt.New(4)
	c.Launch(c.Spec("sepsis"), []uint64{10, 10, 10, 10, 10}, "ada")
	c.Save("ada", "sepsis", "a model")
	m, dir := membertest.New(t, c), t.TempDir()
	model := m.Hold([]byte("a model"))
	s, current := startIn(t, m, dir), &wire.LastVotes{Height: c.At.Height}
	s.Blobs = lt.Must(blobs.Open(t.Context(), blobs.Config{Dir: dir, Replica: m.Replica, Peers: m, Log: s.Log, Replicated: func(error) {}}))
	defer s.Blobs.Close()

	lt.Must(0, s.hearFrom(current, current))
	if s.prevote(c.At.Height) != nil {
		t.Error("it voted on an empty disk")
	}
	s.OrderNonce = func(context.Context) (uint64, bool) { return c.At.Height, true }
	lt.Must(0, s.Join(s.life))
	if s.prevote(c.At.Height+1) != nil {
		t.Error("it voted without the model")
	}
	s.Signer = lt.Must(consensus.OpenSigner(m.Replica.DB, m.Member(0), m.Trust)) // with no vote to cast later
	s.Signer.Withhold()
	lt.Must(0, s.Rebuild(s.life))
	if _, err := s.Blobs.Held(blobs.Model(model)); err != nil || s.mustRebuild() || s.prevote(c.At.Height+1) == nil {
		t.Errorf("after the rebuild it must hold the model and vote; the model: %v", err)
	}
	if !s.CatchUp(s.life) || s.CaughtUp(s.life) != nil {
		t.Error("it does not answer once a quorum has confirmed that it is current")
	}
}

func TestItStartsAgainWhenAPeerKnowsOfNewerMembers(t *testing.T) {
	c := lt.New(4)
	s := newStart(t, decided(t, c), t.TempDir())
	later := c.Clone()
	later.Change(later.Replacement(3, 4))
	err := s.hearFrom(&wire.LastVotes{Handovers: later.Certify(later.At).Handovers})
	if !errors.Is(err, ErrStartAgain) {
		t.Errorf("it gave %v", err)
	}
}

// F270. One peer is down, and another can be reached only through the one that answers.
func TestAnIntactMemberStartsAtOneEndOfACutLink(t *testing.T) {
	m := decided(t, lt.New(4))
	synctest.Test(t, func(t *testing.T) {
		var first *wire.VotesAnswer
		for _, replayed := range []bool{false, true} {
			s, current := newStart(t, m, t.TempDir()), &wire.LastVotes{Height: m.At.Height, Current: true}
			s.peers.Answer(2, current)
			s.peers.Gossiped = func(message *wire.GossipMessage) {
				if asked := message.GetVotesQuestion(); asked != nil {
					if !replayed {
						first = AnswerTo(asked, &wire.LastVotes{Height: m.At.Height}).GetVotesAnswer()
					}
					s.Answered(1, first)
				}
			}
			minute, cancel := context.WithTimeout(s.life, time.Minute)
			if err := s.FetchLastVotes(minute); (err != nil) != replayed {
				t.Errorf("with a forwarded answer, which is an earlier start's: %t, it gives %v", replayed, err)
			}
			cancel()
			synctest.Wait()
		}
	})
}
