package submitter

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

// A refused entry is kept in no ledger, but it takes room in a block, and consensus stores its last few hundred blocks
// whole. Trying each entry first would double the work on every vouch. So a peer is charged for what it brings,
// gets that back when the entry is accepted, and is trusted only while it owes little.
const (
	// forgivenPerSecond is more than a member sends at the peak of a rush, even if all of that is stale.
	forgivenPerSecond = 128 << 10
	// Past trustedDebt a peer's entries are tried before they are offered. Past mostDebt they are dropped,
	// since many copies of one entry each pass a try. A member can always propose its own.
	trustedDebt = 1 << 20
	mostDebt    = 4 << 20
	// An entry as small as a sign of life is never dropped, since others can run up a peer's debt by what they post through it.
	smallEntry = 320

	rememberedCharges = 40_000
)

// Carry offers consensus an entry that a peer has brought, unless too many of that peer's have been refused.
// try returns the verdict that the entry would get next.
func (s *Submitter) Carry(peer *wire.Member, entry []byte, try func([]byte) error) {
	hash := sha256.Sum256(entry)
	if !s.debts.charges.Contains(hash) {
		signed, _ := wire.Decode[wire.Signed](entry)
		from := account{peer: peer.Id, relayed: !bytes.Equal(signed.GetAuthor(), peer.Card.Key)}
		owed := s.debts.owed(from) + len(entry)
		if (owed > mostDebt && len(entry) > smallEntry) || (owed > trustedDebt && try(entry) != nil) {
			return
		}
		s.debts.charge(from, hash, len(entry))
	}
	_ = s.offer(entry) // its sender repeats it
}

// BringerOf names who answers for an entry that has been offered: its author if this member has taken it on,
// and otherwise the account of the peer that brought it first. All that have been forgotten share the empty name.
func (s *Submitter) BringerOf(entry []byte) string {
	hash := sha256.Sum256(entry)
	s.mu.Lock()
	own := s.pending[hash] != nil
	s.mu.Unlock()
	if own {
		signed, _ := wire.Decode[wire.Signed](entry)
		return "key " + string(signed.GetAuthor())
	}
	if c, ok := s.debts.charges.Peek(hash); ok {
		return fmt.Sprint("peer ", c.from)
	}
	return ""
}

// debts is safe for concurrent use.
type debts struct {
	now     func() time.Time
	charges *lru.Cache[[sha256.Size]byte, charge] // each entry is charged once, to the first that brings it

	mu      sync.Mutex
	clearAt map[account]time.Time // when each peer will have been forgiven all
}

// A peer has one account for its own entries and one for those that it passes on, so that nobody else can keep its vouches out.
type account struct {
	peer    uint32
	relayed bool
}

type charge struct {
	from  account
	bytes int
}

func newDebts() *debts {
	charges, _ := lru.New[[sha256.Size]byte, charge](rememberedCharges) // fails only for a size of 0
	return &debts{now: time.Now, charges: charges, clearAt: map[account]time.Time{}}
}

func (d *debts) owed(from account) int { return d.add(from, 0) }

func (d *debts) charge(from account, hash [sha256.Size]byte, bytes int) {
	d.charges.Add(hash, charge{from, bytes})
	d.add(from, bytes)
}

func (d *debts) refund(hash [sha256.Size]byte) {
	if c, ok := d.charges.Peek(hash); ok {
		d.charges.Add(hash, charge{from: c.from})
		d.add(c.from, -c.bytes)
	}
}

// add changes a peer's debt, and returns it.
func (d *debts) add(from account, bytes int) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.now()
	left := max(d.clearAt[from].Sub(now), 0) + time.Duration(bytes)*time.Second/forgivenPerSecond
	left = min(max(left, 0), mostDebt/forgivenPerSecond*time.Second)
	d.clearAt[from] = now.Add(left)
	return int(left.Seconds() * forgivenPerSecond)
}
