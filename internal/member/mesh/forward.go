package mesh

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyboard/tallyboard/internal/host/fair"
	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/protocol/identity"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// Consensus passes votes on, so a quorum decides blocks though some links among its members are cut. Certifying and decrypting
// must not need more links than that, so gossip goes round a cut too:
//
//  1. A member tells its peers whom it does not hear.
//  2. Each of those offers such a member to forward for it.
//  3. That member sends them a signed copy of each message.
//  4. Whoever gets a copy for the first time hands it to the peers that do not hear its author, over any number of hops.
//
// A copy takes every such way, so a liar can keep none from arriving. Nothing is signed or forwarded while all links work, or for a member that is down.

const (
	// A running member sends each peer something every second. Any word on its links lapses after unheardAfter too.
	unheardAfter, tellEvery = 2500 * time.Millisecond, 500 * time.Millisecond
	// Among many, a member waits unheardEach for each peer before it says so. One that is only short of cores would get every message from all of them.
	unheardEach = 70 * time.Millisecond
	// maxCopyBytes fits the widest share, and keeps a batch within what a peer reads.
	maxCopyBytes = 1 << 20
	// A copy may be overtaken by so many others, and is told from a replay for so many of its author's starts.
	reorderWindow, rememberedRuns = 1024, 16
)

// forwarding is a mesh's part in that.
type forwarding struct {
	run    uint64
	copies atomic.Uint64 // that this run has signed
	// brought is by carrier and author, before the signature is checked. The others are by author, after that.
	brought, signed, signedBytes *fair.Rates
}

func newForwarding() *forwarding {
	return &forwarding{run: rand.Uint64(), brought: fair.NewRates(1000, 4000), signed: fair.NewRates(1000, 2000), signedBytes: fair.NewRates(4<<20, 8<<20)}
}

// hearing is what a peer has said of its links, and which of its copies have come.
type hearing struct {
	mu          sync.Mutex
	heard, told time.Time
	word        *wire.Unheard
	runs        *simplelru.LRU[uint64, *[reorderWindow]uint64] // the greatest number so far at each place in the window
}

func newHearing() *hearing {
	h := &hearing{heard: time.Now()}
	h.runs, _ = simplelru.NewLRU[uint64, *[reorderWindow]uint64](rememberedRuns, nil) // it refuses only a size below 1
	return h
}

// note follows each message on the peer's own link. word is nil for most.
func (h *hearing) note(word *wire.Unheard) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.heard = time.Now()
	if word != nil && len(word.Members) <= 2*identity.MaxMembers { // two rosters, around a handover
		h.word, h.told = &wire.Unheard{Members: word.Members, Receiver: word.Receiver, WantsCopies: word.WantsCopies}, h.heard
	}
}

func (h *hearing) isHeard() bool { return h.silence() < unheardAfter }

func (h *hearing) silence() time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return time.Since(h.heard)
}

// says returns the peer's word on its links, or nil if it has lately had nothing to say.
func (h *hearing) says() *wire.Unheard {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.word == nil || time.Since(h.told) >= unheardAfter {
		return nil
	}
	return h.word
}

// isNew reports whether a copy has yet to come. With keep, it has from then on.
func (h *hearing) isNew(c *wire.GossipCopy, keep bool) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	window, known := h.runs.Peek(c.Run)
	if known && c.Number <= window[c.Number%reorderWindow] {
		return false
	}
	if keep {
		if !known {
			window = new([reorderWindow]uint64)
		}
		window[c.Number%reorderWindow] = c.Number
		h.runs.Add(c.Run, window)
	}
	return true
}

func (p *peer) misses(other *peer) bool { return slices.Contains(p.says().GetMembers(), other.id) }

// isInReach reports whether what this member sends is known to get to the peer.
func (p *peer) isInReach() bool { return p.isHeard() && !p.says().GetReceiver() }

