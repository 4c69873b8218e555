package recovery

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyboard/tallyboard/internal/host/lists"
	"github.com/tallyboard/tallyboard/internal/host/wait"
	"github.com/tallyboard/tallyboard/internal/member/consensus"
	"github.com/tallyboard/tallyboard/internal/member/mesh"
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
	if len(n.entries) < maxNonces {
		lists.Put(&n.entries, string(entry), true)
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

// read looks into a block that a quorum has decided. The search moves to it if it is the next or holds a nonce, and so skips no block in vain.
func (n *Nonces) read(decided *consensus.Proof) search {
	held, _ := decided.Entries() // a quorum has unpacked it
	n.mu.Lock()
	defer n.mu.Unlock()
	isOwn := func(entry []byte) bool { return n.entries[string(entry)] }
	// The keys of former members may have leaked.
	if found := !decided.ByFormer && slices.ContainsFunc(held, isOwn); found || decided.Height == n.search.height+1 {
		n.search.height, n.search.found = decided.Height, found
	}
	return n.search
}

// findNonce returns the height of a block that holds one of the [Nonces], or 0 if ctx ends first. It is for one goroutine.
// It reads the blocks of consensus, since the archive keeps no refused entry. Peers soon forget those, so it must not wait for a snapshot.
func (r *Recovery) findNonce(ctx context.Context) uint64 {
	generation := r.Replica.Generation()
	floor, reached := max(generation.BaseHeight(), r.decided-min(r.decided, nonceLead)), map[uint32]uint64{}
	s := r.Ticket.Nonces.resume(generation.ID(), floor)
	for s.begun && !s.found && wait.For(ctx, searchPause) {
		before := s
		s = r.searchOn(ctx, s)
		if s == before && s.height < r.decided {
			s = r.searchPastGaps(ctx, s, floor, reached)
		}
	}
	if !s.found {
		return 0
	}
	return s.height
}

// searchOn reads a page of blocks from each peer in turn.
func (r *Recovery) searchOn(ctx context.Context, s search) search {
	for _, source := range r.sources() {
		proofs, _ := r.provenBlocks(ctx, source, s.height, s.height)
		for _, proof := range proofs {
			s = r.Ticket.Nonces.read(proof)
			if s.found {
				return s
			}
		}
	}
	return s
}

// searchPastGaps is for when no peer gives the next block, as none does that came from a later snapshot.
// Each is read from a height of its own, which is kept in reached, so that none can take the search past a block that another has.
func (r *Recovery) searchPastGaps(ctx context.Context, s search, floor uint64, reached map[uint32]uint64) search {
	for _, source := range r.sources() {
		proofs, last := r.provenBlocks(ctx, source, max(s.height, floor, reached[source.ID]), r.decided)
		reached[source.ID] = last
		for _, proof := range proofs {
			s = r.Ticket.Nonces.read(proof)
			if s.found {
				return s
			}
		}
	}
	return s
}

// provenBlocks returns a peer's first page of blocks after a height, as far as a quorum has voted for them, and the height to go on from.
// Up to skipTo, it skips those that the peer lacks, and those that cannot be proved, as none can that is older than the last two rosters.
func (r *Recovery) provenBlocks(ctx context.Context, source mesh.Source, after, skipTo uint64) (proofs []*consensus.Proof, last uint64) {
	trust, err := r.trust()
	if err != nil {
		return nil, after
	}
	ctx, cancel := context.WithTimeout(ctx, partTimeout)
	defer cancel()
	for {
		page, err := source.GetDecisions(ctx, &wire.Moment{Height: after})
		if err != nil {
			return nil, after
		}
		asked := after
		for _, decision := range page.GetDecisions() {
			proof, err := consensus.Prove(trust, r.Replica.Generation(), decision, after)
			if err == nil && proof.Height == after+1 {
				proofs = append(proofs, proof)
			} else if after >= skipTo {
				break
			}
			after++
		}
		if len(proofs) > 0 || asked >= skipTo {
			return proofs, after
		}
		after = max(after, asked+1)
	}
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
