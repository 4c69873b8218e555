package recovery

import (
	"bytes"
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A start must not need more links than consensus does. So it also asks by gossip, which other members forward round a cut.
// An answer that comes that way is signed, and holds a number that this start drew. So no carrier can change one, or bring an old one.

const nonceBytes = 16

// A question is one asking for the peers' last votes. It is safe for concurrent use.
type question struct {
	nonce []byte

	mu      sync.Mutex
	awaited map[uint32]chan *wire.LastVotes // by peer, until it has answered
}

func newQuestion(sources []mesh.Source) *question {
	q := &question{nonce: make([]byte, nonceBytes), awaited: map[uint32]chan *wire.LastVotes{}}
	rand.Read(q.nonce)
	for _, source := range sources {
		q.awaited[source.ID] = make(chan *wire.LastVotes, 1)
	}
	return q
}

// answersOf returns nil for a peer that is not awaited.
func (q *question) answersOf(peer uint32) chan *wire.LastVotes {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.awaited[peer]
}

func (q *question) settle(peer uint32) {
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.awaited, peer)
}

func (q *question) message(height uint64) *wire.GossipMessage {
	q.mu.Lock()
	defer q.mu.Unlock()
	asked := &wire.VotesQuestion{Nonce: q.nonce, Members: slices.Sorted(maps.Keys(q.awaited)), Height: height}
	return &wire.GossipMessage{Is: &wire.GossipMessage_VotesQuestion{VotesQuestion: asked}}
}

// askByGossip repeats a question until ctx ends, once direct calls have had their time.
func (r *Recovery) askByGossip(ctx context.Context, q *question) {
	crowding := 50 * consensus.Crowding(len(r.roster().Members))
	for ok := wait.For(ctx, surveyTimeout+crowding); ok; ok = wait.For(ctx, time.Second+crowding) {
		r.Peers.Broadcast(q.message(r.Height()))
		r.Peers.Broadcast(silence(true))
	}
}

// AnswerTo makes a peer's last votes fit for gossip. It returns nil for a question that is malformed.
func AnswerTo(asked *wire.VotesQuestion, votes *wire.LastVotes) *wire.GossipMessage {
	if len(asked.Nonce) != nonceBytes {
		return nil
	}
	if votes.Height <= max(asked.Height, votes.Certificate.GetCheckpoint().GetHeight()) {
		votes.Last = nil // it may be too long to forward, and the peer needs no further proof of this height
	}
	return &wire.GossipMessage{Is: &wire.GossipMessage_VotesAnswer{VotesAnswer: &wire.VotesAnswer{Nonce: asked.Nonce, Votes: votes}}}
}

// Answered takes a peer's last votes from gossip. It never waits.
func (r *Recovery) Answered(peer uint32, answer *wire.VotesAnswer) {
	if q := r.question.Load(); q != nil && answer.Votes != nil && bytes.Equal(answer.Nonce, q.nonce) {
		select {
		case q.answersOf(peer) <- answer.Votes:
		default:
		}
	}
}