// tellUnheard takes the first two steps until ctx ends.
func (m *Mesh) tellUnheard(ctx context.Context) {
	for wait.For(ctx, tellEvery) {
		var unheard []uint32
		peers, missed := m.peers(), map[uint32]bool{}
		for _, p := range peers {
			if p.silence() >= max(unheardAfter, time.Duration(len(peers))*unheardEach) {
				unheard = append(unheard, p.id)
			}
			for _, id := range p.says().GetMembers() {
				missed[id] = true
			}
		}
		for _, p := range peers {
			if len(unheard) > 0 || missed[p.id] {
				word := &wire.Unheard{Members: unheard, Receiver: slices.Contains(unheard, p.id), WantsCopies: missed[p.id]}
				p.gossip.send(&wire.GossipMessage{Is: &wire.GossipMessage_Unheard{Unheard: word}})
			}
		}
	}
}

// sendCopies takes the third step, for a message to the peer with a key, or with nil to all.
func (m *Mesh) sendCopies(to []byte, message *wire.GossipMessage) {
	var signed *wire.GossipMessage
	peers := m.peers()
	for _, p := range peers {
		if !p.says().GetWantsCopies() {
			continue
		}
		if signed == nil {
			c := &wire.GossipCopy{Run: m.forwarding.run, Number: m.forwarding.copies.Add(1), To: to, Message: message}
			signed = &wire.GossipMessage{Is: &wire.GossipMessage_Copy{Copy: m.key.Sign(p.consortium, c)}}
		}
		p.gossip.forward(signed, len(peers))
	}
}

// Receive takes each message on a peer's stream. It returns what the caller is to act on, and the key of its author, or nil for both.
func (m *Mesh) Receive(from []byte, message *wire.GossipMessage) (_ *wire.GossipMessage, author []byte) {
	sender := m.peerWith(from)
	if sender != nil {
		sender.note(message.GetUnheard())
	}
	switch is := message.Is.(type) {
	case *wire.GossipMessage_Unheard:
		return nil, nil
	case *wire.GossipMessage_Copy:
		return m.takeCopy(sender, is.Copy)
	}
	return message, from
}

func (m *Mesh) peerWith(key []byte) *peer {
	return lists.Find(m.peers(), func(p *peer) bool { return bytes.Equal(p.key, key) })
}

// takeCopy takes the fourth step.
func (m *Mesh) takeCopy(carrier *peer, signed *wire.Signed) (*wire.GossipMessage, []byte) {
	f, author := m.forwarding, m.peerWith(signed.GetAuthor())
	if carrier == nil || author == nil || len(signed.Payload) > maxCopyBytes || (author != carrier && author.isHeard()) {
		return nil, nil
	}
	if f.brought.Take(string(carrier.key)+string(author.key), 1) > 0 {
		return nil, nil
	}
	c, err := wire.Decode[wire.GossipCopy](signed.Payload)
	if err != nil || c.Message == nil || !author.isNew(c, false) || identity.CheckSignature(author.consortium, signed, c) != nil {
		return nil, nil
	}
	isFirst := author.isNew(c, true)
	if !isFirst || f.signed.Take(string(author.key), 1) > 0 || f.signedBytes.Take(string(author.key), len(signed.Payload)) > 0 {
		return nil, nil
	}
	isForThis := bytes.Equal(c.To, m.key.Public())
	if !isForThis {
		m.handOn(signed, author, carrier, m.peerWith(c.To))
	}
	if author == carrier || (len(c.To) > 0 && !isForThis) {
		return nil, nil // it came unsigned too, or is another's
	}
	return c.Message, author.key
}

// handOn forwards a checked copy. to is nil if that is for all.
func (m *Mesh) handOn(signed *wire.Signed, author, carrier, to *peer) {
	// Without any unknown field, which no check of its size has counted.
	onward := &wire.GossipMessage{Is: &wire.GossipMessage_Copy{Copy: &wire.Signed{Author: signed.Author, Payload: signed.Payload, Signature: signed.Signature}}}
	peers := m.peers()
	ways := peers
	if to != nil && to.isInReach() {
		ways = []*peer{to}
	}
	for _, p := range ways {
		if p != carrier && p.misses(author) {
			p.gossip.forward(onward, len(peers))
		}
	}
}
