package member

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/member/mesh"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	resendAfter = time.Second
	giveUpAfter = time.Minute
	// resendBytes is about the most that one round sends to all peers together. Repeating a backlog would keep it there.
	resendBytes = 1 << 20
)

var errNotOrdered = errors.New("the ledger has not ordered this entry; it needs a quorum of members, so try again when they are up")

// submitter sees entries onto the ledger. It offers each to every member, since any may propose the
// next block, and repeats the same bytes until a block holds them. So an outage adds no backlog.
type submitter struct {
	mesh  *mesh.Mesh
	offer func(entry []byte) error // to this member's own consensus node

	mu      sync.Mutex
	parcels map[[sha256.Size]byte]*parcel
}

// parcel is an entry on its way. The fields below done are set before it is closed.
type parcel struct {
	entry   []byte
	sent    time.Time
	due     time.Time // to be sent again; under the submitter's lock
	done    chan struct{}
	at      *wire.Moment
	verdict error
}

func newSubmitter(mesh *mesh.Mesh, offer func([]byte) error) *submitter {
	return &submitter{mesh: mesh, offer: offer, parcels: map[[sha256.Size]byte]*parcel{}}
}

// send never waits for the ledger.
func (c *submitter) send(entry []byte) *parcel {
	hash := sha256.Sum256(entry)
	c.mu.Lock()
	p, known := c.parcels[hash]
	if !known {
		p = &parcel{entry: entry, sent: time.Now(), due: time.Now().Add(resendAfter), done: make(chan struct{})}
		c.parcels[hash] = p
	}
	c.mu.Unlock()
	if !known {
		c.spread(entry)
	}
	return p
}

func (c *submitter) carries(entry []byte) bool {
	hash := sha256.Sum256(entry)
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.parcels[hash] != nil
}

func (c *submitter) spread(entry []byte) {
	c.mesh.Broadcast(&wire.GossipMessage{Is: &wire.GossipMessage_Entry{Entry: entry}})
	_ = c.offer(entry) // if there is no room now, there may be on the next round
}

// wait returns the ledger's verdict on the entry.
func (p *parcel) wait(ctx context.Context) error {
	select {
	case <-p.done:
		return p.verdict
	case <-ctx.Done():
		return errNotOrdered
	}
}

func (c *submitter) committed(block *wire.Block, verdicts []error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, entry := range block.Entries {
		hash := sha256.Sum256(entry)
		if p := c.parcels[hash]; p != nil {
			p.at, p.verdict = &wire.Moment{Height: block.Height, TimeMs: block.TimeMs}, verdicts[i]
			close(p.done)
			delete(c.parcels, hash)
		}
	}
}

func (c *submitter) run(ctx context.Context) {
	for sleep(ctx, resendAfter/2) {
		for _, entry := range c.overdue() {
			c.spread(entry)
		}
	}
}

// overdue returns the entries to send again, those that have been due for longest first.
func (c *submitter) overdue() (entries [][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var due []*parcel
	for hash, p := range c.parcels {
		if time.Since(p.sent) > giveUpAfter {
			p.verdict = errNotOrdered
			close(p.done)
			delete(c.parcels, hash)
		} else if time.Now().After(p.due) {
			due = append(due, p)
		}
	}
	slices.SortFunc(due, func(a, b *parcel) int { return a.due.Compare(b.due) })
	for size := 0; len(due) > 0 && size < resendBytes; due = due[1:] {
		p := due[0]
		p.due = time.Now().Add(min(time.Since(p.sent)/2, 2*resendAfter)) // a slow ledger has lost nothing
		entries, size = append(entries, p.entry), size+len(p.entry)*c.mesh.Peers()
	}
	return entries
}

// sleep reports whether ctx is still alive after d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

func closed(ch <-chan struct{}) bool {
	select {
	case <-ch:
		return true
	default:
		return false
	}
}
