// Package submitter sees entries onto the ledger. It offers its member's own to those who are about to propose, if it can tell, and any other to all.
// It repeats the same bytes to all until a block holds them. So an outage adds no backlog.
package submitter

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	resendAfter = time.Second
	giveUpAfter = time.Minute
	// resendBytes is about the most that one round sends to all peers together. Repeating a backlog would keep it there.
	resendBytes = 1 << 20
	// pauseEach, for each peer, is the least time between two sendings to all. The more members, the slower the blocks, and the more who repeat theirs.
	pauseEach = 50 * time.Millisecond
)

var errNotOrdered = errors.New("the ledger has not ordered this entry; it needs a quorum of members, so try again when they are up")

// Peers sends messages to the other members, and may lose them.
type Peers interface {
	Broadcast(*wire.GossipMessage)
	Send(to uint32, message *wire.GossipMessage)
	Peers() int
}

// Submitter is safe for concurrent use.
type Submitter struct {
	key        *identity.Key
	consortium []byte
	peers      Peers
	offer      func(entry []byte) error // to this member's own consensus node

	// Drew, if it is set before any other use, is told of each entry that is only a nonce.
	Drew func(entry []byte)
	// Proposers, likewise, returns the members who are about to propose, or nil for all.
	Proposers func() []uint32

	debts *debts
	nonce atomic.Pointer[Pending] // one that was sent ahead, or nil

	mu      sync.Mutex
	pending map[[sha256.Size]byte]*Pending
}

// Pending is an entry on its way to the ledger.
type Pending struct {
	// At is the block that holds the entry. It is set once Wait has returned nil.
	At *wire.Moment

	entry   []byte
	sent    time.Time
	due     time.Time // to be sent again; under the submitter's lock
	done    chan struct{}
	verdict error // set before done is closed
}

// New returns the submitter of the member that holds key. It repeats nothing before [Submitter.Run].
func New(key *identity.Key, consortium []byte, peers Peers, offer func([]byte) error) *Submitter {
	return &Submitter{key: key, consortium: consortium, peers: peers, offer: offer, Proposers: func() []uint32 { return nil }, debts: newDebts(), pending: map[[sha256.Size]byte]*Pending{}}
}

// Post signs an entry as this member, and sends it to the next proposers.
func (s *Submitter) Post(entry *wire.Entry) *Pending {
	return s.send(wire.Encode(s.key.SignEntry(s.consortium, entry)), s.Proposers())
}

// SendNonceAhead sends the entry that the next [Submitter.OrderNonce] waits for.
func (s *Submitter) SendNonceAhead() { s.nonce.Store(s.sendNonce()) }

func (s *Submitter) sendNonce() *Pending {
	p := s.Post(new(wire.Entry))
	if s.Drew != nil {
		s.Drew(p.entry)
	}
	return p
}

// OrderNonce sends an entry with nothing but a fresh nonce, and returns the height of the block that holds it.
// The rules refuse such an entry, so it leaves nothing in the state.
func (s *Submitter) OrderNonce(ctx context.Context) (height uint64, ordered bool) {
	p := s.nonce.Swap(nil)
	if p == nil {
		p = s.sendNonce()
	}
	if errors.Is(p.Wait(ctx), errNotOrdered) {
		return 0, false
	}
	return p.At.Height, true
}

// Insist is [Submitter.Post] for an entry that nothing else would bring up again. It goes on until a block holds it, or ctx ends.
func (s *Submitter) Insist(ctx context.Context, entry *wire.Entry) {
	p := s.Post(entry)
	go func() {
		for errors.Is(p.Wait(ctx), errNotOrdered) && ctx.Err() == nil {
			p = s.Send(p.entry)
		}
	}()
}

// Send sends a signed entry to all, unless it is on its way already. It never waits for the ledger.
// A lease runs out once an honest proposer has had no sign of life, so each of those must be sent that at once.
func (s *Submitter) Send(entry []byte) *Pending { return s.send(entry, nil) }

func (s *Submitter) send(entry []byte, to []uint32) *Pending {
	hash := sha256.Sum256(entry)
	s.mu.Lock()
	p, known := s.pending[hash]
	if !known {
		p = &Pending{entry: entry, sent: time.Now(), due: time.Now().Add(max(resendAfter, s.travelTime(entry, to == nil))), done: make(chan struct{})}
		s.pending[hash] = p
	}
	s.mu.Unlock()
	if !known {
		s.spread(entry, to)
	}
	return p
}

// travelTime is the least pause between two sendings of an entry. It matters only among many members, each
// of whom would otherwise send every other its deal of a quarter of a megabyte each second, or all its vouches.
func (s *Submitter) travelTime(entry []byte, wentToAll bool) time.Duration {
	each := time.Duration(len(entry)) * resendAfter / (2 * resendBytes)
	if wentToAll {
		each = max(each, pauseEach)
	}
	return min(each*time.Duration(s.peers.Peers()), giveUpAfter/3)
}

// Carries reports whether an entry is on its way.
func (s *Submitter) Carries(entry []byte) bool {
	hash := sha256.Sum256(entry)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pending[hash] != nil
}

// spread offers an entry to this member and to some others, or with nil to all.
func (s *Submitter) spread(entry []byte, to []uint32) {
	message := &wire.GossipMessage{Is: &wire.GossipMessage_Entry{Entry: entry}}
	if to == nil {
		s.peers.Broadcast(message)
	}
	for _, member := range to {
		s.peers.Send(member, message)
	}
	_ = s.offer(entry) // if there is no room now, there may be on the next round
}

// Wait returns the ledger's verdict on the entry.
func (p *Pending) Wait(ctx context.Context) error {
	if !wait.On(ctx, p.done) {
		return errNotOrdered
	}
	return p.verdict
}

// Committed must be told of each block, with the verdict on each of its entries.
func (s *Submitter) Committed(block *wire.Block, verdicts []error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, entry := range block.Entries {
		hash := sha256.Sum256(entry)
		if verdicts[i] == nil {
			s.debts.refund(hash)
		}
		if p := s.pending[hash]; p != nil {
			p.At, p.verdict = &wire.Moment{Height: block.Height, TimeMs: block.TimeMs}, verdicts[i]
			close(p.done)
			delete(s.pending, hash)
		}
	}
}

// Run repeats the entries that no block holds yet, until ctx ends.
func (s *Submitter) Run(ctx context.Context) {
	for wait.For(ctx, resendAfter/2) {
		for _, entry := range s.overdue() {
			s.spread(entry, nil)
		}
	}
}

// overdue returns the entries to send again, those that have been due for longest first.
func (s *Submitter) overdue() (entries [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var due []*Pending
	for hash, p := range s.pending {
		if time.Since(p.sent) > giveUpAfter {
			p.verdict = errNotOrdered
			close(p.done)
			delete(s.pending, hash)
		} else if time.Now().After(p.due) {
			due = append(due, p)
		}
	}
	slices.SortFunc(due, func(a, b *Pending) int { return a.due.Compare(b.due) })
	for size := 0; len(due) > 0 && size < resendBytes; due = due[1:] {
		p := due[0]
		p.due = time.Now().Add(max(min(time.Since(p.sent)/2, 2*resendAfter), s.travelTime(p.entry, true))) // a slow ledger has lost nothing
		entries, size = append(entries, p.entry), size+len(p.entry)*s.peers.Peers()
	}
	return entries
}
