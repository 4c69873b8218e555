package replica

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// ErrNotCurrent means that this member cannot show that it is up to date, so its answer might go back in time.
var ErrNotCurrent = errors.New("this member cannot confirm with a quorum that it is current; ask another, or try again")

const (
	patience  = 2 * time.Second
	pingAgain = 400 * time.Millisecond
)

// A poll asks every member for its height. It does the work of raft's read index.
//
// A poll succeeds once a quorum has answered with heights no greater than this member's certified height. Any
// later certificate needs a quorum's signatures, and two quorums share an honest member, which would have answered
// with that later height. So no later certificate existed when the poll began, and no client can have seen one.
// A liar that claims a great height is merely not counted.
//
// That argument fails across a handover, since the quorums of two rosters need not share an honest member. So a
// member that is ready to sign a handover answers no poll until it has run the handover's block. The new roster
// signs nothing before a quorum of the old one has signed the handover, and by then that quorum is either silent
// or answers with the greater height.
type poll struct {
	nonce   uint64
	heights map[uint32]uint64
	done    chan struct{}
	pinged  time.Time
}

// polls lets any number of requests share one round trip. A request joins the next poll, and never the
// running one, whose answers may be from before the request came.
type polls struct{ running, next *poll }

// AwaitReadIndex returns once the certified state is at least as new as any that a client could
// have seen, through any member, before the call.
func (r *Replica) AwaitReadIndex(ctx context.Context) error {
	r.mu.Lock()
	if r.polls.next == nil {
		r.polls.next = &poll{nonce: rand.Uint64(), heights: map[uint32]uint64{}, done: make(chan struct{})}
	}
	joined := r.polls.next
	r.settlePoll()
	r.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		select {
		case <-joined.done:
			return nil
		case <-ctx.Done():
			return ErrNotCurrent
		case <-time.After(pingAgain):
			r.mu.Lock()
			if p := r.polls.running; p != nil && time.Since(p.pinged) >= pingAgain {
				r.ping(p)
				r.settlePoll()
			}
			r.mu.Unlock()
		}
	}
}

// settlePoll ends the running poll if it has its answer, and then starts the next.
func (r *Replica) settlePoll() {
	for {
		if r.polls.running == nil {
			if r.polls.next == nil {
				return
			}
			r.polls.running, r.polls.next = r.polls.next, nil
			r.ping(r.polls.running)
		}
		if !r.answered(r.polls.running) {
			return
		}
		close(r.polls.running.done)
		r.polls.running = nil
	}
}

func (r *Replica) answered(p *poll) bool {
	if r.certified == nil {
		return false
	}
	notAhead, members := 0, r.certified.membership.Roster.Members
	for _, member := range members {
		if height, ok := p.heights[member.Id]; ok && height <= r.certified.at.Height {
			notAhead++
		}
	}
	return notAhead >= identity.Quorum(len(members))
}

func (r *Replica) ping(p *poll) {
	p.pinged = time.Now()
	if !r.abstaining && !r.handingOver() {
		p.record(r.latest().membership.self, r.claimedHeight())
	}
	r.Peers.Broadcast(&wire.GossipMessage{Is: &wire.GossipMessage_Ping{Ping: &wire.ReadIndex{Nonce: p.nonce}}})
}

// record keeps a member's first answer. A later one could only be higher.
func (p *poll) record(member uint32, height uint64) {
	if _, ok := p.heights[member]; !ok {
		p.heights[member] = height
	}
}

// Abstain sets whether the replica gives no signature, and answers no poll, not even its own. That is for a member on an empty or copied folder.
// It could otherwise help to certify a block of a generation that it has left, or to confirm a read that is older than a certificate
// which it has signed, and forgotten.
func (r *Replica) Abstain(abstaining bool) {
	r.mu.Lock()
	r.abstaining = abstaining
	if abstaining {
		delete(r.endorsements, r.latest().membership.self)
	}
	announcement := r.announce()
	r.mu.Unlock()
	r.Peers.Broadcast(announcement)
}

// Expect tells the replica of a height that is known to be decided. It answers polls with that height until it gets there.
func (r *Replica) Expect(height uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.floor = max(r.floor, height)
}

func (r *Replica) claimedHeight() uint64 { return max(r.latest().at.Height, r.floor) }

// handingOver lasts until the block after the handover, since the old members' votes decide that one too.
// A read that showed the new roster sooner would tell operators that they can do without a quorum of the old.
func (r *Replica) handingOver() bool {
	s := r.latest()
	return s.membership.Reconfiguration.GetReady() || (s.at.Roster > 0 && s.at.Height == s.membership.Roster.SinceHeight)
}

// Pinged answers a peer's poll.
func (r *Replica) Pinged(from uint32, ping *wire.ReadIndex) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.abstaining || r.handingOver() {
		return
	}
	at := r.latest().at
	head := &wire.Checkpoint{Height: at.Height, History: at.History, Generation: at.Generation}
	r.Peers.Send(from, &wire.GossipMessage{Is: &wire.GossipMessage_Pong{Pong: &wire.ReadIndex{Nonce: ping.GetNonce(), Height: r.claimedHeight(), Head: head, Generation: r.generation.ID()}}})
}

// Ponged takes a peer's answer to a poll.
func (r *Replica) Ponged(from uint32, pong *wire.ReadIndex) {
	if !bytes.Equal(pong.GetGeneration(), r.generation.ID()) || r.isOfOtherHistory(pong.GetHead()) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.polls.running; p != nil && p.nonce == pong.GetNonce() {
		p.record(from, pong.GetHeight())
		r.settlePoll()
	}
}
