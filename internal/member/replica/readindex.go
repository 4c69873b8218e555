package replica

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyboard/tallyboard/internal/protocol/checkpoint"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// ErrNotCurrent means that this member cannot show that it is up to date, so its answer might go back in time.
var ErrNotCurrent = errors.New("this member cannot confirm with a quorum that it is current; ask another, or try again")

const (
	patience  = 2 * time.Second
	pingAgain = 400 * time.Millisecond
	// pollGapEach, for each member, is how long after one poll the next may begin while that still runs. No more than mostPolls run at once.
	pollGapEach, mostPolls = 3 * time.Millisecond, 8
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
	nonce         uint64
	answers       map[uint32]*wire.SignedHeight // each with a good signature, or with none
	done          chan struct{}
	began, pinged time.Time
	confirming
}

// polls lets any number of requests share one round trip. A request joins the next poll, and never a
// running one, whose answers may be from before the request came.
type polls struct {
	running []*poll // oldest first
	next    *poll
}

// AwaitReadIndex returns once the certified state is at least as new as any that a client could
// have seen, through any member, before the call.
func (r *Replica) AwaitReadIndex(ctx context.Context) error {
	joined, _ := r.joinPoll(nil)
	return r.awaitPoll(ctx, joined)
}

// joinPoll returns the next poll, and the place in it of the reader, which may be nil.
func (r *Replica) joinPoll(reader *wire.Reader) (joined *poll, place int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.polls.next == nil {
		r.polls.next = &poll{nonce: rand.Uint64(), answers: map[uint32]*wire.SignedHeight{}, done: make(chan struct{})}
		if left := r.untilNextPoll(); left > 0 {
			r.settleAfter(left)
		}
	}
	joined, place = r.polls.next, len(r.polls.next.readers)
	if reader != nil && place < mostReaders {
		joined.readers = append(joined.readers, reader)
	}
	r.settlePoll()
	return joined, place
}

func (r *Replica) awaitPoll(ctx context.Context, joined *poll) error {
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
			for _, p := range r.polls.running {
				if time.Since(p.pinged) >= pingAgain {
					r.ping(p)
				}
			}
			r.settlePoll()
			r.mu.Unlock()
		}
	}
}

func (r *Replica) untilNextPoll() time.Duration {
	running := r.polls.running
	if len(running) == 0 {
		return 0
	}
	return time.Duration(len(r.latest().membership.Roster.Members))*r.pollGapEach - time.Since(running[len(running)-1].began)
}

func (r *Replica) settleAfter(delay time.Duration) {
	r.afterFunc(delay, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if !r.closed {
			r.settlePoll()
		}
	})
}

// settlePoll ends the polls that have their answers, and then starts the next if that is due.
func (r *Replica) settlePoll() {
	for {
		var running []*poll
		for _, p := range r.polls.running {
			if answers := r.quorumFor(p); answers != nil && r.conclude(p, answers) {
				close(p.done)
			} else {
				running = append(running, p)
			}
		}
		r.polls.running = running
		next := r.polls.next
		if next == nil || len(running) >= mostPolls || r.untilNextPoll() > 0 {
			return
		}
		r.polls.running, r.polls.next, next.began = append(running, next), nil, time.Now()
		r.frame(next)
		r.ping(next)
	}
}

// quorumFor returns the answers that are not ahead of the certified state, or nil if those are no quorum's.
func (r *Replica) quorumFor(p *poll) (notAhead []*wire.SignedHeight) {
	if r.certified == nil {
		return nil
	}
	members := r.certified.membership.Roster.Members
	for _, member := range members {
		if answer := p.answers[member.Id]; answer != nil && answer.Height <= r.certified.at.Height {
			notAhead = append(notAhead, answer)
		}
	}
	if len(notAhead) < identity.Quorum(len(members)) {
		return nil
	}
	return notAhead
}

func (r *Replica) ping(p *poll) {
	isFirst := p.pinged.IsZero()
	p.pinged = time.Now()
	if own := r.answer(1<<len(p.asked.Question.GetSeen()) - 1); own != nil { // it asks only about what it holds
		if p.asked.Question != nil && p.asked.Roster == r.latest().at.Roster {
			p.asked.Sign(r.Key, own)
		}
		p.record(own)
	}
	ping := &wire.GossipMessage{Is: &wire.GossipMessage_Ping{Ping: &wire.ReadIndex{Nonce: p.nonce, Question: p.asked.Question}}}
	if isFirst {
		r.Peers.Broadcast(ping)
		return
	}
	for _, member := range identity.PastAndPresent(r.latest().membership.Roster) {
		if p.answers[member.Id] == nil { // or a member that is slow would have each of its peers sign again and again
			r.Peers.Send(member.Id, ping)
		}
	}
}

// answer returns what this member would tell a poll now, unsigned, or nil if it may tell nothing. It needs mu.
func (r *Replica) answer(holds uint32) *wire.SignedHeight {
	if r.abstaining || r.handingOver() {
		return nil
	}
	return &wire.SignedHeight{Member: r.latest().membership.self, Height: r.claimedHeight(), Holds: holds}
}

// record keeps a member's first answer. A later one could only be higher.
func (p *poll) record(answer *wire.SignedHeight) {
	if p.answers[answer.Member] == nil {
		p.answers[answer.Member] = answer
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
	question := ping.GetQuestion()
	if question != nil && !checkpoint.IsQuestion(question) {
		return
	}
	var holds uint32
	for i, seen := range question.GetSeen() {
		if r.holds(seen) {
			holds |= 1 << i
		}
	}
	r.mu.Lock()
	own, at, asked := r.answer(holds), r.latest().at, r.pollOn(question)
	r.mu.Unlock()
	if own == nil {
		return
	}
	if question != nil {
		asked.Sign(r.Key, own)
	}
	head := &wire.Checkpoint{Height: at.Height, History: at.History, Generation: at.Generation}
	pong := &wire.ReadIndex{Nonce: ping.GetNonce(), Height: own.Height, Head: head, Generation: asked.Generation, Holds: holds, Signature: own.Signature}
	r.Peers.Send(from, &wire.GossipMessage{Is: &wire.GossipMessage_Pong{Pong: pong}})
}

// Ponged takes a peer's answer to a poll.
func (r *Replica) Ponged(from uint32, pong *wire.ReadIndex) {
	p := r.pollThatLacks(from, pong.GetNonce())
	if p == nil || !bytes.Equal(pong.GetGeneration(), r.generation.ID()) || r.IsOfOtherHistory(pong.GetHead()) {
		return
	}
	answer := &wire.SignedHeight{Member: from, Height: pong.GetHeight(), Holds: pong.GetHolds(), Signature: pong.GetSignature()}
	if p.asked.Question == nil || !p.asked.SignedBy(identity.MemberByID(p.roster, from), answer) {
		answer.Signature = nil // the link shows this member whose word it is, though it can show no reader
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	p.record(answer)
	r.settlePoll()
}

// pollThatLacks returns the running poll with a nonce, or nil if there is none or the member has answered it.
func (r *Replica) pollThatLacks(member uint32, nonce uint64) *poll {
	r.mu.Lock()
	defer r.mu.Unlock()
	if i := slices.IndexFunc(r.polls.running, func(p *poll) bool { return p.nonce == nonce && p.answers[member] == nil }); i >= 0 {
		return r.polls.running[i]
	}
	return nil
}
