package recovery

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/protocol/wire"
)

const (
	// maxNonces is about an hour's worth. A later one serves only the start that drew it.
	maxNonces = 64
	// nonceLead is how many blocks may be decided between a start's first nonce and its peers' word on the height.
	nonceLead = 64
	// searchPause comes before each look at the peers' blocks.
	searchPause = time.Second
)

// Nonces are the entries that a process has sent in order to join, since its folder was last intact. It has cast no vote since the first,
// so a block that holds any of them will serve, even one that a snapshot skips. They are never stored, like a [Ticket].
//
// The zero value is ready, and it is safe for concurrent use.
type Nonces struct {
	mu      sync.Mutex
	entries map[string]bool
	search  search
}

// A search for the nonces has read one generation's blocks up to a height.
type search struct {
	begun, found bool // if found, the block at that height holds one
	generation   string
	height       uint64
}

// Add notes an entry that has just been sent.
func (n *Nonces) Add(entry []byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.entries == nil {
		n.entries = map[string]bool{}
	}
	if len(n.entries) < maxNonces {
		n.entries[string(entry)] = true
	}
}

// forget must come before any vote, which could be above their blocks.
func (n *Nonces) forget() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.entries, n.search = nil, search{}
}

// resume returns the search in a generation, which begins above a height if there has been none. Without a nonce it does not begin.
func (n *Nonces) resume(generation []byte, above uint64) search {
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(n.entries) > 0 && (!n.search.begun || n.search.generation != string(generation)) {
		n.search = search{begun: true, generation: string(generation), height: above}
	}
	return n.search
}

// read takes the search on by one block, which a quorum has decided.
func (n *Nonces) read(decided *consensus.Proof) search {
	held, _ := decided.Entries() // a quorum has unpacked it
	n.mu.Lock()
	defer n.mu.Unlock()
	isOwn := func(entry []byte) bool { return n.entries[string(entry)] }
	// The keys of former members may have leaked.
	n.search.height, n.search.found = decided.Height, !decided.ByFormer && slices.ContainsFunc(held, isOwn)
	return n.search
}

// findNonce returns the height of a block that holds one of the [Nonces], or 0 if ctx ends first. It is for one goroutine.
// It reads the blocks of consensus, since the archive keeps no refused entry. Peers soon forget those, so it must not wait for a snapshot.
func (r *Recovery) findNonce(ctx context.Context) uint64 {
	generation := r.Replica.Generation()
	s := r.Ticket.Nonces.resume(generation.ID(), max(generation.BaseHeight(), r.decided-min(r.decided, nonceLead)))
	for s.begun && !s.found && wait.For(ctx, searchPause) {
		s = r.searchOn(ctx, s)
	}
	if !s.found {
		return 0
	}
	return s.height
}

// searchOn reads a page of blocks from each peer in turn.
func (r *Recovery) searchOn(ctx context.Context, s search) search {
	trust, err := r.trust()
	if err != nil {
		return s
	}
	for _, source := range r.sources() {
		asking, cancel := context.WithTimeout(ctx, partTimeout)
		page, _ := source.GetDecisions(asking, &wire.Moment{Height: s.height}) // the next may have them
		cancel()
		for _, decision := range page.GetDecisions() {
			proof, err := consensus.Prove(trust, r.Replica.Generation(), decision, s.height)
			if err != nil || proof.Height != s.height+1 {
				break
			}
			s = r.Ticket.Nonces.read(proof)
			if s.found {
				return s
			}
		}
	}
	return s
}

// seekNonceDuring runs [Recovery.findNonce] beside other work, for a later stage or start to go on from.
func (r *Recovery) seekNonceDuring(ctx context.Context, work func() error) error {
	var seeker sync.WaitGroup
	defer seeker.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	seeker.Go(func() { r.findNonce(ctx) })
	return work()
}
